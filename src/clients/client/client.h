// The asynchronous client, by file id and by (directory id, name). client/path_client.h adds paths.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/directory_listing.h"
#include "client/file_observer.h"
#include "client/open_file.h"
#include "client/types.h"
#include "common/buffer.h"
#include "common/result.h"
#include "proto/cluster_map.pb.h"
#include "proto/shard.pb.h"
#include "runtime/network.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace hlfs {

class Router;

// Where a name and its file are stored.
struct FileLocation {
  Attributes attributes;
  ShardId holder;  // Stores the entry.
  ShardId home;    // Stores the inode and the data.
  proto::MigrationState migration_state = proto::MIGRATION_STATE_PLACED;
};

struct DirectoryLayout {
  LayoutEpoch epoch;
  proto::LayoutTable table;          // Assigns the buckets that no grant covers.
  std::vector<proto::Grant> grants;  // The shards that hold entries, or may.
};

// Any number of operations may run concurrently, all on the thread of the Runtime. Destroy their tasks, and every
// OpenFile and DirectoryListing, before the client. Destroying the task of a mutation leaves its outcome unknown.
//
// Refusals are retried for options.operation_timeout. An operation then fails with kUnreachable if it had no effect,
// or with kOutcomeUnknown. Every other error is permanent. An operation by file id fails with kFileDeleted once the
// inode is gone. Permissions are the caller's to check. Reading or changing a file's attributes, linking and
// renaming first flush this client's buffered writes of that file.
class Client {
 public:
  Client(Runtime& runtime, Network& network, std::vector<Address> seed_addresses, ClientOptions options = {});
  ~Client();

  // Fetches the cluster map. Fails with kUnauthenticated, or with kUnreachable after options.connect_timeout.
  // Fails with kNotFound if no snapshot has options.snapshot_name.
  Task<Status> connect();
  // While servers do not answer, the result of `source` replaces the seed addresses. It must not block.
  void set_seed_source(std::function<std::vector<Address>()> source);
  // Flushes all files and releases all leases, so that nobody waits for this client after it has exited.
  Task<Status> shut_down();

  // ---- Leases ----
  // No result that rests on a lease may be revealed until its LeaseUse is confirmed. A method with a `lease_use` does
  // that too, mostly within its own round trip. If it fails with kLeaseUnconfirmed, it has had no effect.

  // Returns null, or a lease, which is added to `use`. The pointer is valid until the next suspension.
  const DirectoryLease* use_lease(const EntryName& name, LeaseUse& use);
  const DirectoryLease* use_lease(FileId directory_id, LeaseUse& use);
  // Resets `use`, or fails with kLeaseUnconfirmed.
  Task<Status> confirm_leases(LeaseUse& use);
  // Returns a lease as a hint, which is outdated if the client's clock has stopped, and keeps it renewed.
  std::optional<DirectoryLease> find_lease(const EntryName& name, Instant now);
  std::optional<DirectoryLease> find_lease(FileId directory_id, Instant now);
  // If the lease of `name` refers to `directory_id`, returns its expiry and adds a guard to `pins`. No rename, removal
  // or chmod of that directory completes before the earlier of that expiry and the destruction of the guard.
  std::optional<Instant> pin_lease(const EntryName& name, FileId directory_id, std::vector<ScopeGuard>& pins);
  // Returns the latest attributes of an open file as a hint. Each renewal of its handle updates them.
  std::optional<Attributes> find_open_attributes(FileId file_id);
  // For a caller that has found a lease outdated: the others may be too.
  void expire_leases();

  // ---- Names ----

  // Asks a server, and takes the lease of a directory.
  Task<Result<Attributes>> lookup(EntryName name, LookupOptions options = {}, LeaseUse* lease_use = nullptr);

