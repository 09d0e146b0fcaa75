// Compares a file of a snapshot with the live file that has its id.
#pragma once

#include <atomic>
#include <string_view>
#include <vector>

#include "client/client.h"

namespace hlfs {

struct LiveComparison {
  std::optional<Attributes> live_attributes;  // Absent if the file has no name any more.
  bool has_equal_content = false;
  std::vector<std::string_view> metadata_differences;  // Such as "mode". Access times do not count.
};

// Includes the writes that have returned on any mount.
Task<Result<LiveComparison>> compare_with_live_file(Client& snapshot, Client& live, const Attributes& source,
                                                    const std::atomic<bool>& is_canceled);

}  // namespace hlfs
