// Shards return to random earlier states under renames, links, handoffs, widenings and moves.
#include <gmock/gmock.h>

#include <cstdlib>

#include "admin/cluster_restore.h"
#include "fsck/rebuild.h"
#include "fsck/rebuild_plans.h"
#include "history/workload/operations.h"
#include "simulation/cluster/data_loss.h"
#include "simulation/cluster/three_voters.h"
#include "support/assertions.h"
#include "support/expected_events.h"
#include "support/seed_range.h"

namespace hlfs::history {
namespace {

constexpr size_t kOldFileCount = 40;

// Random operations of several tasks. It never removes or changes an old file, and every content is unique.
class LossWorkload {
 public:
  explicit LossWorkload(SimulatedCluster& cluster) : cluster_(cluster) {}

  void create_old_files() {
    SimulatedClient& client = cluster_.add_client();
    while (directory_ids_.size() < 5) cluster_.run_task(create_directory(client));
    while (old_contents_.size() < kOldFileCount) cluster_.run_task(create_file(client, /*is_old=*/true));
  }

  void start_tasks() {
    for (int index = 0; index < 3; ++index) {
      SimulatedClient& client = *clients_.emplace_back(&cluster_.add_client({.operation_timeout = 1s}));
      client.get_tasks().spawn(run_operations(client));
    }
  }
  void stop_tasks() {
    for (SimulatedClient* client : std::exchange(clients_, {})) client->crash();
  }

  const std::map<FileId, std::string>& get_old_contents() const { return old_contents_; }
  // Every name that a file has had, or that an operation has tried to give it.
  const std::map<FileId, std::set<ReportedName>>& get_used_names() const { return used_names_; }

 private:
  struct KnownName {
    EntryName name;
    FileId file_id;
    bool is_directory = false;
    bool is_old = false;
  };

  int64_t generate_index(size_t count) { return simulator_.generate_integer(0, static_cast<int64_t>(count) - 1); }
  // Prefers the first directories, so that they widen.
  EntryName generate_name() {
    return {directory_ids_[generate_index(generate_index(directory_ids_.size()) + 1)],
            std::to_string(++serial_number_)};
  }

  void add_name(const KnownName& known) {
    names_.push_back(known);
    used_names_[known.file_id].insert({known.name.directory_id, known.name.name});
  }
  // No other task uses the name until it is added again.
  KnownName take_name() {
    std::swap(names_[generate_index(names_.size())], names_.back());
    KnownName known = std::move(names_.back());
    names_.pop_back();
    return known;
  }

  Task<> create_directory(SimulatedClient& client) {
    const EntryName name = generate_name();
    const auto attributes = co_await client.get_client().create(name, {.type = proto::FILE_TYPE_DIRECTORY});
    if (attributes) add_name({name, directory_ids_.emplace_back(attributes->file_id()), /*is_directory=*/true});
  }

  Task<> create_file(SimulatedClient& client, bool is_old, std::optional<EntryName> name = {}) {
    if (!name) name = generate_name();
    const std::string content = fmt::format("{:<{}}", ++serial_number_, simulator_.generate_integer(8, 200));
    const auto attributes = co_await client.get_client().create(*name, {}, Buffer(content));
    if (!attributes) co_return;
    add_name({*name, FileId{attributes->file_id()}, /*is_directory=*/false, is_old});
    if (is_old) old_contents_.emplace(attributes->file_id(), content);
  }

