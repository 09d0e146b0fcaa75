#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "routing/request_expiry.h"

namespace hlfs {

// The extended expiry times of large requests during one term. See Ping.renewed_sequence.
class RequestRenewals {
 public:
  // `ping` must not have expired.
  void record_renewal(const proto::ShardRequest& ping, Instant now) {
    if (now >= cleanup_time_) {
      erase_if(expiries_, [now](const auto& item) { return item.second <= now; });
      cleanup_time_ = now + kRequestLifetime;
    }
    Instant& expiry = expiries_.try_emplace({ping.client_id(), ping.ping().renewed_sequence()}, now).first->second;
    expiry = std::max(expiry, Instant(Duration(ping.expiry_ns())));
  }

  bool is_renewed(const proto::ShardRequest& request, Instant now) const {
    const auto found = expiries_.find({request.client_id(), request.request_id().sequence()});
    return found != expiries_.end() && now < found->second;
  }

 private:
  boost::unordered_flat_map<std::pair<uint64_t, uint64_t>, Instant> expiries_;  // By client id and sequence.
  Instant cleanup_time_ = Instant::min();
};

}  // namespace hlfs
