#include "network/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "common/check.h"
#include "network/openssl_guard.h"

namespace hlfs {
namespace {

// The version of the frame format, as a length-prefixed ALPN protocol list.
constexpr unsigned char kProtocolList[] = {6, 'h', 'l', 'f', 's', '/', '3'};
constexpr unsigned char kCipherSuiteId[] = {0x13, 0x01};
constexpr std::string_view kProofLabel = "EXPORTER-hlfs-server-proof";

std::string format_identity(uint64_t cluster_id, Role role, Lane lane) {
  return fmt::format("hlfs {:016x} {} {}", cluster_id, get_role_name(role), lane == Lane::kBulk ? "bulk" : "control");
}

SSL_SESSION* create_key_session(SSL* ssl, const Key& key) {
  SSL_SESSION* session = SSL_SESSION_new();
  HLFS_CHECK(SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
             SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherSuiteId)) == 1 &&
             SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

// Also clears the error queue of the thread, which SSL_get_error requires to be empty before every operation.
std::string take_error_text() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason == nullptr ? "closed by the peer" : reason;
}

template <class Object, void (*FreeFunction)(Object*)>
void free_object(Object* object) {
  const OpenSslGuard guard;
  FreeFunction(object);
}

}  // namespace

struct TlsCallbacks {
  static TlsSession& get_session(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int read_input(BIO* bio, char* bytes, size_t capacity, size_t* byte_count) {
    std::string_view& input = get_session(bio).input_;
    BIO_clear_retry_flags(bio);
    if (input.empty()) BIO_set_retry_read(bio);
    *byte_count = input.copy(bytes, capacity);
    input.remove_prefix(*byte_count);
    return *byte_count > 0 ? 1 : 0;
  }

  static int write_output(BIO* bio, const char* bytes, size_t size, size_t* byte_count) {
    get_session(bio).output_.append(bytes, size);
    *byte_count = size;
    return 1;
  }

  static const BIO_METHOD* get_bio_method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "hlfs");
      BIO_meth_set_read_ex(result, read_input);
      BIO_meth_set_write_ex(result, write_output);
      BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
      return result;
    }();
    return method;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity, size_t* identity_size,
                       SSL_SESSION** key_session) {
    const TlsSession& session = get_session(SSL_get_rbio(ssl));
    *identity = reinterpret_cast<const unsigned char*>(session.identity_.data());
    *identity_size = session.identity_.size();
    *key_session = create_key_session(ssl, session.context_.credentials.role_key);
    return 1;
  }

  // OpenSSL stops at the first identity that has a key, so the recorded role is the one whose key it verifies.
  static int find_key(SSL* ssl, const unsigned char* identity, size_t identity_size, SSL_SESSION** key_session) {
    TlsSession& session = get_session(SSL_get_rbio(ssl));
    const Credentials& credentials = session.context_.credentials;
    const std::string_view offered_identity(reinterpret_cast<const char*>(identity), identity_size);
    *key_session = nullptr;
    for (const Role role : {Role::kClient, Role::kAdministrator, Role::kServer}) {
      for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
        if (offered_identity != format_identity(credentials.cluster_id, role, lane)) continue;
        session.peer_role_ = role;
        session.lane_ = lane;
        *key_session = create_key_session(ssl, derive_credentials(credentials, role).role_key);
      }
    }
    return 1;
  }

  static int select_protocol(SSL* /*ssl*/, const unsigned char** selected, unsigned char* selected_size,
                             const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
    const int result = SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size, kProtocolList,
                                             sizeof(kProtocolList), offered, offered_size);
    return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
  }
};

TlsContext::TlsContext(const Credentials& process_credentials) : credentials(process_credentials) {
  const OpenSslGuard guard;
  settings.reset(SSL_CTX_new(TLS_method()), free_object<SSL_CTX, SSL_CTX_free>);
  SSL_CTX* const context = settings.get();
  HLFS_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                 SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                 SSL_CTX_set1_groups_list(context, "X25519") == 1 && SSL_CTX_set_num_tickets(context, 0) == 1 &&
                 SSL_CTX_set_alpn_protos(context, kProtocolList, sizeof(kProtocolList)) == 0,
             "{}", take_error_text());
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_psk_use_session_callback(context, TlsCallbacks::offer_key);
  SSL_CTX_set_psk_find_session_callback(context, TlsCallbacks::find_key);
  SSL_CTX_set_alpn_select_cb(context, TlsCallbacks::select_protocol, nullptr);
}

