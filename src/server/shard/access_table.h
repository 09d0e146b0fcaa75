// Keeps the change of a killed client from following a request that began after the client's end.
//
// A client was running when it received its latest reply from this leader: its contact. If no other client has accessed
// the subjects of its change since, nobody can tell the change from one that took effect before the client's end.
// Otherwise the change needs a confirmation (namespace/sender_confirmation.h).
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "common/ids.h"
#include "proto/shard.pb.h"
#include "runtime/runtime.h"

namespace hlfs {

enum class SubjectKind : uint8_t {
  kFile,     // The content and attributes, including the link count.
  kName,     // One name of a directory.
  kListing,  // All names of a directory, and the times that follow from their changes.
  kEntries,  // The existence of a directory, as far as the changes of its names depend on it.
  kParent,   // The parent of a directory, as far as the check for a cycle depends on it.
  kLease,    // What a client may cache about a directory.
};

// The second member is a hash. A collision only causes a needless confirmation.
using AccessSubject = std::pair<SubjectKind, uint64_t>;
using AccessSubjects = boost::container::static_vector<AccessSubject, 8>;

AccessSubject make_subject(SubjectKind kind, uint64_t file_id, std::string_view name = {});
// Returns what `request` reads or changes.
AccessSubjects list_accessed_subjects(const proto::ShardRequest& request);
// Returns the subjects whose accesses `request` must not follow once its sender has ended.
AccessSubjects list_changed_subjects(const proto::ShardRequest& request);
// Whether the reply to `request` shows no user the link count or change time of a file that is not a directory.
bool hides_link_count(const proto::ShardRequest& request);
// Whether `request` is an observer (namespace/link_count_order.h) of the file that it accesses.
bool observes_link_count(const proto::ShardRequest& request);
// Returns the file that `request` reads or changes, or 0. A Lookup names no file.
FileId get_accessed_file_id(const proto::ShardRequest& request);

// The recent accesses to one shard during one term.
class AccessTable {
 public:
  AccessTable(Runtime& runtime, ShardId shard, Term term, Duration lease_duration)
      : runtime_(runtime), shard_(shard), term_(term), lease_duration_(lease_duration) {}

  // An access of SubjectKind::kLease lasts for the duration of a lease.
  void record_access(AccessSubject subject, const proto::ShardRequest& request);
  // For a subject for which another shard has answered until now, or an access whose client is unknown.
  void record_takeover(AccessSubject subject);
  void record_inherited_leases(Instant expiry) { lease_horizon_ = expiry; }
  // A snapshot's marker is an access to all subjects, which waits for no reservation.
  void record_marker();
  uint64_t get_marker_count() const { return marker_count_; }

  // Whether another client may have accessed a changed subject of `request` after the contact of its sender.
  bool has_later_access(const proto::ShardRequest& request) const;
  // Returns at least the last two clients that have accessed `subject` since `start_time`. Some may repeat.
  std::vector<uint64_t> list_latest_clients(AccessSubject subject, Instant start_time) const;

 private:
  struct Accesses {
    uint64_t client_id = 0;
    Instant time = Instant::min();
    Instant other_time = Instant::min();  // Of the latest access by another client than `client_id`.
    uint64_t other_client_id = 0;
  };
  using Generation = boost::unordered_flat_map<uint64_t, Accesses>;

  void insert_access(AccessSubject subject, uint64_t client_id, Instant time);

  Runtime& runtime_;
  const ShardId shard_;
  const Term term_;
  const Duration lease_duration_;
  Generation recent_;
  Generation older_;
  Instant rotation_time_ = Instant::min();
  // Accesses until these times may be missing.
  Instant horizon_ = Instant::min();
  Instant lease_horizon_ = Instant::min();
  uint64_t marker_count_ = 0;
};

}  // namespace hlfs
