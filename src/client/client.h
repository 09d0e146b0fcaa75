// The asynchronous client, by file id and by (directory id, name). client/path_client.h adds paths.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/directory_listing.h"
#include "client/open_file.h"
#include "client/types.h"
#include "common/buffer.h"
#include "common/result.h"
#include "proto/cluster_map.pb.h"
#include "proto/shard.pb.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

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
  Task<Status> connect();
  // Flushes all files and releases all leases, so that nobody waits for this client after it has exited.
  Task<Status> shut_down();

  // ---- Names ----

  // A directory may be answered from its lease, and any file from a read lease.
  Task<Result<Attributes>> lookup(EntryName name, LookupOptions options = {});
  // Returns the lease that answers a lookup of `name` at `now`, and marks it as in use, which keeps it renewed.
  // Thread-safe. `now` is a reading of the Runtime's clock.
  std::optional<DirectoryLease> find_lease(const EntryName& name, Instant now);
  // The same by id; this is the only way to find the lease of the root. Also thread-safe.
  std::optional<DirectoryLease> find_lease(FileId directory_id, Instant now);
  // The same by name, without copying the lease. Also thread-safe.
  std::optional<FileId> find_leased_id(const EntryName& name, Instant now);

  // Creates a file of any type. `content` has at most kTransferBlockBytes and appears atomically with the name.
  Task<Result<Attributes>> create(EntryName name, NewFile file, Buffer content = {});
  // Links the file that `source` names at that instant. Fails with kUnexpectedFile if it is not `expected_id`.
  Task<Result<Attributes>> link(EntryName source, EntryName target, std::optional<FileId> expected_id = {});
  // Fails with kNotFound if the file has no name left.
  Task<Result<Attributes>> link(FileId file_id, EntryName target);
  // Both fail with kUnexpectedFile if `name` refers to a file other than `expected_id`.
  Task<Status> unlink(EntryName name, std::optional<FileId> expected_id = {});
  Task<Status> remove_directory(EntryName name, std::optional<FileId> expected_id = {});
  // Returns the attributes of the renamed file. Fails with kUnexpectedFile if one of `preconditions` does not hold.
  Task<Result<Attributes>> rename(EntryName source, EntryName target, RenameMode mode = RenameMode::kReplace,
                                  RenamePreconditions preconditions = {});
  // Returns a snapshot of the directory's entries, without "." and "..". kNotFound if the directory is gone.
  Task<Result<std::unique_ptr<DirectoryListing>>> open_listing(FileId directory_id);
  // Returns all entries of one snapshot, in hash order.
  Task<Result<std::vector<DirectoryEntry>>> list_directory(FileId directory_id);

  // ---- Files ----

  // Asks the file's home, unless the client has a read lease.
  Task<Result<Attributes>> get_attributes(FileId file_id);
  // Like get_attributes, but may answer from the directory's lease.
  Task<Result<Attributes>> get_directory_attributes(FileId directory_id);
  // Answers from the directory's lease, or takes one. Fails with kFileDeleted if it has no name, like the root.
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

  // ---- Inspection ----

  Task<Result<SpaceUsage>> get_space_usage();
  // For the root, pass {kRootId, ""}.
  Task<Result<FileLocation>> locate_file(EntryName name);
  Task<Result<DirectoryLayout>> get_layout(FileId directory_id);

  Runtime& get_runtime();
  Router& get_router();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
