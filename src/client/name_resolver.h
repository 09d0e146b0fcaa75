#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "client/file_table.h"
#include "client/lease_cache.h"
#include "client/session.h"
#include "common/hint_cache.h"
#include "layout/name_hash.h"

namespace hlfs {

// Reads names and attributes. Answers may come from leases; the cache of recent entries only routes requests.
class NameResolver {
 public:
  NameResolver(Session& session, LeaseCache& leases, FileTable& files);

  Task<Result<Attributes>> lookup(const EntryName& name, LookupOptions options);
  Task<Result<Attributes>> get_attributes(FileId file_id, proto::ReadOptions options = {});
  proto::ReadOptions make_read_options(const LookupOptions& options) const;

  // Sends `request` exactly once to the home of the file that `source` names, after `set_file_id` has written that
  // file's id into it. Repeats with a new id until the answer rests on the current one. Fails with
  // kUnexpectedFile if `source` refers to a file other than `expected_id`.
  Task<ShardResult> call_named_file(const EntryName& source, proto::ShardRequest request,
                                    void (*set_file_id)(proto::ShardRequest&, FileId),
                                    std::optional<FileId> expected_id = {});
  // Asks the holder of `name`.
  Task<ShardResult> lookup_entry(const EntryName& name);

  void remember_entry(const EntryName& name, FileId file_id) { file_ids_.insert(name, file_id); }
  // Records this client's own change of `name`, whose reply is `reply`.
  void record_new_entry(const EntryName& name, const proto::ShardReply& reply);
  void record_removed_entry(const EntryName& name, const proto::ShardReply& reply);
  // Makes the directory's times include an entry change at `time` for this client.
  void record_change_time(FileId directory_id, Timestamp time);

  // From now on, lookups that follow the order of the directory's listing lease the files ahead of them.
  void record_listing(FileId directory_id) { scans_.insert(directory_id, {}); }
  // Stores the routing hints of a listed entry.
  DirectoryEntry accept_listed_entry(FileId directory_id, proto::NamedEntry named);
  void accept_leased_files(FileId directory_id, const proto::ShardReply& reply, const ReadLeaseTicket& ticket);

 private:
  // The latest lookups in a directory that had ascending name hashes.
  struct Scan {
    NameHash last_hash = 0;
    uint32_t lookup_count = 0;
  };

  const Attributes* find_leased_file(FileId file_id, const EntryName& name);
  void advance_scan(const EntryName& name);
  uint32_t get_readahead_count(FileId directory_id);
  Task<Result<Attributes>> lookup_directory(const EntryName& name, LookupOptions options);
  Task<Result<Attributes>> lookup_uncached(const EntryName& name, LookupOptions options);
  Task<Result<Attributes>> ask_holder(const EntryName& name, LookupOptions options);
  // With a `name` that is not empty, fails with kStaleEntry or kFileDeleted unless the file has it.
  Task<Result<Attributes>> ask_home(FileId file_id, const EntryName& name, proto::ReadOptions options);
  Attributes accept_attributes(const EntryName& name, proto::ShardReply& reply, Buffer content,
                               const ReadLeaseTicket& ticket);
  Timestamp get_change_time(FileId directory_id);

  Session& session_;
  LeaseCache& leases_;
  FileTable& files_;
  HintCache<EntryName, FileId> file_ids_;
  HintCache<FileId, Timestamp> change_times_;  // Of this client's latest entry change in each directory.
  HintCache<FileId, Scan> scans_{256};
  boost::unordered_flat_map<EntryName, std::shared_ptr<Notifier>> directory_lookups_;  // In progress.
};

}  // namespace hlfs
