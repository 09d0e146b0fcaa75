#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "client/file_table.h"
#include "client/lease_cache.h"
#include "client/session.h"
#include "common/hint_cache.h"

namespace hlfs {

// Reads names and attributes. The cache of recent entries only routes requests. Client describes `lease_use`.
class NameResolver {
 public:
  NameResolver(Session& session, LeaseCache& leases, FileTable& files);

  Task<Result<Attributes>> lookup(const EntryName& name, LookupOptions options, LeaseUse* lease_use);
  Task<Result<Attributes>> get_attributes(FileId file_id, proto::ReadOptions options, LeaseUse* lease_use = nullptr);
  proto::ReadOptions make_read_options(const LookupOptions& options) const;

  // Sends `request` exactly once to the home of the file that `source` names, after `set_file_id` has written that
  // file's id into it. Repeats with a new id until the answer rests on the current one. Fails with
  // kUnexpectedFile if `source` refers to a file other than `expected_id`.
  Task<ShardResult> call_named_file(const EntryName& source, proto::ShardRequest request,
                                    void (*set_file_id)(proto::ShardRequest&, FileId),
                                    std::optional<FileId> expected_id, LeaseUse* lease_use,
                                    std::optional<Instant> expiry_limit = {});
  // Asks the holder of `name`.
  Task<ShardResult> lookup_entry(const EntryName& name, LeaseUse* lease_use = nullptr);

  void cache_entry(const EntryName& name, FileId file_id) { file_ids_.insert(name, file_id); }
  void forget_entry(const EntryName& name) { file_ids_.erase(name); }
  // Stores the routing hints of a listed entry.
  DirectoryEntry accept_listed_entry(FileId directory_id, proto::NamedEntry named);

 private:
  Task<Result<Attributes>> lookup_directory(const EntryName& name, LookupOptions options, LeaseUse* lease_use);
  Task<Result<Attributes>> lookup_uncached(const EntryName& name, LookupOptions options, LeaseUse* lease_use);
  Task<Result<Attributes>> query_holder(const EntryName& name, LookupOptions options, LeaseUse* lease_use);
  // With a `name` that is not empty, fails with kStaleEntry or kFileDeleted unless the file has it.
  Task<Result<Attributes>> query_home(FileId file_id, const EntryName& name, proto::ReadOptions options,
                                      LeaseUse* lease_use);
  Attributes accept_attributes(const EntryName& name, proto::ShardReply& reply, Buffer content, Instant request_time);
  // Asks `holders` for their latest changes of the directory in parallel, and adds these to `request`.
  Task<Status> add_entry_changes(proto::GetAttributes& request, std::vector<uint32_t> holders);

  Session& session_;
  LeaseCache& leases_;
  FileTable& files_;
  HintCache<EntryName, FileId> file_ids_;
  HintCache<FileId, std::vector<uint32_t>> holders_{4096};                             // Of directories.
  boost::unordered_flat_map<EntryName, std::shared_ptr<Notifier>> directory_lookups_;  // In progress.
  const EntryName empty_name_{};
};

}  // namespace hlfs
