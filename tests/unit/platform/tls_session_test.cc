#include "network/tls_session.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <set>

#include "support/assertions.h"

namespace hlfs {
namespace {

// Runs the handshake of `initiator` against a plain OpenSSL server with a self-signed certificate.
Result<bool> connect_to_certificate_server(TlsSession& initiator) {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1);
  const std::shared_ptr<SSL> server(SSL_new(context.get()), SSL_free);
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));

  std::string_view input;
  HLFS_TRY(initiator.continue_handshake(input));
  BIO_write(SSL_get_rbio(server.get()), initiator.get_output().data(), initiator.get_output().size());
  SSL_accept(server.get());
  char* bytes = nullptr;
  const size_t byte_count = BIO_get_mem_data(SSL_get_wbio(server.get()), &bytes);
  input = {bytes, byte_count};
  return initiator.continue_handshake(input);
}

TEST(TlsSessionTest, CertificateDoesNotReplaceKey) {
  const TlsContext context(generate_credentials());
  TlsSession initiator(context, Lane::kControl);
  const Result<bool> result = connect_to_certificate_server(initiator);
  ASSERT_TRUE(has_error(result, ErrorCode::kUnauthenticated));
  EXPECT_THAT(result.error().message, testing::HasSubstr("certificate"));
}

TEST(TlsSessionTest, UnknownProtocolVersionIsRefused) {
  const TlsContext context(generate_credentials());
  for (const unsigned char version : {'1', '2', '4'}) {
    SCOPED_TRACE(version);
    const TlsContext peer_context(context.credentials);
    const unsigned char protocols[] = {6, 'h', 'l', 'f', 's', '/', version};
    ASSERT_EQ(SSL_CTX_set_alpn_protos(peer_context.settings.get(), protocols, sizeof(protocols)), 0);
    TlsSession initiator(peer_context, Lane::kControl);
    TlsSession acceptor(context, std::nullopt);
    std::string_view input;
    ASSERT_OK(initiator.continue_handshake(input));
    input = initiator.get_output();
    EXPECT_FALSE(acceptor.continue_handshake(input));
    input = acceptor.get_output();
    EXPECT_ERROR(initiator.continue_handshake(input), ErrorCode::kUnknownVersion);
  }
}

// Delivers the output of `source` to `destination` one byte at a time.
bool transfer_handshake(TlsSession& source, TlsSession& destination) {
  bool is_authenticated = false;
  for (const char byte : std::exchange(source.get_output(), {})) {
    std::string_view input(&byte, 1);
    is_authenticated = destination.continue_handshake(input).value();
  }
  return is_authenticated;
}

TEST(TlsSessionTest, FragmentedHandshakeLeadsToEncryptedAndAuthenticatedRecords) {
  const TlsContext server_context(generate_credentials());
  const TlsContext client_context(derive_credentials(server_context.credentials, Role::kClient));
  TlsSession initiator(client_context, Lane::kBulk);
  TlsSession acceptor(server_context, std::nullopt);
  std::string_view input;
  ASSERT_OK(initiator.continue_handshake(input));
  EXPECT_FALSE(transfer_handshake(initiator, acceptor));
  EXPECT_FALSE(transfer_handshake(acceptor, initiator));
  ASSERT_TRUE(transfer_handshake(initiator, acceptor));
  ASSERT_TRUE(transfer_handshake(acceptor, initiator));
  EXPECT_EQ(acceptor.get_lane(), Lane::kBulk);

  ASSERT_OK(initiator.encrypt("secret text"));
  EXPECT_THAT(initiator.get_output(), testing::Not(testing::HasSubstr("secret")));
  std::array<char, 64> plaintext{};
  input = initiator.get_output();
  EXPECT_EQ(acceptor.decrypt(input, plaintext), 11);
  EXPECT_STREQ(plaintext.data(), "secret text");
  input = initiator.get_output();
  EXPECT_ERROR(acceptor.decrypt(input, plaintext), ErrorCode::kCorruption) << "a replayed record was accepted";
}

TEST(TlsSessionTest, KeyUpdatesAreTransparent) {
  TlsContext context(generate_credentials());
  context.maximum_records_per_key = 3;
  TlsSession initiator(context, Lane::kControl);
  TlsSession acceptor(context, std::nullopt);
  std::string_view input;
  ASSERT_OK(initiator.continue_handshake(input));
  transfer_handshake(initiator, acceptor);
  ASSERT_TRUE(transfer_handshake(acceptor, initiator));
  ASSERT_TRUE(transfer_handshake(initiator, acceptor));

  std::set<size_t> output_sizes;
  for (char value = 0; value < 20; ++value) {
    ASSERT_OK(initiator.encrypt({&value, 1}));
    const std::string output = std::exchange(initiator.get_output(), {});
    output_sizes.insert(output.size());
    char plaintext = -1;
    input = output;
    EXPECT_EQ(acceptor.decrypt(input, {&plaintext, 1}), 1);
    EXPECT_EQ(plaintext, value);
  }
  EXPECT_EQ(output_sizes.size(), 2) << "expected records with and without a key update";
}

}  // namespace
}  // namespace hlfs
