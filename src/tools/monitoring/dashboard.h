#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "admin/admin_client.h"
#include "monitoring/http_server.h"

namespace hlfs {

// The status page, its data and the cluster's metrics. It asks the servers only when a request arrives, and at most
// once a second however many browsers watch.
class Dashboard {
 public:
  using AdminFactory = std::function<std::unique_ptr<AdminClient>()>;
  using JsonFormatter = std::function<std::string(const ClusterStatus&)>;

  Dashboard(Runtime& runtime, AdminFactory create_admin, JsonFormatter format_json)
      : runtime_(runtime), create_admin_(std::move(create_admin)), format_json_(std::move(format_json)) {}

  // Valid as long as the dashboard.
  HttpRoutes create_routes();

 private:
  struct ProgressSample {
    Instant time;
    RebalanceStatus status;
  };

  Task<HttpResponse> serve_status(const char* content_type, JsonFormatter format_status);
  Task<Result<ClusterStatus>> fetch_status();
  Task<> refresh_status();
  void add_rates(RebalanceStatus& status);

  Runtime& runtime_;
  AdminFactory create_admin_;
  std::unique_ptr<AdminClient> admin_ = create_admin_();
  JsonFormatter format_json_;
  Semaphore refresh_mutex_{1};
  Result<ClusterStatus> status_;
  Instant expiry_time_;
  std::deque<ProgressSample> samples_;  // Of the running rebalance, oldest first.
};

}  // namespace hlfs
