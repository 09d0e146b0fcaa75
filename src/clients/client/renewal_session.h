#pragma once

#include <optional>
#include <vector>

#include "routing/renewal_shards.h"
#include "routing/router.h"

namespace hlfs {

// A client's requests to its renewal shard, and its position in that shard's recalls. See RenewLeases.
class RenewalSession {
 public:
  explicit RenewalSession(Router& router) : router_(router) {}

  bool is_established() const { return start_time_ != Instant::max(); }
  void add_shard_index(proto::ReadOptions& options) const {
    if (is_established()) options.set_renewal_shard_index(*shard_index_);
  }
  // Whether the lease of `reply` is stable, and the session has seen each of its recalls.
  bool may_renew(const proto::LookupReply& reply, Instant request_time) const {
    return reply.has_renewal_shard_index() && request_time > start_time_ && reply.renewal_shard_index() == shard_index_;
  }
  // One call at a time. After a failure the reply is not complete, and the next call selects a shard again.
  Task<proto::RenewLeasesReply> renew_leases(const std::vector<FileId>& directory_ids);

  ShardId get_shard() const { return get_renewal_shard(shard_index_.value()); }

 private:
  Router& router_;
  std::optional<uint32_t> shard_index_;
  proto::RecallPosition position_;
  Instant start_time_ = Instant::max();  // Of the reply since which all have been complete.
};

}  // namespace hlfs
