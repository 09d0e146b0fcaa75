#pragma once

#include <cstdint>
#include <utility>

#include "client/types.h"

namespace hlfs {

// What a lease has told the kernel.
struct PathStep {
  PathStep(EntryName entry_name, const Attributes& directory)
      : name(std::move(entry_name)),
        directory_id(get_file_id(directory)),
        mode(directory.mode()),
        user_id(directory.user_id()),
        group_id(directory.group_id()) {}

  bool matches(const Attributes& directory) const {
    return directory.file_id() == directory_id && directory.mode() == mode && directory.user_id() == user_id &&
           directory.group_id() == group_id;
  }
  bool operator==(const PathStep&) const = default;

  EntryName name;  // Empty if only the mode and the owner were used.
  FileId directory_id;
  uint32_t mode;
  uint32_t user_id;
  uint32_t group_id;
};

}  // namespace hlfs