  Task<> change_file(SimulatedClient& client, KnownName known) {
    RecordingClient& recorder = client.get_recording_client();
    const int64_t choice = generate_index(10);
    if (choice == 0 && !known.is_old) {
      const Operation removal = known.is_directory ? make_remove_directory(known.name) : make_unlink(known.name);
      if (co_await recorder.execute(removal)) co_return;
    } else if (choice == 1 && !known.is_old && !known.is_directory) {
      std::ignore = co_await recorder.execute(make_append(known.file_id, 100, ++serial_number_));
    } else {
      KnownName target = known;
      target.name = generate_name();
      if (choice == 2 && !names_.empty()) {
        const KnownName replaced = take_name();
        replaced.is_old ? add_name(replaced) : void(target.name = replaced.name);
      }
      used_names_[known.file_id].insert({target.name.directory_id, target.name.name});
      const bool is_link = choice >= 8 && !known.is_directory;
      const Operation operation = is_link ? make_link(known.name, target.name) : make_rename(known.name, target.name);
      if (co_await recorder.execute(operation)) {
        add_name(target);
        // After a loss, the former name of an old file can refer to it again, and must then not be removed.
        if (choice == 3 && !known.is_old) co_await create_file(client, /*is_old=*/false, known.name);
        if (!is_link) co_return;
      }
    }
    add_name(known);
  }

  Task<> run_operations(SimulatedClient& client) {
    while (true) {
      co_await sleep_for(client.get_process(), simulator_.generate_duration(0ms, 100ms));
      const int64_t choice = generate_index(20);
      if (choice == 0) {
        co_await create_directory(client);
      } else if (choice < 5 || names_.empty()) {
        co_await create_file(client, /*is_old=*/false);
      } else {
        co_await change_file(client, take_name());
      }
    }
  }

