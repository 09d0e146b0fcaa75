#include "simulation/background_load.h"

namespace hlfs {
namespace {

constexpr Duration kMaximumBurstGap = 600ms;
constexpr Duration kMinimumFocusGap = 100ms;
// The cost of the history check doubles with each unknown outcome, so the load ends at this count.
constexpr size_t kMaximumUnknownOutcomeCount = 6;

}  // namespace

BackgroundLoad::BackgroundLoad(SimulatedCluster& cluster, FileId base_directory_id, size_t workers_per_client)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      workers_per_client_(workers_per_client),
      workload_(simulator_, base_directory_id, cluster.get_options().workload) {
  tasks_.spawn(run_bursts());
}

BackgroundLoad::~BackgroundLoad() {
  for (SimulatedClient* client : clients_) client->get_tasks().cancel_all();
}

void BackgroundLoad::populate_tree(SimulatedClient& client, size_t action_count) {
  using enum history::Action;
  static constexpr std::array kActions = {kCreateDirectory, kCreate, kCreate, kLink, kCreate,
                                          kSetXattr,        kCreate, kWrite,  kLink, kCreate};
  for (size_t index = 0; index < action_count; ++index) {
    cluster_.run_task(workload_.execute_action(client.get_recording_client(), kActions[index % kActions.size()]));
  }
}

void BackgroundLoad::start_client() {
  SimulatedClient& client = *clients_.emplace_back(&cluster_.start_client());
  client.get_tasks().spawn(run_client(client));
}

void BackgroundLoad::focus_on_file(FileId file_id) {
  if (simulator_.get_time() < last_focus_time_ + kMinimumFocusGap) return;
  last_focus_time_ = simulator_.get_time();
  workload_.focus_on_file(file_id);
  burst_started_.notify_all();
}

Status BackgroundLoad::stop() {
  request_stop();
  const auto have_clients_stopped = [this] {
    return std::ranges::all_of(clients_, [](SimulatedClient* client) { return client->get_tasks().empty(); });
  };
  const bool has_stopped = simulator_.run_until(have_clients_stopped, 2min);
  tasks_.cancel_all();
  if (has_stopped) return {};
  std::string pending;
  for (const history::Operation& operation : cluster_.get_history()) {
    if (!operation.has_outcome()) pending += "\n  " + history::format_operation(operation);
  }
  return make_error(ErrorCode::kTimeout, "operations did not finish within 2 minutes; without an outcome:{}", pending);
}

size_t BackgroundLoad::count_unknown_outcomes() const {
  return std::ranges::count_if(cluster_.get_history(), [](const history::Operation& operation) {
    return operation.has_outcome() && history::get_effect(operation) == history::Effect::kMayWrite;
  });
}

Task<> BackgroundLoad::run_bursts() {
  while (true) {
    co_await sleep_for(simulator_, simulator_.generate_duration(0s, kMaximumBurstGap));
    is_stopping_ = is_stopping_ || count_unknown_outcomes() >= kMaximumUnknownOutcomeCount;
    burst_started_.notify_all();
  }
}

Task<> BackgroundLoad::run_client(SimulatedClient& client) {
  while (!co_await client.get_client().connect()) co_await sleep_for(client.get_process(), 100ms);
  for (size_t index = 0; index < workers_per_client_; ++index) client.get_tasks().spawn(run_worker(client));
}

Task<> BackgroundLoad::run_worker(SimulatedClient& client) {
  while (!is_stopping_) {
    co_await burst_started_.wait();
    for (int64_t count = simulator_.generate_integer(1, 4); count > 0 && !is_stopping_; --count) {
      co_await sleep_for(client.get_process(), simulator_.generate_duration(0s, 1ms));
      co_await workload_.execute_random_action(client.get_recording_client());
    }
  }
}

}  // namespace hlfs
