#pragma once

#include <deque>
#include <functional>
#include <string>

#include "admin/admin_client.h"
#include "monitoring/http_server.h"

namespace hlfs {

// The status page, its data and the cluster's metrics. It asks the servers only when a request arrives, and at most
// once a second however many browsers watch.
class Dashboard {
 public:
  using JsonFormatter = std::function<std::string(const ClusterStatus&)>;

  Dashboard(Runtime& runtime, AdminClient& admin, JsonFormatter format_json)
      : runtime_(runtime), admin_(admin), format_json_(std::move(format_json)) {}

  // Valid as long as the dashboard.
  HttpRoutes create_routes();

 private:
  struct ProgressSample {
    Instant time;
    RebalanceStatus status;
  };

  Task<HttpResponse> serve_status(const char* content_type, JsonFormatter format_status);
  Task<> refresh_status();
  void add_rates(RebalanceStatus& status);

  Runtime& runtime_;
  AdminClient& admin_;
  JsonFormatter format_json_;
  Semaphore refresh_mutex_{1};
  Result<ClusterStatus> status_;
  Instant expiry_time_;
  std::deque<ProgressSample> samples_;  // Of the running rebalance, oldest first.
};

}  // namespace hlfs