  SimulatedCluster& cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  std::vector<SimulatedClient*> clients_;
  std::vector<FileId> directory_ids_{kRootId};
  std::vector<KnownName> names_;
  std::map<FileId, std::set<ReportedName>> used_names_;
  std::map<FileId, std::string> old_contents_;
  uint64_t serial_number_ = 0;
};

SimulatedClusterOptions make_options(uint64_t seed) {
  SimulatedClusterOptions options{.seed = seed,
                                  .server_count = 4 + seed / 4 % 2,
                                  .shards_per_server = static_cast<uint32_t>(1 + seed % 3),
                                  .creates_wide_directories = seed % 5 == 0};
  options.server.shard.retention_interval = 3s;
  options.server.shard.widening_entry_count = 12;
  options.server.replication.flush_interval = 10s;
  options.server.replication.flush_threshold_bytes = 64 << 10;
  return options;
}

ShardCall make_read_call(Router& router, FileId file_id) {
  ShardCall call = fsck::make_fsck_call(router);
  call.request.mutable_read()->set_file_id(file_id);
  call.request.mutable_read()->set_length(1 << 16);
  return call;
}

// Returns the content of each inode with a name, whether or not a path leads to it.
Task<std::set<std::string>> read_stored_contents(Router& router, const LossWorkload& workload) {
  std::set<std::string> contents;
  const ClusterMapHandle map = router.get_maps().get_map();
  for (const auto& [file_id, names] : workload.get_used_names()) {
    for (const proto::ShardRecord& shard : map->shards()) {
      if (shard.needs_bootstrap()) continue;
      ShardCall call = make_read_call(router, file_id);
      const ShardResult reply = co_await router.call_shard(ShardId{shard.id()}, call);
      if (reply && reply->attributes().link_count() > 0) contents.emplace(call.reply_payload.get_view());
    }
  }
  co_return contents;
}

Task<Status> read_reachable_contents(Client& client, FileId directory_id, std::set<std::string>& contents) {
  HLFS_CO_TRY_ASSIGN(const std::vector<DirectoryEntry> entries, co_await client.list_directory(directory_id));
  for (const DirectoryEntry& entry : entries) {
    HLFS_CO_TRY_ASSIGN(const Attributes attributes, co_await client.lookup({directory_id, entry.name}));
    if (is_directory(attributes)) {
      HLFS_CO_TRY(co_await read_reachable_contents(client, entry.file_id, contents));
      continue;
    }
    ShardCall call = make_read_call(client.get_router(), entry.file_id);
    HLFS_CO_TRY(co_await client.get_router().call_home(entry.file_id, call));
    contents.emplace(call.reply_payload.get_view());
  }
  co_return Status{};
}

// With `loses_logs`, three or more servers lose their logs. Otherwise one server lags, and two lose their disks.
void lose_writes(SimulatedCluster& cluster, LossWorkload& workload, bool loses_logs, Instant& loss_time) {
  Simulator& simulator = cluster.get_simulator();
  AdminClient& admin = cluster.get_admin();
  const auto server_count = static_cast<int64_t>(cluster.get_server_count());
  // The map publishes a new layout table before the loss, and the shards follow it during the lost time.
  proto::ChangeClusterRequest change;
  change.set_is_paused(true);
  if (simulator.generate_boolean(0.7)) {
    change.mutable_server_change()->set_server_id(simulator.generate_integer(0, server_count - 1));
    change.mutable_server_change()->set_weight(3);
  }
  ASSERT_OK(cluster.run_task(admin.change_cluster(change)));
  simulator.run_for(40s);

  const ClusterMapHandle map = cluster.fetch_map().value();
  const auto& members = map->shards(static_cast<int>(simulator.generate_integer(0, map->shards_size() - 1))).members();
  std::vector<ServerId> lost_ids(members.begin(), members.end());
  for (uint32_t id = 0; loses_logs && id < server_count; ++id) {
    if (!contains_id(lost_ids, id) && simulator.generate_boolean(0.5)) lost_ids.emplace_back(id);
  }
  workload.start_tasks();
  simulator.run_for(simulator.generate_duration(0s, 2s));
  if (!loses_logs) {
    const ServerId lagging_id = lost_ids[simulator.generate_integer(0, 2)];
    std::erase(lost_ids, lagging_id);
    cluster.get_server(lagging_id).crash();
  }
  change.Clear();
  change.set_is_paused(false);
  ASSERT_OK(cluster.run_task(admin.change_cluster(change)));
  simulator.run_for(simulator.generate_duration(1s, 12s));
  workload.stop_tasks();

  loss_time = simulator.get_time();
  for (const ServerId id : lost_ids) {
    cluster.get_server(id).crash();
    SimulatedDrive& drive = cluster.get_server(id).get_drive();
    if (!loses_logs) drive.wipe();
    for (const std::string& path : drive.list_paths("log/")) drive.corrupt_file(path, 20);
  }
  cluster.heal_faults();
  simulator.run_for(5s);
  ASSERT_OK(cluster.run_task(admin.recover_without(lost_ids))) << cluster.describe_state();
  ASSERT_OK(cluster.run_task(admin.change_cluster(change)));
}

// Finds the files that are moving for at least the second time. Such a move may have replaced a retained copy.
struct RepeatedMoves {
  Task<> record_step(ProtocolStep step) {
    if (step.name == "move.selected" && moved_ids.contains(step.file_id)) end_times[step.file_id] = Instant::max();
    if (step.name == "move.committed") moved_ids.insert(step.file_id);
    // The destination has proposed the move's resolution as a deferred log entry.
    if (const auto found = end_times.find(step.file_id); step.name == "repair.started" && found != end_times.end())
      found->second = std::min(found->second, simulator.get_time() + ReplicationOptions().deferral_delay + 10ms);
    co_return;
  }
  bool is_moving(FileId file_id, Instant time) const {
    const auto found = end_times.find(file_id);
    return found != end_times.end() && time < found->second;
  }