  // Creates a file of any type. `content` has at most kTransferBlockBytes and appears atomically with the name.
  Task<Result<Attributes>> create(EntryName name, NewFile file, Buffer content = {}, LeaseUse* lease_use = nullptr);
  // Links the file that `source` names at that instant. Fails with kUnexpectedFile if it is not `expected_id`.
  Task<Result<Attributes>> link(EntryName source, EntryName target, std::optional<FileId> expected_id = {},
                                LeaseUse* lease_use = nullptr);
  // Fails with kNotFound if the file has no name left.
  Task<Result<Attributes>> link(FileId file_id, EntryName target, LeaseUse* lease_use = nullptr);
  // Both fail with kUnexpectedFile if `name` refers to a file other than `expected_id`.
  Task<Status> unlink(EntryName name, std::optional<FileId> expected_id = {}, LeaseUse* lease_use = nullptr);
  Task<Status> remove_directory(EntryName name, std::optional<FileId> expected_id = {}, LeaseUse* lease_use = nullptr);
  // Either of them. Returns the attributes that the file has afterwards, as without shows_changed_link_counts. With
  // `expiry_limit`, it has no effect after that time, and may fail with kRequestExpired. See Remove.is_bulk.
  Task<Result<Attributes>> remove_entry(EntryName name, bool is_directory, std::optional<FileId> expected_id,
                                        LeaseUse* lease_use, std::optional<Instant> expiry_limit = {},
                                        bool is_bulk = false);
  // Returns the attributes of the renamed file. Fails with kUnexpectedFile if one of `preconditions` does not hold.
  Task<Result<Attributes>> rename(EntryName source, EntryName target, RenameMode mode = RenameMode::kReplace,
                                  RenamePreconditions preconditions = {}, LeaseUse* lease_use = nullptr);
  // Returns a snapshot of the directory's entries, without "." and "..". kNotFound if the directory is gone.
  Task<Result<std::unique_ptr<DirectoryListing>>> open_listing(FileId directory_id);
  // Returns all entries of one snapshot, in hash order.
  Task<Result<std::vector<DirectoryEntry>>> list_directory(FileId directory_id);

  // ---- Files ----

  // Asks the file's home. For a directory it also asks every holder, so the times are exact, unlike those that other
  // methods return. `shows_link_count` overrides ClientOptions::shows_read_link_counts.
  Task<Result<Attributes>> get_attributes(FileId file_id, std::optional<bool> shows_link_count = {});
  // Like get_attributes, but takes the directory's lease, and its times may be outdated.
  Task<Result<Attributes>> get_directory_attributes(FileId directory_id, LeaseUse* lease_use = nullptr);
  // Also takes the directory's lease. Fails with kFileDeleted if it has no name, like the root.
  Task<Result<EntryName>> get_directory_name(FileId directory_id);
  Task<Result<Attributes>> set_attributes(FileId file_id, AttributeChanges changes);
  Task<Result<std::string>> get_xattr(FileId file_id, std::string name);
  Task<Result<std::vector<std::string>>> list_xattrs(FileId file_id);
  Task<Status> set_xattr(FileId file_id, std::string name, std::string value,
                         XattrMode mode = XattrMode::kCreateOrReplace);
  Task<Status> remove_xattr(FileId file_id, std::string name);

  // Opens a regular file in one round trip, which also brings the content of a small file if `expects_read`.
  Task<Result<std::unique_ptr<OpenFile>>> open_file(FileId file_id, bool expects_read = true);
  // Opens without a round trip. `attributes` must come from a request that was sent after the application's open
  // began: reads may return content as old as they are.
  Result<std::unique_ptr<OpenFile>> open_file(const Attributes& attributes);
  // Opens like that, after the mounts that have the file open for writing have committed their writes and stores.
  Task<Result<std::unique_ptr<OpenFile>>> recall_and_open_file(Attributes attributes);
  // Whether a mount other than this client has the file open for writing, and so may have writes that `file` lacks.
  bool has_foreign_writer(const Attributes& file);
  // Returns `file`, or else the attributes after those mounts have committed their writes. For a stat.
  Task<Result<Attributes>> recall_buffered_writes(Attributes file);
  // After a change with the result `file`: returns once no other mount's mapping has older pages.
  Task<Status> recall_outdated_pages(Attributes file);
  // Waits for the file's buffered writes. Its handles still report their errors.
  Task<Status> flush_file(FileId file_id);
  // The same for every file, at the end of the client: from now on, no write is repeated after its timeout.
  Task<Status> flush_files();
  // Fails if a write with a delegation was ever lost.
  Status check_lost_writes() const;
  size_t get_free_write_buffer_bytes() const;
  // Writes do not wait for buffer space until the result is destroyed.
  ScopeGuard suspend_write_limit();
  // Null removes the observer.
  void set_file_observer(FileObserver* observer);

  // ---- Inspection ----

  Task<Result<SpaceUsage>> get_space_usage();
  Task<Status> check_available_space(uint64_t byte_count);  // Fails with kNoSpace. Reserves nothing.
  // For the root, pass {kRootId, ""}.
  Task<Result<FileLocation>> locate_file(EntryName name);
  Task<Result<DirectoryLayout>> get_layout(FileId directory_id);

  const ClientOptions& get_options() const;
  Runtime& get_runtime();
  Router& get_router();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
