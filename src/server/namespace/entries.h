// A holder's side of a directory: its range and its entries.
#pragma once

#include "layout/bucket_set.h"
#include "namespace/namespace_shard.h"

namespace hlfs {

// A valid name, with the keys that derive from it.
struct EntryAddress {
  static Result<EntryAddress> create(const proto::NameReference& name);

  Lock get_lock() const { return {LockDomain::kEntries, directory_id, hash, hash}; }

  FileId directory_id;
  ShardId directory_home_hint;
  NameHash hash;
  std::string key;
};

inline Lock make_directory_lock(FileId directory_id) { return {LockDomain::kEntries, directory_id}; }
LockSet make_bucket_locks(FileId directory_id, const BucketSet& buckets);
// Whether this shard's range has the bucket of `address`.
bool holds_bucket(Batch& rows, const EntryAddress& address);

enum class EntryAccess : uint8_t {
  kRead,
  kReadBeforeCreate,  // Like kRead, and acquires the grant.
  kUpdate,            // Of an entry that must exist.
  kCreate,
};

// Waits until this shard holds the name's bucket and no lock conflicts with `access`. Fails with kStaleLayout if
// another shard holds it, and with kNotFound if the directory is gone or the bucket has no holder and needs none.
Task<Status> wait_for_entry(NamespaceShard& shard, Batch& rows, const EntryAddress& address, EntryAccess access);
// Like wait_for_entry, and locks the entry.
Task<Result<LockGuard>> lock_entry(NamespaceShard& shard, Batch& rows, const EntryAddress& address, EntryAccess access,
                                   LockOwner owner);

// Fails with kNoSpace if a new entry at `address` would make its bucket too large for a handoff.
Status check_bucket_capacity(NamespaceShard& shard, Batch& rows, const EntryAddress& address);

// Writes or removes an entry, with the range's count and time and the placement of the files concerned.
void change_entry(NamespaceShard& shard, Batch& rows, const EntryAddress& address, const proto::Entry* new_entry,
                  Timestamp time);

// Visits this shard's entries in `buckets`.
void scan_buckets(Batch& rows, FileId directory_id, const BucketSet& buckets, const RowVisitor& visitor);
// Returns the first buckets of `buckets`, up to the one in which the entry count reaches `entry_limit`. Subtracts
// that count from `entry_limit`.
BucketSet select_bucket_batch(Batch& rows, FileId directory_id, const BucketSet& buckets, size_t& entry_limit);

proto::NamedEntry parse_entry_row(std::string_view key, std::string_view value);

// Gives `range` a new entries_version, and tells the listings in progress.
void record_changed_entries(NamespaceShard& shard, Batch& rows, FileId directory_id, proto::Range& range);

// Stores a range row, or erases it if it has no buckets.
void save_range(Batch& rows, FileId directory_id, const proto::Range& range);

}  // namespace hlfs