  Simulator& simulator;
  std::set<FileId> moved_ids;
  std::map<FileId, Instant> end_times;
};

class RandomLossTest : public testing::TestWithParam<int> {};

TEST_P(RandomLossTest, RebuildLeavesNoViolationAndDiscardsNoContent) {
  const uint64_t seed = GetParam();
  SimulatedCluster cluster(make_options(seed));
  if (seed % 2 != 0) use_three_voters(cluster);  // Five voters lose no write with two disks.
  LossWorkload workload(cluster);
  workload.create_old_files();
  const bool loses_logs = seed % 2 == 0;
  RepeatedMoves moves{cluster.get_simulator()};
  cluster.set_step_hook([&moves](ProtocolStep step) { return moves.record_step(step); });  // Until the loss.
  Instant loss_time;
  ASSERT_NO_FATAL_FAILURE(lose_writes(cluster, workload, loses_logs, loss_time));
  if (seed / 2 % 2 == 0) {
    ASSERT_OK(serve_without_rebuild(cluster));
    workload.start_tasks();
    cluster.get_simulator().run_for(10s);
    workload.stop_tasks();
  }
  cluster.get_simulator().run_for(5s);  // The operations of the stopped clients end.
  const auto stored_contents = cluster.run_task(read_stored_contents(cluster.get_admin().get_router(), workload));

  ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
  ASSERT_OK(cluster.check_convergence());
  EXPECT_EQ(cluster.run_task(cluster.rebuild_rows()).value(), 0);
  std::set<std::string> contents;
  ASSERT_OK(cluster.run_task(read_reachable_contents(cluster.add_client().get_client(), kRootId, contents)));
  for (const std::string& content : stored_contents) EXPECT_TRUE(contents.contains(content)) << content.substr(0, 8);
  for (const auto& [file_id, content] : workload.get_old_contents()) {
    const bool may_be_only_on_lost_disks = !loses_logs && moves.is_moving(file_id, loss_time);
    EXPECT_TRUE(contents.contains(content) || may_be_only_on_lost_disks) << "old file " << content.substr(0, 8);
  }
}

int get_seed_count() {
  const char* text = std::getenv("HLFS_LOSS_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 40;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLossTest, testing::Range(0, get_seed_count()));

// Saves the servers' drives one after the other under load and moves, and restores them. Returns the old files that
// were in the first image.
std::set<FileId> restore_staggered_images(SimulatedCluster& cluster, LossWorkload& workload,
                                          bool changes_layout_often) {
  Simulator& simulator = cluster.get_simulator();
  Router& router = cluster.get_admin().get_router();
  const size_t server_count = cluster.get_server_count();
  const ServerId first_server(simulator.generate_integer(0, static_cast<int64_t>(server_count) - 1));
  simulator.run_for(2s);
  std::set<FileId> saved_ids;
  for (const auto& [file_id, content] : workload.get_old_contents()) {
    ShardCall call = make_read_call(router, file_id);
    const uint32_t home = cluster.run_task(router.call_home(file_id, call))->shard();
    if (contains_id(cluster.fetch_map().value()->shards(static_cast<int>(home)).members(), first_server))
      saved_ids.insert(file_id);
  }
  std::map<size_t, std::shared_ptr<const DriveImage>> images;
  images[first_server] = cluster.get_server(first_server).get_drive().save_image();
  workload.start_tasks();
  proto::ChangeClusterRequest change;
  change.mutable_server_change()->set_server_id(simulator.generate_integer(0, static_cast<int64_t>(server_count) - 1));
  change.mutable_server_change()->set_weight(3);
  for (size_t offset = 1; offset < server_count; ++offset) {
    if (changes_layout_often) {
      change.mutable_server_change()->set_server_id(
          simulator.generate_integer(0, static_cast<int64_t>(server_count) - 1));
      change.mutable_server_change()->set_weight(1 + offset);
    }
    if (changes_layout_often || offset == 1 + cluster.get_options().seed % 4)
      EXPECT_OK(cluster.run_task(cluster.get_admin().change_cluster(change)));
    if (changes_layout_often) simulator.run_for(simulator.generate_duration(0s, 6s));
    simulator.run_for(simulator.generate_duration(0s, offset + 1 < server_count ? 1s : 20s));
    const size_t index = (first_server + offset) % server_count;
    images[index] = cluster.get_server(index).get_drive().save_image();
  }
  simulator.run_for(1s);
  workload.stop_tasks();
  for (const auto& [index, image] : images) cluster.get_server(index).crash();
  for (const auto& [index, image] : images) cluster.get_server(index).get_drive().restore_image(*image);
  cluster.heal_faults();
  return saved_ids;
}

void check_staggered_restore(uint64_t seed, bool changes_layout_often) {
  SimulatedClusterOptions options = make_options(seed);
  options.server_count = 4 + seed % 4;
  options.server.shard.retention_interval = 500ms;
  options.server.replication.flush_interval = 1s;
  SimulatedCluster cluster(options);
  Simulator& simulator = cluster.get_simulator();
  LossWorkload workload(cluster);
  workload.create_old_files();
  const std::set<FileId> saved_ids = restore_staggered_images(cluster, workload, changes_layout_often);

  std::string report;
  const auto restore_and_rebuild = [&](bool accepts_missing_files) -> Task<Status> {
    SimulatedProcess& process = simulator.add_process(fmt::format("restore{}", simulator.get_event_count()));
    AdminClient admin(process, process.get_network(), {cluster.get_server(0).get_process().get_address()});
    HLFS_CO_TRY(co_await restore_cluster(process, admin, {.accepts_data_loss = accepts_missing_files}));
    HLFS_CO_TRY(co_await rebuild_derived_rows(admin, {.accepts_missing_files = accepts_missing_files},
                                              [&report](const std::string& line) { report += line + "\n"; }));
    co_return Status{};
  };
  if (seed % 3 == 0) {
    std::optional<Status> result;
    TaskScope command;
    command.spawn(store_result(restore_and_rebuild(false), result));
    ASSERT_TRUE(simulator.run_until([&] { return result || !report.empty(); }, 5min));
    simulator.run_for(simulator.generate_duration(0s, 5ms));
    command.cancel_all();
    for (size_t index = 0; index < cluster.get_server_count(); ++index) {
      if (simulator.generate_boolean(0.5)) cluster.get_server(index).crash(CrashMode::kPowerLoss);
    }
    cluster.heal_faults();
  }
  report.clear();
  if (const Status status = cluster.run_task(restore_and_rebuild(false)); !status) {
    ASSERT_TRUE(has_error(status, ErrorCode::kNotFound)) << describe_error(status.error());
    simulator.run_for(10s);  // The older copies must outlast this.
    report.clear();
    ASSERT_OK(cluster.run_task(restore_and_rebuild(true)));
  } else {
    ASSERT_THAT(report, testing::Not(testing::HasSubstr("missing")));
  }
  ASSERT_OK(cluster.check_convergence());
  std::set<std::string> contents;
  ASSERT_OK(cluster.run_task(read_reachable_contents(cluster.add_client().get_client(), kRootId, contents)));
  for (const auto& [file_id, content] : workload.get_old_contents()) {
    if (contents.contains(content)) continue;
    EXPECT_FALSE(saved_ids.contains(file_id)) << fmt::format("{:#x}\n{}", file_id, report);
    EXPECT_THAT(report, testing::HasSubstr(fmt::format("missing file={:#x}", file_id)));
  }
}

TEST(RebuildTest, RestoreImportsMovedFilesFromOlderCopies) {
  const ExpectedEvents events{"restore.file_imported"};
  for (int seed = 0; seed < get_seed_count() / 4; ++seed) {
    SCOPED_TRACE(seed);
    check_staggered_restore(seed, /*changes_layout_often=*/false);
  }
}

TEST(RebuildTest, RestoreSpansSeveralLayoutChanges) {
  for (const uint64_t seed : list_seeds(4)) {
    SCOPED_TRACE(seed);
    check_staggered_restore(seed, /*changes_layout_often=*/true);
  }
}

// Plans for random files without end, and commits every edit.
Task<> expect_refused_commits(SimulatedCluster& cluster, const LossWorkload& workload, uint64_t& refusal_count) {
  Router& router = cluster.get_admin().get_router();
  while (true) {
    const auto& used_names = workload.get_used_names();
    const auto item =
        std::next(used_names.begin(), cluster.get_simulator().generate_integer(0, std::ssize(used_names) - 1));
    const std::vector names(item->second.begin(), item->second.end());
    fsck::FileRebuild file{item->first};
    for (const proto::ShardRecord& shard : router.get_maps().get_map()->shards()) {
      if (!shard.needs_bootstrap()) file.suspect.range_shards.insert(shard.id());
    }
    file.suspect.copy_shards = file.suspect.range_shards;
    fsck::LostFound lost_found(router);
    std::vector<proto::NamedEntry> erased_entries;
    fsck::ViewTransaction transaction(router);
    const int64_t choice = cluster.get_simulator().generate_integer(0, 2);
    Task<Status> plan = choice == 0   ? plan_home(transaction, file, nullptr)
                        : choice == 1 ? plan_ranges(transaction, file, erased_entries)
                                      : plan_entries(transaction, file, names, &lost_found);
    if (!co_await plan || !transaction.has_changes()) continue;
    EXPECT_FALSE(co_await transaction.commit_changes()) << testing::PrintToString(transaction.get_descriptions());
    ++refusal_count;
  }
}

constexpr uint64_t kSeedsPerTest = 3;

using LosslessRebuildTest = testing::TestWithParam<uint64_t>;

TEST_P(LosslessRebuildTest, ChangesNothingWithoutALoss) {
  uint64_t refusal_count = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    SimulatedCluster cluster(make_options(seed));
    LossWorkload workload(cluster);
    workload.create_old_files();
    workload.start_tasks();
    TaskScope tasks;
    for (int index = 0; index < 8; ++index) tasks.spawn(expect_refused_commits(cluster, workload, refusal_count));
    ASSERT_OK(cluster.run_task(cluster.add_servers(1)));
    for (size_t index = 0; index < 2; ++index) {
      cluster.get_simulator().run_for(2s);
      cluster.get_server(index).crash(CrashMode::kPowerLoss);
      cluster.get_simulator().run_for(300ms);
      cluster.heal_faults();
    }
    tasks.cancel_all();
    EXPECT_EQ(cluster.run_task(cluster.rebuild_rows()).value(), 0);
    workload.stop_tasks();
    cluster.get_simulator().run_for(5s);
    EXPECT_OK(cluster.check_convergence());
  }
  EXPECT_GT(refusal_count, 5);
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, LosslessRebuildTest, testing::Range<uint64_t>(1, 13, kSeedsPerTest));

TEST(RebuildTest, OnlyShardsThatHaveLostTheirLogsWaitForIt) {
  SimulatedCluster cluster;
  SimulatedClient& writer = cluster.add_client();
  std::vector<FileId> file_ids;
  file_ids.reserve(kOldFileCount);
  for (size_t index = 0; index < kOldFileCount; ++index)
    file_ids.push_back(get_file_id(cluster.execute(writer, make_create({kRootId, std::to_string(index)})).value()));
  cluster.get_simulator().run_for(1s);
  for (const size_t index : {0, 1}) {
    cluster.get_server(index).crash();
    cluster.get_server(index).get_drive().wipe();
  }
  cluster.heal_faults();
  ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without({ServerId{0}, ServerId{1}})));
  EXPECT_THAT(cluster.run_task(cluster.get_admin().get_status())->problems,
              testing::Contains(testing::Field(&Problem::code, "SHARD_AWAITS_REBUILD")));
  const ClusterMapHandle map = cluster.fetch_map().value();
  SimulatedClient& client = cluster.add_client({.operation_timeout = 3s});
  std::set<bool> outcomes;
  for (const FileId file_id : file_ids) {
    const auto& members = map->shards(get_birth_shard(file_id)).members();
    const bool is_unaffected = !contains_id(members, 0) || !contains_id(members, 1);
    EXPECT_EQ(cluster.execute(client, make_set_mode(file_id, 0600)).has_value(), is_unaffected);
    outcomes.insert(is_unaffected);
  }
  EXPECT_EQ(outcomes.size(), 2);
  ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
  EXPECT_OK(cluster.check_final_state());
}

}  // namespace
}  // namespace hlfs::history
