#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "client/renewal_session.h"
#include "client/session.h"

namespace hlfs {

// The directory leases of a client. A lease stays here until it expires or its recall is acknowledged, so the recall
// hook sees every lease that was returned. A returned pointer is valid until the next suspension.
class LeaseCache {
 public:
  explicit LeaseCache(Session& session);

  // Returns a lease that is valid by the client's own clock, and keeps it renewed.
  const DirectoryLease* find_lease(FileId directory_id, Instant now);
  // Also adds the lease to `use`. Returns null if that use could not be confirmed.
  const DirectoryLease* use_lease(FileId directory_id, LeaseUse& use);
  // See Client::pin_lease.
  std::optional<Instant> pin_lease(FileId directory_id, std::vector<ScopeGuard>& pins);
  // Returns 0 if no lease has this name.
  FileId find_directory_id(const EntryName& name) const;

  bool requests_lease() const;
  void add_renewal_shard(proto::ReadOptions& options) const { renewal_session_.add_shard_index(options); }
  // Stores a lease, unless `lease_ms` is 0. `name` is the one that the request confirmed, or else empty.
  // `request_time` is not later than the sending of the request.
  void accept_lease(const EntryName& name, const Attributes& attributes, uint32_t lease_ms, Instant request_time,
                    bool is_stable = false);
  // The same for the reply to a Lookup or a GetAttributes.
  void accept_lease(const EntryName& name, const proto::ShardReply& reply, Instant request_time) {
    accept_lease(name, reply.attributes(), reply.lookup().lease_ms(), request_time,
                 renewal_session_.may_renew(reply.lookup(), request_time));
  }
  // Stops returning the leases that have been requested until now.
  void expire_all() { minimum_request_time_ = runtime_.get_time() + 1ns; }
  // Has the effect of a recall, which then needs no message. Returns the ShardRequest.lease_release_time.
  Task<Timestamp> drop_lease(FileId directory_id);
  bool has_lease(FileId directory_id) const { return records_.contains(directory_id); }
  // Also stops taking leases.
  Task<> release_all();

 private:
  struct PinCounter {
    size_t count = 0;
    Notifier became_zero;
  };
  struct Record : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit Record(Runtime& runtime) : timer(runtime) {}
    bool needs_renewal(Instant now) const;

    DirectoryLease lease;
    Instant request_time;
    Instant renewal_time;
    Instant use_deadline;
    Instant last_use_time = Instant::min();
    Instant last_hint_time = Instant::min();
    // Until then the renewal shard renews the lease, also after its expiry. Instant::min() if it does not.
    Instant stable_until = Instant::min();
    bool is_recalled = false;
    bool is_renewing = false;
    std::shared_ptr<PinCounter> pins;  // Null until the first pin. A guard can outlive the record.
    Timer timer;
  };
  using RenewalQueue = boost::intrusive::list<Record, boost::intrusive::constant_time_size<false>>;

  bool is_valid(const Record& record, Instant now) const;
  Record* find_record(FileId directory_id, Instant now);
  bool was_recalled_since(FileId directory_id, Instant time) const;
  void set_lease_times(Record& record, Instant request_time, Instant use_deadline, Instant expiry);
  void remove_name(const DirectoryLease& lease);
  void maintain_lease(FileId directory_id);
  RenewalQueue& get_renewal_queue(FileId directory_id);
  void start_renewal_batch(Record& due_record);
  void start_renewal(Record& record);
  Task<> renew_lease(FileId directory_id, EntryName name, Instant deadline);
  void start_stable_renewals(const Record& used_record);
  void end_stability(Record& record);
  Task<> keep_stable_leases();
  Task<Instant> renew_stable_leases();
  void record_recall(FileId directory_id);
  Task<> release_lease(FileId directory_id, bool is_at_home);
  Task<> handle_recall(FileId directory_id, IncomingCall call);
  Task<> handle_change(FileId directory_id, IncomingCall call);

  Session& session_;
  Runtime& runtime_;
  bool is_releasing_ = false;
  boost::unordered_flat_map<FileId, std::unique_ptr<Record>> records_;
  boost::unordered_flat_map<EntryName, FileId> directory_ids_;
  // The candidates for the next batch of renewals, by the home's server, oldest first.
  std::map<ServerId, RenewalQueue> renewal_queues_;
  RenewalSession renewal_session_{session_.get_router()};
  RenewalQueue stable_records_;  // Those with a stable_until, the most recently used first.
  Instant stable_idle_time_;     // Unless one of them is used until then, their renewals pause.
  boost::unordered_flat_map<FileId, Instant> recall_times_;
  Instant forgotten_recall_time_ = Instant::min();  // Bounds the times that were dropped from recall_times_.
  Instant minimum_request_time_ = Instant::min();
  TaskScope tasks_;
  TaskScope stable_renewal_;
};

}  // namespace hlfs
