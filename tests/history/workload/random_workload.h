// Random operations on few names, so that they collide.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "history/workload/recording_client.h"

namespace hlfs::history {

enum class Action : uint8_t {
  kLookup,
  kCreate,
  kCreateDirectory,
  kCreateSymlink,
  kLink,
  kLinkById,
  kUnlink,
  kRemoveDirectory,
  kRename,
  kRenameDirectory,
  kList,
  kGetAttributes,
  kSetAttributes,
  kTruncate,
  kRead,
  kWrite,
  kAppend,
  kPunchHole,
  kGetXattr,
  kSetXattr,
};
using ActionWeights = std::array<uint32_t, static_cast<size_t>(Action::kSetXattr) + 1>;

struct WorkloadOptions {
  ActionWeights weights = {12, 12, 3, 1, 8, 2, 7, 2, 12, 3, 5, 4, 3, 1, 8, 4, 3, 1, 2, 2};
  uint32_t name_count = 6;  // In each directory.
  uint64_t maximum_write_bytes = 200;
};

// Chooses operations from what earlier outcomes have shown. The workers of one thread may share it. It stays below
// `base_directory_id`, which it never renames or removes.
class RandomWorkload {
 public:
  RandomWorkload(Runtime& runtime, FileId base_directory_id, WorkloadOptions options = {})
      : runtime_(runtime), base_directory_id_(base_directory_id), options_(options) {}

  Task<> execute_action(RecordingClient& client, Action action);
  Task<> execute_random_action(RecordingClient& client);
  // Makes the next operations likely to use this file or directory.
  void focus_on_file(FileId file_id) { focus_ = file_id; }

 private:
  struct KnownName {
    EntryName name;
    FileId file_id;
    proto::FileType type;
  };

  uint64_t generate_below(uint64_t bound) { return runtime_.generate_random() % bound; }
  const KnownName* select_known_name(proto::FileType type);
  FileId select_directory();
  EntryName generate_name();
  EntryName select_name(proto::FileType type);
  uint64_t generate_block_offset();
  Operation generate_operation(Action action);
  Operation generate_file_operation(Action action, FileId file_id);
  Operation generate_set_xattr(FileId file_id);
  Task<> read_back(RecordingClient& client, const Operation& write);
  void learn_from_result(const Operation& operation, const Result<Outcome>& result);

  Runtime& runtime_;
  FileId base_directory_id_;
  WorkloadOptions options_;
  std::vector<KnownName> known_names_;
  FileId focus_;
};

// Lists every directory below `directory_id`, looks up every name, and reads the content and the extended attributes
// that a RandomWorkload with `options` can have written. The history then determines whether all of it is right. Fails
// if any of these operations does, so no client may be changing the tree.
Task<Status> read_tree(RecordingClient& client, FileId directory_id, WorkloadOptions options = {});

}  // namespace hlfs::history
