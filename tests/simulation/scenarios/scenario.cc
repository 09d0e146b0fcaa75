#include "simulation/scenarios/scenario.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "layout/name_hash.h"

namespace hlfs::history {
namespace {

SimulatedClusterOptions apply_timing(SimulatedClusterOptions options, const Timing& timing) {
  spdlog::set_level(spdlog::level::err);
  options.seed = timing.seed;
  if (timing.has_lazy_grants) options.server.shard.grant_all_shard_count = 0;
  return options;
}

Task<> deliver_outcome(Task<Result<Outcome>> task, Future<Result<Outcome>> outcome) {
  outcome.set_value(co_await task);
}

Task<> restart_server_later(Runtime& runtime, SimulatedServer& server) {
  co_await sleep_for(runtime, 2s);
  server.start();
}

}  // namespace

void PrintTo(const Timing& timing, std::ostream* output) {
  *output << (timing.step.empty() ? fmt::format("random.{}", timing.seed) : timing.step);
  if (timing.has_lazy_grants) *output << ".lazy";
}

std::string get_timing_name(const testing::TestParamInfo<Timing>& info) {
  std::string name = testing::PrintToString(info.param);
  std::ranges::replace(name, '.', '_');
  return name;
}

uint64_t get_event_count(const std::string& name) { return get_event_counts().at(name); }

Scenario::Scenario(SimulatedClusterOptions options)
    : cluster_(apply_timing(std::move(options), GetParam())),
      simulator_(cluster_.get_simulator()),
      client_(cluster_.add_client()),
      other_client_(cluster_.add_client()),
      directory_id_(create_directory({kRootId, "scenario"})),
      old_table_(cluster_.fetch_map().value()->tables(0)) {
  ServerWeights weights;
  for (uint32_t server = 0; server <= kNewShard; ++server) weights[ServerId{server}] = 1;
  new_table_ = create_next_table(old_table_, weights);
  cluster_.set_step_hook([this](ProtocolStep step) { return handle_step(step); });
  if (is_forced()) return;
  load_.emplace(cluster_, create_directory({kRootId, "load"}), 2);
  load_->populate_tree(client_, 30);
  load_->start_client();
  load_->start_client();
}

void Scenario::TearDown() {
  on_step_ = {};
  cluster_.run_task(tasks_.wait_until_empty());
  cluster_.heal_faults();
  if (load_) EXPECT_OK(load_->stop());
  if (join_status_) EXPECT_OK(*join_status_);
  EXPECT_OK(has_complete_history_ ? cluster_.check_final_state() : cluster_.check_convergence());
}

ShardId Scenario::get_old_shard(const EntryName& name) const {
  return find_owner(old_table_, get_bucket(hash_name(name.directory_id, name.name)));
}

ShardId Scenario::get_new_shard(const EntryName& name) const {
  return find_owner(new_table_, get_bucket(hash_name(name.directory_id, name.name)));
}

EntryName Scenario::find_name(FileId directory_id, const std::string& prefix,
                              const std::function<bool(const EntryName&)>& predicate) {
  for (int index = 0;; ++index) {
    EntryName name{directory_id, prefix + std::to_string(index)};
    if (predicate(name)) return name;
  }
}

EntryName Scenario::find_name_on(ShardId shard, const std::string& prefix, std::optional<FileId> directory_id) const {
  return find_name(directory_id.value_or(directory_id_), prefix,
                   [&](const EntryName& name) { return get_new_shard(name) == shard; });
}

Outcome Scenario::expect_success(const Operation& operation) {
  const Result<Outcome> result = execute(operation);
  EXPECT_OK(result) << format_operation(operation);
  return result.value_or(Outcome());
}

FileId Scenario::create_file(const EntryName& name, uint64_t length) {
  return get_file_id(expect_success(make_create(name, length, cluster_.get_history().size())));
}

FileId Scenario::create_directory(const EntryName& name) {
  return get_file_id(expect_success(make_create_directory(name)));
}

Scenario::PendingOutcome Scenario::start_operation(SimulatedClient& client, Operation operation) {
  PendingOutcome outcome;
  client.get_tasks().spawn(deliver_outcome(client.get_recording_client().execute(std::move(operation)), outcome));
  return outcome;
}

void Scenario::expect_name(const EntryName& name, FileId file_id, uint64_t link_count) {
  const Outcome outcome = expect_success(make_lookup(name));
  EXPECT_EQ(get_file_id(outcome), file_id) << name.name;
  EXPECT_EQ(outcome.file().link_count(), link_count) << name.name;
}

FileLocation Scenario::locate_file(const EntryName& name) {
  const Result<FileLocation> location = cluster_.run_task(client_.get_client().locate_file(name));
  EXPECT_OK(location) << name.name;
  return location.value_or(FileLocation());
}

void Scenario::run_tasks(std::vector<Task<Status>> tasks) {
  for (const Status& status : cluster_.run_task(wait_for_all(std::move(tasks)))) EXPECT_OK(status);
}

Task<> Scenario::handle_step(ProtocolStep step) {
  if (on_step_) on_step_(step);
  if (!is_forced()) co_return co_await sleep_for(simulator_, simulator_.generate_duration(0s, 10ms));
  if (step.name != GetParam().step || !ids_to_hold_) co_return;
  if (!ids_to_hold_->empty() && std::ranges::count(*ids_to_hold_, step.file_id) == 0) co_return;
  ids_to_hold_.reset();
  held_server_index_ = step.server_index;
  co_await sleep_for(simulator_, kHoldDuration);
}

void Scenario::hold_step(std::vector<FileId> ids) { ids_to_hold_ = std::move(ids); }

void Scenario::wait_for_step(Duration maximum_random_delay) {
  if (is_forced()) {
    EXPECT_TRUE(simulator_.run_until([this] { return !ids_to_hold_; }, 1min)) << "no server reached the step";
  } else {
    held_server_index_ = simulator_.generate_random() % cluster_.get_server_count();
    simulator_.run_for(simulator_.generate_duration(0s, maximum_random_delay));
  }
}

void Scenario::start_rebalance(size_t server_count) {
  tasks_.spawn(store_result(cluster_.add_servers(server_count), join_status_));
  const auto has_new_table = [this] {
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      Server* server = cluster_.get_server(index).find_server();
      if (server != nullptr && server->get_maps().get_newest_epoch() > 1) return true;
    }
    return false;
  };
  EXPECT_TRUE(simulator_.run_until(has_new_table, 1min));
}

void Scenario::reach_step(FileId file_id) {
  hold_step({GetParam().step.starts_with("handoff.") ? directory_id_ : file_id});
  start_rebalance();
  wait_for_step(150ms);
}

void Scenario::finish_rebalance() {
  cluster_.run_task(tasks_.wait_until_empty());
  EXPECT_OK(cluster_.run_task(cluster_.get_admin().wait_for_rebalance(30min)));
}

bool Scenario::is_step_one_of(const std::vector<std::string>& steps) const {
  return std::ranges::count(steps, GetParam().step) > 0;
}

void Scenario::interrupt_server(SimulatedServer& server) {
  server.crash(CrashMode::kPowerLoss);
  tasks_.spawn(restart_server_later(simulator_, server));
}

}  // namespace hlfs::history
