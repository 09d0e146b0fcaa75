#include "network/credentials.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <memory>
#include <vector>

#include "common/check.h"
#include "network/openssl_guard.h"

namespace hlfs {
namespace {

constexpr std::string_view kFormatName = "hlfs1";

using KeyPair = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

Key derive_key(const Key& parent_key, std::string_view label) {
  const OpenSslGuard guard;
  Key key;
  HLFS_CHECK(HMAC(EVP_sha256(), parent_key.data(), parent_key.size(), reinterpret_cast<const uint8_t*>(label.data()),
                  label.size(), key.data(), nullptr) != nullptr);
  return key;
}

KeyPair derive_signing_key(const Credentials& credentials) {
  HLFS_CHECK(credentials.role == Role::kServer);
  const Key seed = derive_key(credentials.role_key, "signature");
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free};
}

bool parse_key(const std::string& text, Key& key) {
  if (text.size() != 2 * key.size() || !std::ranges::all_of(text, boost::is_xdigit())) return false;
  boost::algorithm::unhex(text, key.begin());
  return true;
}

}  // namespace

Credentials generate_credentials() {
  const OpenSslGuard guard;
  Credentials credentials{.role = Role::kServer};
  HLFS_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&credentials.cluster_id), sizeof(credentials.cluster_id)) == 1);
  HLFS_CHECK(RAND_priv_bytes(credentials.role_key.data(), credentials.role_key.size()) == 1);
  size_t size = credentials.server_public_key.size();
  const KeyPair key_pair = derive_signing_key(credentials);
  HLFS_CHECK(EVP_PKEY_get_raw_public_key(key_pair.get(), credentials.server_public_key.data(), &size) == 1);
  return credentials;
}

Credentials derive_credentials(const Credentials& credentials, Role role) {
  HLFS_CHECK(role <= credentials.role, "cannot derive the {} key from the {} key", get_role_name(role),
             get_role_name(credentials.role));
  Credentials derived = credentials;
  while (derived.role != role) {
    derived.role = derived.role == Role::kServer ? Role::kAdministrator : Role::kClient;
    derived.role_key = derive_key(derived.role_key, get_role_name(derived.role));
  }
  return derived;
}

std::string encode_credentials(const Credentials& credentials) {
  return fmt::format("{}-{}-{:016x}-{:02x}-{:02x}", kFormatName, get_role_name(credentials.role),
                     credentials.cluster_id, fmt::join(credentials.server_public_key, ""),
                     fmt::join(credentials.role_key, ""));
}

Result<Credentials> decode_credentials(std::string_view text) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of("-"));
  if (fields.size() > 1 && fields[0].starts_with("hlfs") && fields[0] != kFormatName) {
    return make_error(ErrorCode::kUnknownVersion, "credentials have an unknown format version; expected {}",
                      kFormatName);
  }
  Credentials credentials;
  if (fields.size() == 5 && parse_key(fields[3], credentials.server_public_key) &&
      parse_key(fields[4], credentials.role_key)) {
    std::from_chars(fields[2].data(), fields[2].data() + fields[2].size(), credentials.cluster_id, 16);
    for (const Role role : {Role::kClient, Role::kAdministrator, Role::kServer}) {
      credentials.role = role;
      if (encode_credentials(credentials) == text) return credentials;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "malformed credentials: expected {}-ROLE-CLUSTER_ID-PUBLIC_KEY-KEY",
                    kFormatName);
}

Signature sign_as_server(const Credentials& credentials, const Key& challenge) {
  const OpenSslGuard guard;
  const KeyPair key_pair = derive_signing_key(credentials);
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Signature signature;
  size_t size = signature.size();
  HLFS_CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_pair.get()) == 1);
  HLFS_CHECK(EVP_DigestSign(context.get(), signature.data(), &size, challenge.data(), challenge.size()) == 1);
  return signature;
}

bool verify_server_signature(const Credentials& credentials, const Key& challenge, const Signature& signature) {
  const OpenSslGuard guard;
  const Key& key = credentials.server_public_key;
  const KeyPair key_pair(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size()), EVP_PKEY_free);
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key_pair.get()) == 1 &&
         EVP_DigestVerify(context.get(), signature.data(), signature.size(), challenge.data(), challenge.size()) == 1;
}

}  // namespace hlfs
