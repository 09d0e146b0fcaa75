// Inode rows, name sets, and the shard's counters and queues that derive from them.
#pragma once

#include "layout/name_hash.h"
#include "shard/shard.h"

namespace hlfs {

inline Lock make_inode_lock(FileId file_id) { return {LockDomain::kInode, file_id}; }
inline Lock make_names_lock(FileId file_id) { return {LockDomain::kNames, file_id}; }
inline Lock make_name_lock(FileId file_id, const proto::NameReference& name, bool is_shared) {
  const NameHash hash = hash_name(FileId{name.directory_id()}, name.name());
  return {LockDomain::kNames, file_id, hash, hash, is_shared};
}
// Conflicts with each name change of the file that a recovery could commit without a confirmation of its client.
inline Lock make_shared_names_lock(FileId file_id) {
  return {.domain = LockDomain::kNames, .file_id = file_id, .is_shared = true};
}
inline Lock make_grants_lock(FileId directory_id) { return {LockDomain::kGrants, directory_id}; }

// An inode row in memory. It is outdated after any suspension, unless the caller holds its inode and names locks.
class Inode {
 public:
  // Returns an inode that is not stored on this shard yet.
  explicit Inode(proto::Inode initial_row) : row(std::move(initial_row)) {}
  static std::optional<Inode> find(Batch& rows, FileId file_id);

  FileId get_id() const { return FileId{row.attributes().file_id()}; }
  proto::Attributes& get_attributes() { return *row.mutable_attributes(); }
  bool has_name() const { return row.attributes().link_count() > 0; }
  bool is_directory() const { return row.attributes().type() == proto::FILE_TYPE_DIRECTORY; }
  // Returns an entry that refers to this inode at `home`.
  proto::Entry make_entry(ShardId home) const;

  // Advances change_time to `time`, and in any case past its previous value.
  void record_change(Timestamp time);

  // These also update the ShardState counters, the directory queue and the truncation queue.
  void save(Batch& rows);
  void erase(Batch& rows);

  proto::Inode row;

 private:
  struct Usage {
    int64_t file_count = 0;
    int64_t data_bytes = 0;
    uint32_t settled_epoch = 0;  // Not 0 for a directory with a name.
    bool has_truncated_blocks = false;
  };

  Usage compute_usage() const;
  void store_usage(Batch& rows, Usage usage);

  Usage stored_usage_;
};

// Returns kMoved with the next shard to ask, or kFileDeleted if this shard knows that the inode is gone.
Failure make_missing_inode_error(const Shard& shard, Batch& rows, FileId file_id);
// Returns the inode if this shard is its home, else make_missing_inode_error(). The caller has waited for its lock.
Result<Inode> locate_inode(const Shard& shard, Batch& rows, FileId file_id);
// Wait for the inode's lock, then call locate_inode.
Task<Result<Inode>> wait_for_readable_inode(Shard& shard, Batch& rows, FileId file_id);
Task<Result<Inode>> wait_for_writable_inode(Shard& shard, Batch& rows, FileId file_id);

// Fails with kStaleEntry unless `name` is in the file's name set.
Status check_name(Batch& rows, FileId file_id, const proto::NameReference& name);
// Like locate_inode, and fails unless the file has the name `source`, or any name if `source` is null.
Result<Inode> locate_named_inode(const Shard& shard, Batch& rows, FileId file_id, const proto::NameReference* source);
void add_name(Batch& rows, Inode& inode, const proto::NameReference& name);
// Erases the name-set row and saves the inode, which becomes an orphan if that was its last name.
void remove_name(Shard& shard, Batch& rows, Inode& inode, const proto::NameReference& name);

// Adds `entry_count_delta` to this shard's entry count for the file, and recomputes whether the inode is misplaced. A
// newly misplaced inode goes to `queue`. Every change of a local entry, a name set or an inode's home calls this.
void update_placement(Shard& shard, Batch& rows, FileId file_id, int entry_count_delta,
                      Queue queue = Queue::kRenameMisplaced);

// Makes a local file misplaced until it has moved to the holder of this name. An empty `name` cancels that.
void set_followed_name(Shard& shard, Batch& rows, FileId file_id, FileId directory_id, std::string_view name);

}  // namespace hlfs
