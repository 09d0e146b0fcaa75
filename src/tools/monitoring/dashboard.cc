#include "monitoring/dashboard.h"

#include <algorithm>

#include "monitoring/metrics_format.h"
#include "monitoring/page_files.h"

namespace hlfs {
namespace {

constexpr Duration kStatusLifetime = 1s;
constexpr Duration kRateWindow = 30s;

Task<HttpResponse> serve_file(const char* content_type, const char* content) {
  co_return HttpResponse{.content_type = content_type, .body = content};
}

}  // namespace

HttpRoutes Dashboard::create_routes() {
  const auto format_status = [](const ClusterStatus& status) { return format_metrics(status); };
  return {{"/", [] { return serve_file("text/html; charset=utf-8", kDashboardHtml); }},
          {"/dashboard.css", [] { return serve_file("text/css; charset=utf-8", kDashboardCss); }},
          {"/dashboard.js", [] { return serve_file("text/javascript; charset=utf-8", kDashboardScript); }},
          {"/status.json", [this] { return serve_status("application/json", format_json_); }},
          {"/metrics", [this, format_status] { return serve_status(kMetricsContentType, format_status); }}};
}

Task<HttpResponse> Dashboard::serve_status(const char* content_type, JsonFormatter format_status) {
  co_await refresh_status();
  if (!status_) co_return HttpResponse{.status = 503, .body = describe_error(status_.error()) + "\n"};
  co_return HttpResponse{.content_type = content_type, .body = format_status(*status_)};
}

// A client never replaces its map by an older one, which all servers have after a restore from a backup. Nor does it
// accept another creation id, which a restored backup of format 1 gets.
Task<Result<ClusterStatus>> Dashboard::fetch_status() {
  const Result<ClusterSnapshot> snapshot = co_await admin_->collect_snapshot();
  const auto has_current_map = [&](const Result<proto::ServerStatus>& server) {
    return server && server->map_version() >= snapshot->map->version();
  };
  if (!snapshot || std::ranges::none_of(snapshot->servers, has_current_map)) {
    std::unique_ptr<AdminClient> admin = create_admin_();
    if (Result<ClusterStatus> status = co_await admin->get_status(); status && status->has_leaders) {
      admin_ = std::move(admin);
      co_return status;
    }
  }
  if (!snapshot) co_return Failure(snapshot.error());
  co_return summarize_cluster(*snapshot);
}

Task<> Dashboard::refresh_status() {
  const ScopeGuard lock = co_await refresh_mutex_.acquire();
  if (runtime_.get_time() < expiry_time_) co_return;
  status_ = co_await fetch_status();
  expiry_time_ = runtime_.get_time() + kStatusLifetime;
  if (status_) add_rates(status_->rebalance);
}

void Dashboard::add_rates(RebalanceStatus& status) {
  const Instant now = runtime_.get_time();
  std::erase_if(samples_, [&](const ProgressSample& sample) {
    return now - sample.time > kRateWindow || sample.status.epoch != status.epoch ||
           sample.status.state != status.state;
  });
  if (!samples_.empty()) estimate_rates(status, samples_.front().status, now - samples_.front().time);
  samples_.push_back({now, status});
}

}  // namespace hlfs
