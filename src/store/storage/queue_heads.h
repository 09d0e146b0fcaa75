#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <cstddef>
#include <functional>
#include <string>
#include <string_view>

namespace hlfs {

// Remembers, for short key prefixes, a head such that no row has prefix <= key < head. A scan of a queue starts at its
// head, and so does not pass the tombstones of the consumed rows again.
class QueueHeads {
 public:
  static constexpr size_t kMaximumPrefixBytes = 2;

  std::string get_head(std::string_view prefix) const {
    const auto found = heads_.find(prefix);
    return found == heads_.end() ? std::string(prefix) : found->second;
  }

  // Records that no row has prefix <= key < `bound`.
  void advance_head(std::string_view prefix, std::string_view bound) {
    // record_put() finds a head through the prefixes of a key, so a head must not pass the keys of another prefix.
    const std::string limit = std::string(prefix).append(kLimitSuffixBytes, '\xff');
    std::string& head = heads_.try_emplace(std::string(prefix), prefix).first->second;
    bound = std::min<std::string_view>(bound, limit);
    if (bound > head) head = bound;
  }

  void record_put(std::string_view key) {
    for (size_t size = 1; size <= kMaximumPrefixBytes; ++size) {
      const auto found = heads_.find(key.substr(0, size));
      if (found != heads_.end() && key < found->second) found->second = key;
    }
  }

 private:
  static constexpr size_t kLimitSuffixBytes = 8;

  boost::container::flat_map<std::string, std::string, std::less<>> heads_;
};

}  // namespace hlfs