TlsSession::TlsSession(const TlsContext& context, std::optional<Lane> lane)
    : context_(context),
      is_initiator_(lane.has_value()),
      lane_(lane.value_or(Lane::kControl)),
      ssl_(nullptr, free_object<SSL, SSL_free>) {
  const OpenSslGuard guard;
  ssl_.reset(SSL_new(context.settings.get()));
  BIO* const bio = BIO_new(TlsCallbacks::get_bio_method());
  HLFS_CHECK(ssl_ && bio != nullptr, "{}", take_error_text());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (is_initiator_) {
    identity_ = format_identity(context.credentials.cluster_id, context.credentials.role, lane_);
    // No certificate authority is trusted, so a peer that presents a certificate instead of the key is rejected.
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

Result<bool> TlsSession::continue_handshake(std::string_view& input) {
  const OpenSslGuard guard;
  input_ = input;
  const int result = SSL_do_handshake(ssl_.get());
  input = input_;
  if (result != 1 && SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return false;
  if (result != 1) return make_handshake_error();
  HLFS_CHECK(SSL_session_reused(ssl_.get()) == 1, "the handshake succeeded without a pre-shared key");
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_size);
  if (protocol_size == 0) return make_error(ErrorCode::kUnknownVersion, "the peer named no protocol version");
  // Only servers hold the server key, so it authenticates both ends.
  const Role initiator_role = is_initiator_ ? context_.credentials.role : peer_role_;
  return initiator_role == Role::kServer ? true : exchange_server_proof(input);
}

// Any holder of a client key could complete the handshake as the acceptor. The signature covers a value that is unique
// to this session, so it cannot be relayed from another one.
Result<bool> TlsSession::exchange_server_proof(std::string_view& input) {
  const std::span<char> proof_bytes(reinterpret_cast<char*>(proof_.data()), proof_.size());
  while (is_initiator_ && received_proof_bytes_ < proof_.size()) {
    HLFS_TRY_ASSIGN(const size_t byte_count, decrypt(input, proof_bytes.subspan(received_proof_bytes_)));
    if (byte_count == 0) return false;
    received_proof_bytes_ += byte_count;
  }
  Key challenge;
  HLFS_CHECK(SSL_export_keying_material(ssl_.get(), challenge.data(), challenge.size(), kProofLabel.data(),
                                        kProofLabel.size(), nullptr, 0, 0) == 1);
  if (!is_initiator_) {
    proof_ = sign_as_server(context_.credentials, challenge);
    HLFS_TRY(encrypt({proof_bytes.data(), proof_bytes.size()}));
  } else if (!verify_server_signature(context_.credentials, challenge, proof_)) {
    ERR_clear_error();
    return make_error(ErrorCode::kUnauthenticated,
                      "the peer is not a server of this cluster: its signature is invalid");
  }
  return true;
}

Failure TlsSession::make_handshake_error() const {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string text = take_error_text();
  const Credentials& credentials = context_.credentials;
  switch (is_initiator_ ? reason : 0) {
    case SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE:
      return make_error(ErrorCode::kUnauthenticated, "the server does not belong to cluster {:016x}",
                        credentials.cluster_id);
    case SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      return make_error(ErrorCode::kUnauthenticated, "the server rejected the {} key", get_role_name(credentials.role));
    case SSL_R_CERTIFICATE_VERIFY_FAILED:
      return make_error(ErrorCode::kUnauthenticated, "the peer presented a certificate instead of the cluster's key");
    case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
      return make_error(ErrorCode::kUnknownVersion, "the server does not support this protocol version");
    default:
      return make_error(ErrorCode::kUnreachable, "TLS handshake failed: {}", text);
  }
}

Result<size_t> TlsSession::decrypt(std::string_view& input, std::span<char> plaintext) {
  const OpenSslGuard guard;
  if (input.empty() && SSL_pending(ssl_.get()) == 0) return 0;
  input_ = input;
  size_t byte_count = 0;
  const int result = SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count);
  input = input_;
  if (result == 1) return byte_count;
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return 0;
  return make_error(ErrorCode::kCorruption, "TLS: {}", take_error_text());
}

Status TlsSession::encrypt(std::string_view plaintext) {
  const OpenSslGuard guard;
  record_count_ += plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  if (record_count_ > context_.maximum_records_per_key && SSL_is_init_finished(ssl_.get()) == 1) {
    HLFS_CHECK(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1, "{}", take_error_text());
    record_count_ = 0;
  }
  input_ = {};
  size_t byte_count = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count) == 1) return {};
  return make_error(ErrorCode::kCorruption, "TLS: {}", take_error_text());
}

}  // namespace hlfs
