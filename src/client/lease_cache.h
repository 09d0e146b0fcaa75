#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>
#include <optional>

#include "client/session.h"

namespace hlfs {

// The directory leases of a client. A lease stays here until it expires or its recall is acknowledged, so the recall
// hook sees every lease that find_lease has returned. Only the find methods are thread-safe.
class LeaseCache {
 public:
  explicit LeaseCache(Session& session);

  std::optional<DirectoryLease> find_lease(const EntryName& name, Instant now);
  std::optional<DirectoryLease> find_lease(FileId directory_id, Instant now);
  std::optional<FileId> find_leased_id(const EntryName& name, Instant now);

  bool wants_lease() const;
  // Stores a lease, unless `lease_ms` is 0. `name` is the one that the request confirmed, or else empty.
  // `request_time` is not later than the sending of the request.
  void accept_lease(const EntryName& name, const Attributes& attributes, uint32_t lease_ms, Instant request_time);
  // Also stops taking leases.
  Task<> release_all();

 private:
  struct Record {
    explicit Record(Runtime& runtime) : timer(runtime) {}

    DirectoryLease lease;
    Duration duration{};
    bool is_used = false;  // Since the last renewal began.
    bool is_recalled = false;
    Timer timer;
  };

  const DirectoryLease* use_lease(const EntryName& name, Instant now);
  const DirectoryLease* use_lease(FileId directory_id, Instant now);
  bool was_recalled_since(FileId directory_id, Instant time) const;
  void remove_name(const DirectoryLease& lease);
  void maintain_lease(FileId directory_id);
  Task<> renew_lease(FileId directory_id, EntryName name, Instant deadline);
  Task<> release_lease(FileId directory_id);
  Task<> handle_recall(FileId directory_id, IncomingCall call);
  Task<> handle_change(FileId directory_id, IncomingCall call);

  Session& session_;
  bool is_releasing_ = false;
  // Guards records_, directory_ids_ and the records. The event loop may read all but is_used without it.
  std::mutex mutex_;
  boost::unordered_flat_map<FileId, std::unique_ptr<Record>> records_;
  boost::unordered_flat_map<EntryName, FileId> directory_ids_;
  boost::unordered_flat_map<FileId, Instant> recall_times_;
  Instant forgotten_recall_time_ = Instant::min();  // Bounds the times that were dropped from recall_times_.
  TaskScope tasks_;
};

}  // namespace hlfs
