#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <initializer_list>
#include <vector>

#include "client/types.h"
#include "proto/shard.pb.h"
#include "rpc/rpc.h"

namespace hlfs {

// Identifies the request that asked for a read lease.
struct ReadLeaseTicket {
  uint64_t sequence = 0;
  Instant request_time;

  Instant compute_expiry(uint32_t lease_ms) const { return request_time + get_usable_lease_duration(lease_ms * 1ms); }
};

struct LeasedListing {
  Attributes attributes;
  std::vector<DirectoryEntry> entries;  // In hash order.
  Instant expiry;
};

// The attributes, names and listings that a client holds read leases on. Without ClientOptions::uses_read_leases it
// adds nothing to requests and stays empty. A pointer that it returns is valid until the next suspension or change.
class ReadCache {
 public:
  // Asks for as long a lease as the servers grant.
  static constexpr Duration kLongestDuration = 1h;

  ReadCache(Runtime& runtime, RpcEndpoint& rpc, bool is_enabled);

  // Call both before `request` is first sent, and without a suspension between them.
  ReadLeaseTicket request_lease(proto::ShardRequest& request, Duration duration);
  // Drops what is cached of `file_ids`, and tells the receiver of `request`, so that it need not recall it.
  void release_leases(proto::ShardRequest& request, std::initializer_list<FileId> file_ids);

  // `name` is one that the request confirmed, or else empty. Does nothing if `lease_ms` is 0.
  void accept_file(const ReadLeaseTicket& ticket, uint32_t lease_ms, const EntryName& name,
                   const Attributes& attributes);
  // `ticket` is that of the earliest request whose lease `listing` needs.
  void accept_listing(const ReadLeaseTicket& ticket, LeasedListing listing);

  // With a `name` that is not empty, returns null unless the file is known to have it.
  const Attributes* find_file(FileId file_id, const EntryName& name);
  // Returns the name that the file last had under a lease, or an empty one.
  EntryName get_last_name(FileId file_id) const;
  const LeasedListing* find_listing(FileId directory_id);

 private:
  struct LeasedFile {
    EntryName name;
    Attributes attributes;
    Instant expiry;
  };

  uint64_t assign_sequence(proto::ShardRequest& request);
  void drop_leases(FileId file_id, uint64_t sequence);
  bool may_accept(const ReadLeaseTicket& ticket, FileId file_id);
  void drop_expired_leases();

  Runtime& runtime_;
  bool is_enabled_;
  uint64_t last_sequence_ = 0;
  boost::unordered_flat_map<FileId, LeasedFile> files_;
  boost::unordered_flat_map<FileId, LeasedListing> listings_;
  // The leases of requests with a lower sequence number have been released or recalled.
  boost::unordered_flat_map<FileId, uint64_t> minimum_sequences_;
  uint64_t default_minimum_sequence_ = 0;
  Timer expiry_timer_;
};

}  // namespace hlfs
