#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fsck/facts.h"
#include "fsck/fsck_report.h"
#include "fsck/reachability_checker.h"
#include "proto/cluster_map.pb.h"
#include "proto/rows.pb.h"

namespace hlfs::fsck {

// The second pass for one file or directory: checks that the facts of all shards about it agree. Its memory grows
// with the number of shards, not with the number of consistent names.
class FileChecker {
 public:
  FileChecker(uint64_t file_id, const proto::ClusterMap& map, FsckReport& report, ReachabilityChecker& reachability,
              bool distrusts_repair)
      : file_id_(file_id), map_(map), report_(report), reachability_(reachability) {
    suspect_.distrusts_repair = distrusts_repair;
  }

  uint64_t get_file_id() const { return file_id_; }
  // Facts must arrive in key order.
  void add_fact(std::string_view key, std::string_view value);
  // Call once, after the last fact.
  void finish();

 private:
  struct QueueItem {
    uint8_t queue;
    uint64_t order;
  };
  struct ShardFacts {
    std::optional<proto::Forward> forward;
    proto::Placement placement;
    std::optional<proto::Residue> residue;
    bool has_rows_without_inode = false;
    std::vector<QueueItem> queue_items;
    std::optional<proto::BucketRuns> grant;
    std::optional<proto::Range> range;
    proto::Range entry_summary;
    uint64_t entry_count = 0;  // Entries that refer to the file.
    bool has_inode = false;

    bool has_retained_copy() const { return residue && residue->has_retained_inode(); }
    bool is_queued(uint8_t queue) const;
  };
  // The facts of one name.
  struct NameFacts {
    std::string detail;  // directory_id:8 name
    size_t name_row_count = 0;
    size_t entry_count = 0;
    bool has_wrong_entry = false;
  };

  void add_inode(uint32_t shard, proto::Inode inode);
  void add_name(std::string_view detail, uint32_t shard, std::string_view value);
  void check_entry(uint32_t shard, const proto::Entry& entry);
  void finish_name();
  void check_file();
  void record_suspect();
  void check_retained_copies();
  void check_forward_rows();
  void check_placement(uint32_t shard, const ShardFacts& facts);
  void check_queues(uint32_t shard, const ShardFacts& facts);
  void check_range(uint32_t shard, const ShardFacts& facts);
  void check_grants();
  bool is_directory() const { return inode_ && inode_->attributes().type() == proto::FILE_TYPE_DIRECTORY; }
  bool has_name() const { return inode_ && inode_->attributes().link_count() > 0; }
  bool is_home(uint32_t shard) const { return inode_ && shard == home_; }

  template <class... Arguments>
  void add_violation(const char* kind, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    is_suspect_ = true;
    report_.add_violation(kind, "file={:#x} {}", file_id_, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  uint64_t file_id_;
  const proto::ClusterMap& map_;
  FsckReport& report_;
  ReachabilityChecker& reachability_;
  std::optional<proto::Inode> inode_;
  uint32_t home_ = 0;
  size_t inode_count_ = 0;  // inode_ has the highest generation among them.
  std::map<uint32_t, ShardFacts> shards_;
  NameFacts name_;
  SuspectFile suspect_;
  bool is_suspect_ = false;
  bool is_misplaced_ = false;
};

}  // namespace hlfs::fsck
