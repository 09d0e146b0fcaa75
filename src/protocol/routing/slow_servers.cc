#include "routing/slow_servers.h"

#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

constexpr Duration kLifetime = 3s;
// The guesses of rarely used shards outlast the reports about a server that has failed.
constexpr Duration kRetentionDuration = 1min;

}  // namespace

void SlowServers::record_announcement(ServerId server, Instant now) {
  const SharedStateLock lock;
  record_report(server, now);
  expiries_[server].announcement = now + kLifetime;
}

void SlowServers::add_announced_servers(ServerIds& servers, Instant now) const {
  if (now >= latest_expiry_.load()) return;
  const SharedStateLock lock;
  for (const auto& [server, expiries] : expiries_) {
    if (now < expiries.announcement) servers.Add(server);
  }
}

void SlowServers::record_report(ServerId server, Instant now) {
  const SharedStateLock lock;
  latest_expiry_ = expiries_[server].report = now + kLifetime;
}

Instant SlowServers::get_expiry(ServerId server, Instant now) const {
  if (now >= latest_expiry_.load() + kRetentionDuration) return Instant::min();
  const SharedStateLock lock;
  const auto found = expiries_.find(server);
  return found != expiries_.end() && now < found->second.report + kRetentionDuration ? found->second.report
                                                                                     : Instant::min();
}

}  // namespace hlfs
