// Counts the copies of a blob, or of all blobs of a group. Every deletion of a copy, the end of a move, the status,
// `ok-to-stop` and fsck decide by this count. See journal/counted-copies.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>

namespace hlfs {

inline constexpr int64_t kBlobCopyCount = 3;

enum class CopyState : uint8_t {
  kAbsent,
  kUnverified,  // The copy may exist. It permits no deletion, and proves no loss.
  kVerified,    // Complete and durable.
};

struct CopyCount {
  int64_t required_count = 0;
  int64_t verified_count = 0;
  int64_t possible_count = 0;  // Includes the unverified copies.

  // Whether a server that was not counted may delete its copy.
  bool is_complete() const { return verified_count >= required_count; }
  bool has_majority() const { return 2 * verified_count > required_count; }
  bool may_have_majority() const { return 2 * possible_count > required_count; }
};

// `get_state` returns the CopyState of an element of `servers`. The group has `holder_count` blob holders.
template <class Servers, class GetState>
CopyCount count_copies(const Servers& servers, int64_t holder_count, GetState get_state) {
  CopyCount count{.required_count = std::min(holder_count, kBlobCopyCount)};
  for (const auto& server : servers) {
    const CopyState state = get_state(server);
    count.verified_count += state == CopyState::kVerified ? 1 : 0;
    count.possible_count += state != CopyState::kAbsent ? 1 : 0;
  }
  return count;
}

}  // namespace hlfs
