// The export of a snapshot gives its copies the current change time, which can hide a replacement since the snapshot.
// See journal/bugs/export-of-later-snapshot-misses-replacement.md.
#pragma once

#include <mutex>

#include "transfer/copy_options.h"

namespace hlfs {

// The live tree, and the snapshots that follow an exported one. Connects to each at its first use. Thread-safe.
class LaterViews {
 public:
  LaterViews(std::string config_path, uint64_t snapshot_id)
      : config_path_(std::move(config_path)), snapshot_id_(snapshot_id) {}

  // Whether one has at `path` a file with the size and modification time of `copy`, but other content than `source`,
  // which is the regular file at that path of `snapshot`.
  Result<bool> has_similar_file(FileTree& snapshot, const std::string& path, const TreeEntry& source,
                                const Attributes& copy, const TransferProgress& progress);

 private:
  // An id of 0 stands for the live tree.
  Result<FileTree*> get_tree(uint64_t snapshot_id);
  std::vector<uint64_t> list_later_snapshots();
  // Whether the directory with the path `prefix`, and each above it, has had its name since the snapshot.
  Result<bool> is_directory_unmoved(FileTree& snapshot, FileTree& live_tree, const std::string& prefix,
                                    uint64_t latest_snapshot_id);

  std::string config_path_;
  uint64_t snapshot_id_;
  std::mutex mutex_;
  std::optional<BlockingClient> live_client_;
  std::map<uint64_t, std::unique_ptr<FileTree>> trees_;
  std::map<std::string, uint64_t> unmoved_prefixes_;  // With the latest snapshot that the result covers.
};

}  // namespace hlfs
