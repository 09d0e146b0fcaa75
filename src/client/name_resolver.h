#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "client/file_table.h"
#include "client/lease_cache.h"
#include "client/session.h"
#include "common/hint_cache.h"

namespace hlfs {

// Reads names and attributes. Directories may come from leases; the cache of recent entries only routes requests.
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

 private:
  Task<Result<Attributes>> lookup_directory(const EntryName& name, LookupOptions options);
  Task<Result<Attributes>> lookup_uncached(const EntryName& name, LookupOptions options);
  Task<Result<Attributes>> ask_holder(const EntryName& name, LookupOptions options);
  // With a `name` that is not empty, fails with kStaleEntry or kFileDeleted unless the file has it.
  Task<Result<Attributes>> ask_home(FileId file_id, const EntryName& name, proto::ReadOptions options);
  Attributes accept_attributes(const EntryName& name, proto::ShardReply& reply, Buffer content, Instant request_time);
  void record_change_time(FileId directory_id, Timestamp time);
  Timestamp get_change_time(FileId directory_id);

  Session& session_;
  LeaseCache& leases_;
  FileTable& files_;
  HintCache<EntryName, FileId> file_ids_;
  HintCache<FileId, Timestamp> change_times_;  // Of this client's latest entry change in each directory.
  boost::unordered_flat_map<EntryName, std::shared_ptr<Notifier>> directory_lookups_;  // In progress.
};

}  // namespace hlfs
