// TLS 1.3 with pre-shared keys, without I/O. docs/operating/security.md describes the handshake.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"
#include "network/credentials.h"

namespace hlfs {

// The credentials and OpenSSL settings that the sessions of a process share. Thread-safe.
struct TlsContext {
  explicit TlsContext(const Credentials& process_credentials);

  Credentials credentials;
  std::shared_ptr<SSL_CTX> settings;
  size_t maximum_records_per_key = 1 << 23;  // RFC 8446 limits AES-GCM to 2^24.5.
};

// One end of a connection. The functions that take `input` remove the ciphertext that they consume from its front.
class TlsSession {
 public:
  // The initiator passes its lane, and the acceptor nullopt. `context` must outlive the session.
  TlsSession(const TlsContext& context, std::optional<Lane> lane);
  TlsSession(const TlsSession&) = delete;

  // Returns true once the peer is authenticated, and false if it needs more input. Fails with kUnauthenticated or
  // kUnknownVersion if one side rejects the other, and with kUnreachable if the peer does not speak this protocol.
  Result<bool> continue_handshake(std::string_view& input);
  // After the handshake. Returns the number of bytes written to `plaintext`; 0 if it needs more input.
  Result<size_t> decrypt(std::string_view& input, std::span<char> plaintext);
  Status encrypt(std::string_view plaintext);

  // The ciphertext to send. The caller removes what it has sent.
  std::string& get_output() { return output_; }
  // After the handshake.
  Role get_peer_role() const { return peer_role_; }
  Lane get_lane() const { return lane_; }

 private:
  friend struct TlsCallbacks;

  Result<bool> exchange_server_proof(std::string_view& input);
  Failure make_handshake_error() const;

  const TlsContext& context_;
  bool is_initiator_;
  Lane lane_;
  Role peer_role_ = Role::kServer;
  std::string identity_;
  std::string_view input_;
  std::string output_;
  Signature proof_{};
  size_t received_proof_bytes_ = 0;
  size_t record_count_ = 0;  // Since the last key update.
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace hlfs
