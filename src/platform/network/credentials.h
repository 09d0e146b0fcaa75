// The keys that authenticate the connections of one cluster. docs/operating/security.md describes the scheme.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "runtime/network.h"

namespace hlfs {

using Key = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;

struct Credentials {
  uint64_t cluster_id = 0;
  Role role = Role::kClient;
  Key role_key{};           // Secret. The keys of the lower roles are derived from it.
  Key server_public_key{};  // Ed25519. Only a holder of the server key can sign for it.

  bool operator==(const Credentials&) const = default;
};

// Returns the server credentials of a new cluster, with a random id and key.
Credentials generate_credentials();
// Requires role <= credentials.role.
Credentials derive_credentials(const Credentials& credentials, Role role);

// Returns one word of ASCII for a configuration file. It contains the secret key.
std::string encode_credentials(const Credentials& credentials);
// Fails with kInvalidArgument or kUnknownVersion. The message does not repeat `text`.
Result<Credentials> decode_credentials(std::string_view text);

// Requires credentials of role kServer.
Signature sign_as_server(const Credentials& credentials, const Key& challenge);
bool verify_server_signature(const Credentials& credentials, const Key& challenge, const Signature& signature);

}  // namespace hlfs
