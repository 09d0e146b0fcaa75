// The serial round trips of system calls, on a network with a fixed delay. The tests play the kernel's part.
#include <fcntl.h>
#include <sys/syscall.h>

#include <cmath>

#include "common/event_counter.h"
#include "fuse/caller/path_arguments.h"
#include "fuse/session/file_system.h"
#include "simulation/fuse/fake_kernel_cache.h"
#include "simulation/fuse/fake_process_inspector.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr Duration kRoundTrip = 4ms;

using RequestCounts = std::map<std::string, int64_t>;

class RoundTripTest : public testing::Test {
 protected:
  struct Operand {
    NodeId parent_id = kRootNodeId;
    std::string name;
    NodeId node_id = 0;  // 0 if the name is missing.
  };

  void SetUp() override {
    active_file_system_ = &file_system_;
    ASSERT_OK(cluster_.run_task(other_.set_attributes(kRootId, {.mode = 0777})));
    for (const char* path : {"/references", "/work", "/work/task"}) create_node(path, proto::FILE_TYPE_DIRECTORY);
    create_file("/references/genome");
    ASSERT_NE(find_holder("/references/genome"), find_holder("/work/task/input"));
    // Opens the connections.
    link("/references/genome", "/work/task/input");
    remove("/work/task/input");
  }

  SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options{.server_count = 9,
                                    .server = {.cluster_id = 1},
                                    .drive = {.log_latency = 10us},
                                    .network = {.minimum_delay = kRoundTrip / 2, .maximum_delay = kRoundTrip / 2},
                                    .creates_wide_directories = false};
    MountedFileSystem::set_client_hooks(options.client, active_file_system_);
    return options;
  }

  EntryName get_entry_name(const std::string& path) {
    EntryName name{kRootId};
    for (const std::string_view component : split_path(path)) {
      if (!name.name.empty()) name.directory_id = get_file_id(cluster_.run_task(other_.lookup(name)).value());
      name.name = component;
    }
    return name;
  }
  uint32_t find_holder(const std::string& path) {
    const EntryName name = get_entry_name(path);
    return other_.get_router().make_name_reference(name.directory_id, name.name).holder_hint();
  }

  void begin_call(SystemCall call, std::vector<std::string> paths) {
    cluster_.get_simulator().run_for(50ms);
    processes_.call = call;
    processes_.paths = std::move(paths);
    start_time_ = cluster_.get_simulator().get_time();
  }
  int64_t count_round_trips() {
    return std::lround(to_seconds(cluster_.get_simulator().get_time() - start_time_) / to_seconds(kRoundTrip));
  }
  void check_permission(NodeId node_id) {
    EXPECT_OK(get_attributes(node_id));
    cluster_.get_simulator().run_for(request_interval_);
  }
  Result<Attributes> get_attributes(NodeId node_id) {
    return cluster_.run_task(file_system_.get_attribute_operations().get_attributes(caller_, node_id));
  }
  Operand resolve_parent(const std::string& path) {
    Operand operand;
    for (const std::string_view component : split_path(path)) {
      if (!operand.name.empty()) operand.parent_id = resolve_name(operand).node_id;
      operand.name = component;
      check_permission(operand.parent_id);
    }
    return operand;
  }
  Operand resolve_name(Operand operand) {
    const Result<NodeEntry> entry =
        cluster_.run_task(file_system_.get_name_lookup().lookup(caller_, operand.parent_id, operand.name));
    if (!entry) EXPECT_ERROR(entry, ErrorCode::kNotFound);
    operand.node_id = entry ? entry->node_id : 0;
    return operand;
  }
  Operand resolve_path(const std::string& path) { return resolve_name(resolve_parent(path)); }

  // Each of these is one system call, and returns its round trips.
  int64_t create_node(const std::string& path, proto::FileType type) {
    begin_call({type == proto::FILE_TYPE_DIRECTORY ? SYS_mkdirat : SYS_symlinkat}, {path});
    const Operand file = resolve_path(path);
    check_permission(file.parent_id);
    EXPECT_OK(cluster_.run_task(
        changes_.create_node(caller_, file.parent_id, file.name, {.type = type, .mode = 0755, .symlink_target = "x"})));
    return count_round_trips();
  }
  int64_t create_file(const std::string& path) {
    begin_call({SYS_openat, {0, 0, O_CREAT | O_EXCL | O_WRONLY}}, {path});
    const Operand file = resolve_path(path);
    check_permission(file.parent_id);
    const Result<CreatedFile> created = cluster_.run_task(
        file_system_.get_open_operations().create_file(caller_, file.parent_id, file.name, {}, O_WRONLY));
    check_permission(created.value().entry.node_id);
    const int64_t round_trip_count = count_round_trips();
    EXPECT_OK(cluster_.run_task(file_system_.get_open_files().release_file(*created.value().handle)));
    return round_trip_count;
  }
  int64_t remove(const std::string& path, bool is_directory = false) {
    begin_call({SYS_unlinkat, {0, 0, is_directory ? AT_REMOVEDIR : 0U}}, {path});
    const Operand file = resolve_path(path);
    check_permission(file.parent_id);
    EXPECT_OK(cluster_.run_task(is_directory ? changes_.remove_directory(caller_, file.parent_id, file.name)
                                             : changes_.unlink(caller_, file.parent_id, file.name)));
    return count_round_trips();
  }
  int64_t link(const std::string& source_path, const std::string& target_path) {
    begin_call({SYS_linkat}, {source_path, target_path});
    const Operand source = resolve_path(source_path);
    const Operand target = resolve_path(target_path);
    for (const NodeId node_id : {source.node_id, target.parent_id}) check_permission(node_id);
    EXPECT_OK(cluster_.run_task(changes_.link(caller_, source.node_id, target.parent_id, target.name)));
    return count_round_trips();
  }
  int64_t rename(const std::string& source_path, const std::string& target_path) {
    begin_call({SYS_renameat2}, {source_path, target_path});
    const Operand source = resolve_parent(source_path);
    return finish_rename(source, resolve_parent(target_path));
  }
  // The part of a rename for which the kernel holds its locks.
  int64_t finish_rename(const Operand& source, const Operand& target) {
    const NodeId node_id = resolve_name(source).node_id;
    resolve_name(target);
    for (const Operand& operand : {source, target}) check_permission(operand.parent_id);
    if (source.parent_id != target.parent_id && file_system_.get_state().nodes.get_node(node_id).is_directory())
      check_permission(node_id);
    EXPECT_OK(
        cluster_.run_task(changes_.rename(caller_, source.parent_id, source.name, target.parent_id, target.name, 0)));
    return count_round_trips();
  }

  // Omits the one renewal of a lease that was used shortly before its renewal time.
  uint64_t count_idle_renewals() {
    cluster_.get_simulator().run_for(1s);
    const uint64_t initial_count = get_event_counts()["client.lease_renewed"];
    cluster_.get_simulator().run_for(2s);
    return get_event_counts()["client.lease_renewed"] - initial_count;
  }
  // Returns the requests to leaders, other than pings, by operation. The shards' requests to each other are omitted.
  RequestCounts count_requests(const std::function<void()>& call) {
    RequestCounts counts;
    const auto add_counts = [&](int sign) {
      for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
        const proto::ServerMetrics metrics = cluster_.get_server(index).find_server()->get_metrics();
        for (const auto& latency : metrics.latencies())
          counts[latency.operation()] += sign * static_cast<int64_t>(latency.count());
      }
    };
    add_counts(-1);
    call();
    add_counts(1);
    const std::set<std::string> operations{"lookup", "get_attributes", "get_entry_change", "create", "link",
                                           "rename", "remove"};
    std::erase_if(counts, [&](const auto& item) { return item.second == 0 || !operations.contains(item.first); });
    return counts;
  }
  void stat_path(const std::string& path) {
    begin_call({SYS_newfstatat}, {path});
    check_permission(resolve_path(path).node_id);
  }
  bool has_lease(const std::string& path) {
    const EntryName name = get_entry_name(path);
    return mount_.get_client().find_lease(name, mount_.get_process().get_time()).has_value();
  }

  const Caller caller_{.user_id = 1000, .thread_id = 100};
  Duration request_interval_{};  // The time that the kernel needs after each GETATTR.
  Instant start_time_;
  MountedFileSystem* active_file_system_ = nullptr;
  SimulatedCluster cluster_{make_options()};
  SimulatedClient& mount_ = cluster_.add_client();
  Client& other_ = cluster_.add_client().get_client();
  FakeKernelCache kernel_cache_;
  FakeProcessInspector processes_;
  MountedFileSystem file_system_{mount_.get_client(), kernel_cache_, processes_, {}};
  NameChanges& changes_ = file_system_.get_name_changes();
};

TEST_F(RoundTripTest, MutationsOfATaskTakeAtMostFourRoundTrips) {
  const ExpectedEvents events{"fuse.permission_check_answered", "fuse.target_looked_up_early"};
  EXPECT_EQ(create_node("/work/task/scratch", proto::FILE_TYPE_DIRECTORY), 3);
  EXPECT_EQ(link("/references/genome", "/work/task/input"), 4);
  EXPECT_EQ(create_node("/work/task/index", proto::FILE_TYPE_SYMLINK), 3);
  EXPECT_EQ(create_file("/work/task/scratch/first"), 3);
  EXPECT_EQ(rename("/work/task/scratch/first", "/work/task/second"), 3);
  EXPECT_EQ(rename("/work/task/second", "/work/task/output"), 3);
  EXPECT_EQ(link("/work/task/output", "/work/task/scratch/link"), 3);
  EXPECT_EQ(remove("/work/task/scratch/link"), 3);
  EXPECT_EQ(remove("/work/task/scratch", /*is_directory=*/true), 3);
  EXPECT_EQ(remove("/work/task/output"), 3);
  EXPECT_EQ(remove("/work/task/input"), 4);
}

TEST_F(RoundTripTest, DirectoriesThatNoProcessHoldsCauseNoRenewals) {
  cluster_.get_simulator().run_for(10s);
  create_node("/work/task/scratch", proto::FILE_TYPE_DIRECTORY);
  create_file("/work/task/scratch/output");
  rename("/work/task/scratch", "/work/task/result");
  EXPECT_EQ(count_idle_renewals(), 0);
}

TEST_F(RoundTripTest, PathDescriptorKeepsItsDirectoriesLeased) {
  cluster_.get_simulator().run_for(10s);
  for (const auto& [path, directory] : {std::pair("/work/task", "/work/task"), {"/references/genome", "/references"}}) {
    begin_call({SYS_openat, {0, 0, O_PATH}}, {path});
    const NodeId node_id = resolve_path(path).node_id;
    processes_.references = {{node_id}};
    cluster_.get_simulator().run_for(1min);
    EXPECT_TRUE(has_lease(directory)) << path;
    processes_.references.clear();
    cluster_.get_simulator().run_for(10s);
    EXPECT_EQ(count_idle_renewals(), 0) << path;
    // No scan has found this one yet.
    resolve_path(path);
    cluster_.get_simulator().run_for(1900ms);  // Longer than a lease, and shorter than three scans.
    EXPECT_TRUE(has_lease(directory)) << path;
    cluster_.get_simulator().run_for(10s);
  }
}

TEST_F(RoundTripTest, OpenFileKeepsTheDirectoriesOfItsLinkLeased) {
  link("/references/genome", "/work/task/input");
  cluster_.get_simulator().run_for(10s);
  begin_call({SYS_openat, {0, 0, O_RDONLY}}, {"/work/task/input"});
  const NodeId node_id = resolve_path("/work/task/input").node_id;
  ASSERT_OK_AND_ASSIGN(FileHandle * handle,
                       cluster_.run_task(file_system_.get_open_operations().open_file(caller_, node_id, O_RDONLY)));
  begin_call({SYS_newfstatat}, {"/references/genome"});
  resolve_path("/references/genome");
  cluster_.get_simulator().run_for(1min);
  for (const char* path : {"/work", "/work/task"}) EXPECT_TRUE(has_lease(path)) << path;
  ASSERT_OK(cluster_.run_task(file_system_.get_open_files().release_file(*handle)));
  cluster_.get_simulator().run_for(2s);
  EXPECT_EQ(count_idle_renewals(), 0);
}

TEST_F(RoundTripTest, RenamedAndReopenedFileKeepsItsDirectoryLeased) {
  const auto open_node = [this](NodeId node_id) {
    return cluster_.run_task(file_system_.get_open_operations().open_file(caller_, node_id, O_RDONLY)).value();
  };
  begin_call({SYS_openat, {0, 0, O_RDONLY}}, {"/references/genome"});
  const NodeId node_id = resolve_path("/references/genome").node_id;
  FileHandle* first_handle = open_node(node_id);
  rename("/references/genome", "/work/task/genome");
  link("/work/task/genome", "/references/link");
  begin_call({SYS_openat, {0, 1, O_RDONLY}}, {"/proc/self/fd/3"});
  FileHandle* second_handle = open_node(node_id);
  ASSERT_OK(cluster_.run_task(file_system_.get_open_files().release_file(*first_handle)));
  cluster_.get_simulator().run_for(1min);
  EXPECT_TRUE(has_lease("/work/task"));
  ASSERT_OK(cluster_.run_task(file_system_.get_open_files().release_file(*second_handle)));
}

TEST_F(RoundTripTest, CallsBelowLeasedDirectoriesSendFewRequests) {
  const std::string path = "/work/task/output";
  const std::vector<std::pair<std::function<void()>, RequestCounts>> calls{
      {[&] { create_file(path); }, {{"lookup", 1}, {"create", 1}}},
      {[&] { stat_path(path); }, {{"lookup", 1}}},
      {[&] { stat_path("/work/task"); }, {{"get_attributes", 1}}},
      {[&] { rename(path, path + ".1"); }, {{"lookup", 2}, {"rename", 1}}},
      {[&] { link(path + ".1", path); }, {{"lookup", 2}, {"link", 1}}},
      {[&] { remove(path); }, {{"lookup", 1}, {"remove", 1}}},
      {[&] { remove(path + ".1"); }, {{"lookup", 1}, {"remove", 1}}}};
  // The other calls coincide with the renewal of a lease.
  constexpr int kRoundCount = 40;
  std::vector<int> match_counts(calls.size());
  for (int round = 0; round < kRoundCount; ++round) {
    for (size_t index = 0; index < calls.size(); ++index)
      match_counts[index] += count_requests(calls[index].first) == calls[index].second ? 1 : 0;
  }
  for (size_t index = 0; index < calls.size(); ++index) EXPECT_GE(match_counts[index], kRoundCount / 4) << index;
}

TEST_F(RoundTripTest, StatTakesOneRoundTrip) {
  begin_call({SYS_newfstatat}, {"/references/genome"});
  check_permission(resolve_path("/references/genome").node_id);
  EXPECT_EQ(count_round_trips(), 1);
}

// The first link ends in the kernel after the lookup of its source, and the second has the same registers.
TEST_F(RoundTripTest, PredictionDoesNotAnswerALaterCall) {
  for (const bool has_same_paths : {false, true}) {
    const std::string path = has_same_paths ? "/work/task/first" : "/work/task/second";
    begin_call({SYS_linkat}, {"/references/genome", path});
    resolve_path("/references/genome");
    ASSERT_OK(cluster_.run_task(other_.create(get_entry_name(path), {})));
    if (has_same_paths) {
      resolve_path("/references/genome");
    } else {
      processes_.paths = {path, "/references/copy"};
    }
    EXPECT_NE(resolve_path(path).node_id, 0) << path;
  }
}

// The first link ends within the target's path. A symbolic link outside the mount then leads the source there.
TEST_F(RoundTripTest, PredictionDoesNotAnswerAResolutionThatHasRestarted) {
  begin_call({SYS_linkat}, {"/references/genome", "/work/task/genome"});
  resolve_path("/references/genome");
  resolve_parent("/work/task/genome");
  cluster_.get_simulator().run_for(2 * kRoundTrip);
  ASSERT_OK(cluster_.run_task(other_.create(get_entry_name("/work/task/genome"), {})));
  EXPECT_NE(resolve_path("/work/task/genome").node_id, 0);
}

// The target's path has no lease at the lookup of the source, and another thread then takes them.
TEST_F(RoundTripTest, PredictionWithoutLeasesDoesNotAnswerALeasedPath) {
  begin_call({SYS_linkat}, {"/references/genome", "/work/task/input"});
  const Operand source = resolve_parent("/references/genome");
  Client& client = mount_.get_client();
  client.expire_leases();
  resolve_name(source);
  ASSERT_OK(cluster_.run_task(other_.create(get_entry_name("/work/task/input"), {})));
  ASSERT_OK(cluster_.run_task(client.get_directory_attributes(kRootId)));
  for (const char* path : {"/work", "/work/task"}) ASSERT_OK(cluster_.run_task(client.lookup(get_entry_name(path))));
  EXPECT_NE(resolve_path("/work/task/input").node_id, 0);
}

// The first rename ends between its two lookups, and the source of the second is the first one's target.
TEST_F(RoundTripTest, PredictionDoesNotAnswerALaterRename) {
  create_file("/work/task/first");
  begin_call({SYS_renameat2}, {"/work/task/first", "/work/task/second"});
  resolve_path("/work/task/first");
  ASSERT_OK(cluster_.run_task(other_.create(get_entry_name("/work/task/second"), {})));
  EXPECT_NE(resolve_path("/work/task/second").node_id, 0);
}

TEST_F(RoundTripTest, LinkAndRenameFindATargetThatAnotherClientHasCreated) {
  create_file("/work/task/source");
  for (const int number : {SYS_linkat, SYS_renameat2}) {
    const std::string path = "/work/task/" + std::to_string(number);
    ASSERT_OK(cluster_.run_task(other_.create(get_entry_name(path), {})));
    begin_call({number}, {"/work/task/source", path});
    const Operand source = resolve_path("/work/task/source");
    const Operand target =
        number == SYS_linkat ? resolve_parent(path) : Operand{source.parent_id, std::to_string(number)};
    EXPECT_NE(resolve_name(target).node_id, 0) << number;
  }
}

TEST_F(RoundTripTest, AmbiguousSourcePathPreventsAPrediction) {
  int index = 0;
  for (const char* source_path :
       {"references/genome/", "references/genome/.", "../references/genome", "/link/references/genome"}) {
    const std::string target_path = "work/task/" + std::to_string(index++);
    ASSERT_OK(cluster_.run_task(other_.create(get_entry_name(target_path), {})));
    begin_call({SYS_linkat, {0, static_cast<uint64_t>(index)}}, {source_path, target_path});
    resolve_path("references/genome");
    EXPECT_NE(resolve_path(target_path).node_id, 0) << source_path;
  }
}

// The kernel would fail with EPERM instead of EEXIST.
TEST_F(RoundTripTest, TargetIsLookedUpIfTheSourceOfAFailedLinkHasBecomeADirectory) {
  const EntryName source = get_entry_name("genome");
  ASSERT_OK(cluster_.run_task(other_.create(source, {})));
  begin_call({SYS_linkat}, {"genome", "input"});
  resolve_path("genome");
  ASSERT_OK(cluster_.run_task(other_.rename(source, get_entry_name("input"))));
  ASSERT_OK(cluster_.run_task(other_.create(source, {.type = proto::FILE_TYPE_DIRECTORY})));
  resolve_path("genome");
  EXPECT_NE(resolve_path("input").node_id, 0);
}

TEST_F(RoundTripTest, LinkFailsIfAnotherClientCreatedTheTarget) {
  ASSERT_OK(cluster_.run_task(other_.create(get_entry_name("/work/task/input"), {})));
  begin_call({SYS_linkat}, {"/references/genome", "/work/task/input"});
  const Operand source = resolve_path("/references/genome");
  const Operand target = resolve_path("/work/task/input");
  EXPECT_ERROR(cluster_.run_task(changes_.link(caller_, source.node_id, target.parent_id, target.name)),
               ErrorCode::kExists);
}

TEST_F(RoundTripTest, LinkChecksItsSourceNameAfterTwoLookupsOfItsTarget) {
  const EntryName source_name = get_entry_name("/references/genome");
  const EntryName target_name = get_entry_name("/work/task/input");
  link("/references/genome", "/work/task/other");
  create_file("/work/task/input");
  begin_call({SYS_linkat}, {"/references/genome", "/work/task/input"});
  const Operand source = resolve_path("/references/genome");
  const Operand target = resolve_path("/work/task/input");
  for (const EntryName& name : {source_name, target_name}) ASSERT_OK(cluster_.run_task(other_.unlink(name)));
  ASSERT_EQ(resolve_name(target).node_id, 0);
  EXPECT_ERROR(cluster_.run_task(changes_.link(caller_, source.node_id, target.parent_id, target.name)),
               ErrorCode::kUnexpectedFile);
}

// An earlier call has found the file under another name, which the link must not take for its source.
TEST_F(RoundTripTest, LinkOfARemovedNameToItselfFails) {
  const std::string path = "/work/task/input";
  for (const ErrorCode expected_code : {ErrorCode::kUnexpectedFile, ErrorCode::kNotFound}) {
    ASSERT_OK(cluster_.run_task(other_.link(get_entry_name("/references/genome"), get_entry_name(path))));
    if (expected_code == ErrorCode::kUnexpectedFile) {
      begin_call({SYS_newfstatat}, {"/references/genome"});
      resolve_path("/references/genome");
      begin_call({SYS_linkat}, {path, path});
    }
    const Operand source = resolve_path(path);
    ASSERT_OK(cluster_.run_task(other_.unlink(get_entry_name(path))));
    const Operand target = resolve_path(path);
    check_permission(target.parent_id);
    EXPECT_ERROR(cluster_.run_task(changes_.link(caller_, source.node_id, target.parent_id, target.name)),
                 expected_code);
  }
}

// The kernel may have discarded the lookup's reply, and holds the inode's lock during a correction.
TEST_F(RoundTripTest, UnlinkCorrectsARaisedCountOnlyIfTheKernelsCanReachZero) {
  const EntryName source = get_entry_name("/references/genome");
  link("/references/genome", "/work/task/input");
  for (const char* name : {"first", "second"})
    ASSERT_OK(cluster_.run_task(other_.link(source, {source.directory_id, name})));
  remove("/work/task/input");
  EXPECT_TRUE(kernel_cache_.refreshed_node_ids.empty());
  remove("/references/first");
  EXPECT_EQ(kernel_cache_.refreshed_node_ids.size(), 1);
}

TEST_F(RoundTripTest, OnlyAStatWaitsForTheLinkOfASlowClient) {
  const EntryName source = get_entry_name("/references/genome");
  for (const int number : {SYS_newfstatat, SYS_fstat}) {
    SimulatedClient& slow = cluster_.add_client();
    const Attributes file = cluster_.run_task(slow.get_client().lookup(source)).value();
    stat_path("/references/genome");
    std::optional<Result<Attributes>> slow_link;
    TaskScope tasks;
    tasks.spawn(
        store_result(slow.get_client().link(source, {source.directory_id, fmt::format("{}", number)}), slow_link));
    cluster_.get_network().set_send_delay(slow.get_process(), 1s);

    link("/references/genome", "/work/task/input");
    rename("/work/task/input", "/work/task/renamed");
    begin_call({SYS_openat, {0, 0, O_RDONLY}}, {"/work/task/renamed"});
    const NodeId node_id = resolve_path("/work/task/renamed").node_id;
    for (int count = 0; count < 2; ++count) check_permission(node_id);
    remove("/work/task/renamed");
    begin_call({SYS_linkat}, {"/proc/self/fd/3", "/work/task/input"});
    check_permission(node_id);
    ASSERT_FALSE(slow_link);

    begin_call({number}, {"/references/genome"});
    if (number == SYS_newfstatat) resolve_path("/references/genome");
    EXPECT_EQ(get_attributes(node_id).value().link_count(), file.link_count() + 1);
    cluster_.run_task(tasks.wait_until_empty());
  }
}

TEST_F(RoundTripTest, RenameOfAReplacedSourceIsNotRefused) {
  create_file("/work/task/first");
  ASSERT_OK(cluster_.run_task(other_.rename(get_entry_name("/work/task/first"), get_entry_name("/work/task/moved"))));
  ASSERT_OK_AND_ASSIGN(const Attributes file, cluster_.run_task(other_.create(get_entry_name("/work/task/first"), {})));
  rename("/work/task/first", "/work/task/second");
  EXPECT_EQ(cluster_.run_task(other_.lookup(get_entry_name("/work/task/second"))).value().file_id(), file.file_id());
}

TEST_F(RoundTripTest, CreatedFileAnswersOnlyOneRequestOfItsOwnCall) {
  for (const bool is_same_call : {true, false}) {
    const std::string path = is_same_call ? "/work/task/first" : "/work/task/second";
    begin_call({SYS_openat, {0, 0, O_CREAT | O_WRONLY}}, {path});
    const Operand file = resolve_path(path);
    ASSERT_OK_AND_ASSIGN(const CreatedFile created, cluster_.run_task(file_system_.get_open_operations().create_file(
                                                        caller_, file.parent_id, file.name, {.mode = 0644}, O_WRONLY)));
    ASSERT_OK(cluster_.run_task(other_.set_attributes(get_file_id(created.entry.attributes), {.mode = 0600})));
    if (is_same_call) {
      EXPECT_EQ(get_attributes(created.entry.node_id).value().mode(), 0644);
    } else {
      begin_call({SYS_fstat}, {});
    }
    EXPECT_EQ(get_attributes(created.entry.node_id).value().mode(), 0600);
    ASSERT_OK(cluster_.run_task(file_system_.get_open_files().release_file(*created.handle)));
  }
}

TEST_F(RoundTripTest, LinkChecksItsSourceAgainAfterALocalChange) {
  create_file("/work/task/source");
  link("/work/task/source", "/work/task/other");
  begin_call({SYS_linkat}, {"/work/task/source", "/work/task/target"});
  const Operand source = resolve_path("/work/task/source");
  resolve_path("/work/task/target");
  ASSERT_OK(cluster_.run_task(changes_.unlink({.user_id = 1000, .thread_id = 101}, source.parent_id, "other")));
  EXPECT_EQ(get_attributes(source.node_id).value().link_count(), 1);
}

class RenameMutexTest : public RoundTripTest {
 protected:
  void SetUp() override {
    RoundTripTest::SetUp();
    create_node("/work/task/scratch", proto::FILE_TYPE_DIRECTORY);
    create_file(kSource);
  }

  // Returns the operands once the call has waited `wait_duration` for the mutex. The count of round trips starts then.
  std::pair<Operand, Operand> begin_rename(const std::string& source_path, const std::string& target_path,
                                           Duration wait_duration = 0s) {
    begin_call({SYS_renameat2}, {source_path, target_path});
    const Operand source = resolve_parent(source_path);
    const Operand target = resolve_parent(target_path);
    cluster_.get_simulator().run_for(wait_duration);
    start_time_ = cluster_.get_simulator().get_time();
    return {source, target};
  }
  int64_t count_locked_round_trips(const std::string& source_path, const std::string& target_path,
                                   Duration wait_duration = 0s) {
    const auto [source, target] = begin_rename(source_path, target_path, wait_duration);
    return finish_rename(source, target);
  }

  static inline const std::string kSource = "/work/task/scratch/file";
  static inline const std::string kTarget = "/work/task/output";
  const Caller other_caller_{.user_id = 1000, .thread_id = 101};
};

TEST_F(RenameMutexTest, OnlyTheRenameRequestHoldsTheMutex) {
  const ExpectedEvents events{"fuse.rename_operand_looked_up_early"};
  // Opens the connections, and lets the leases of the other client expire.
  rename("/work/task", "/references/task");
  rename("/references/task", "/work/task");
  cluster_.get_simulator().run_for(2s);
  // The leases of the paths expire during the longer wait.
  for (const Duration wait_duration : {0s, 5s}) {
    EXPECT_EQ(count_locked_round_trips(kSource, kTarget, wait_duration), 2);
    EXPECT_EQ(count_locked_round_trips(kTarget, kSource, wait_duration), 2);
    EXPECT_EQ(count_locked_round_trips("/work/task", "/references/task", wait_duration), 3);
    EXPECT_EQ(count_locked_round_trips("/references/task", "/work/task", wait_duration), 3);
  }
}

TEST_F(RenameMutexTest, ExistingTargetTakesOneMoreRoundTrip) {
  create_file(kTarget);
  const auto [source, target] = begin_rename(kSource, kTarget, 5s);
  for (const Operand& operand : {source, target}) EXPECT_NE(resolve_name(operand).node_id, 0);
  EXPECT_EQ(count_round_trips(), 1);
}

TEST_F(RenameMutexTest, RenameThatEndsInTheKernelStopsItsRenewals) {
  begin_rename(kSource, kTarget, 10s);
  EXPECT_EQ(count_idle_renewals(), 0);
}

TEST_F(RenameMutexTest, LookupsSeeWhatThisMountHasChangedDuringTheWait) {
  const ExpectedEvents events{"fuse.rename_operand_overtaken"};
  const Operand file = resolve_path(kSource);
  const auto expect_source = [&](const std::function<void()>& change) {
    const auto [source, target] = begin_rename(kSource, kTarget);
    change();
    const auto entry = cluster_.run_task(file_system_.get_name_lookup().lookup(caller_, source.parent_id, source.name));
    const Result<Attributes> expected = cluster_.run_task(other_.lookup(get_entry_name(kSource)));
    ASSERT_EQ(entry.has_value(), expected.has_value());
    if (entry) EXPECT_EQ(entry->attributes.change_time(), expected->change_time());
    EXPECT_EQ(resolve_name(target).node_id, 0);
  };
  const auto rename_file = [&](const std::string& name, const std::string& new_name) {
    EXPECT_OK(cluster_.run_task(changes_.rename(other_caller_, file.parent_id, name, file.parent_id, new_name, 0)));
  };
  expect_source([&] {
    EXPECT_OK(cluster_.run_task(
        file_system_.get_attribute_operations().set_attributes(other_caller_, file.node_id, {.mode = 0600}, false)));
  });
  expect_source([&] { EXPECT_OK(cluster_.run_task(changes_.link(other_caller_, file.node_id, file.parent_id, "a"))); });
  expect_source([&] { EXPECT_OK(cluster_.run_task(changes_.unlink(other_caller_, file.parent_id, "a"))); });
  expect_source([&] { rename_file(file.name, "b"); });
  expect_source([&] { rename_file("b", file.name); });
}

// The kernel would fail with EEXIST or EISDIR, although both names never existed together.
TEST_F(RenameMutexTest, SourceIsLookedUpAgainIfTheTargetHasAppeared) {
  const auto [source, target] = begin_rename(kSource, kTarget);
  ASSERT_OK(cluster_.run_task(other_.unlink(get_entry_name(kSource))));
  ASSERT_OK(cluster_.run_task(
      changes_.create_node(other_caller_, target.parent_id, target.name, {.type = proto::FILE_TYPE_DIRECTORY})));
  EXPECT_EQ(resolve_name(source).node_id, 0);
}

// The kernel would fail with EACCES, although the source no longer existed when the permission was withdrawn.
TEST_F(RenameMutexTest, SourceIsLookedUpAgainIfAParentHasOtherPermissions) {
  const EntryName name = get_entry_name(kSource);
  const auto [source, target] = begin_rename(kSource, kTarget);
  ASSERT_OK(cluster_.run_task(other_.unlink(name)));
  ASSERT_OK(cluster_.run_task(other_.set_attributes(name.directory_id, {.mode = 0555})));
  EXPECT_EQ(resolve_name(source).node_id, 0);
}

// The kernel could refuse the former source with EPERM, although the target existed as long as that one did.
TEST_F(RenameMutexTest, SourceInAStickyDirectoryIsLookedUpAgainWithAnExistingTarget) {
  create_file(kTarget);
  const EntryName name = get_entry_name(kSource);
  ASSERT_OK(cluster_.run_task(other_.set_attributes(name.directory_id, {.mode = 01777})));
  const NodeId node_id = resolve_path(kTarget).node_id;
  const auto [source, target] = begin_rename(kSource, kTarget);
  ASSERT_OK(cluster_.run_task(other_.rename(get_entry_name(kTarget), name)));
  EXPECT_EQ(resolve_name(source).node_id, node_id);
}

// The check of the sticky bit would refuse the new target with EPERM, although the source no longer exists.
TEST_F(RenameMutexTest, SourceIsLookedUpAgainIfTheTargetsDirectoryIsSticky) {
  const EntryName name = get_entry_name(kTarget);
  ASSERT_OK(cluster_.run_task(other_.set_attributes(name.directory_id, {.mode = 01777})));
  const auto [source, target] = begin_rename(kSource, kTarget);
  ASSERT_OK(cluster_.run_task(other_.rename(get_entry_name(kSource), name)));
  EXPECT_EQ(resolve_name(source).node_id, 0);
}

TEST_F(RenameMutexTest, DirectoryThatHasReplacedTheSourceNeedsTheWritePermission) {
  const EntryName name = get_entry_name(kSource);
  const EntryName directory = get_entry_name("/work/directory");
  create_node("/work/directory", proto::FILE_TYPE_DIRECTORY);
  const FileId directory_id = get_file_id(cluster_.run_task(other_.lookup(directory)).value());
  ASSERT_OK(cluster_.run_task(other_.set_attributes(directory_id, {.mode = 0555})));
  const auto [source, target] = begin_rename(kSource, kTarget);
  for (const Operand& operand : {source, target}) resolve_name(operand);
  ASSERT_OK(cluster_.run_task(other_.unlink(name)));
  ASSERT_OK(cluster_.run_task(other_.rename(directory, name)));
  EXPECT_ERROR(
      cluster_.run_task(changes_.rename(caller_, source.parent_id, source.name, target.parent_id, target.name, 0)),
      ErrorCode::kAccessDenied);
}

TEST_F(RenameMutexTest, FileThatHasReplacedTheSourceIsRenamed) {
  create_file("/work/file");
  const auto [source, target] = begin_rename(kSource, kTarget);
  for (const Operand& operand : {source, target}) resolve_name(operand);
  ASSERT_OK(cluster_.run_task(other_.rename(get_entry_name("/work/file"), get_entry_name(kSource))));
  EXPECT_OK(
      cluster_.run_task(changes_.rename(caller_, source.parent_id, source.name, target.parent_id, target.name, 0)));
}

// The first rename ends in the kernel before its lookups, as with EXDEV.
TEST_F(RenameMutexTest, LookupsDoNotAnswerALaterCall) {
  const auto [source, target] = begin_rename(kSource, kTarget);
  ASSERT_OK(cluster_.run_task(other_.rename(get_entry_name(kSource), get_entry_name(kTarget))));
  check_permission(source.parent_id);
  EXPECT_EQ(resolve_name(source).node_id, 0);
  EXPECT_NE(resolve_name(target).node_id, 0);
}

TEST_F(RenameMutexTest, ServersDecideIfAnotherClientHasRemovedTheSource) {
  const auto [source, target] = begin_rename(kSource, kTarget);
  ASSERT_OK(cluster_.run_task(other_.unlink(get_entry_name(kSource))));
  for (const Operand& operand : {source, target}) resolve_name(operand);
  EXPECT_ERROR(
      cluster_.run_task(changes_.rename(caller_, source.parent_id, source.name, target.parent_id, target.name, 0)),
      ErrorCode::kNotFound);
}

// The kernel needs a round trip to resolve kDirectory.
class DeepPathTest : public RoundTripTest {
 protected:
  static inline const std::string kDirectory = "/work/task/a/b";

  void SetUp() override {
    RoundTripTest::SetUp();
    for (const char* path : {"/work/task/a", "/work/task/a/b"}) create_node(path, proto::FILE_TYPE_DIRECTORY);
    create_file(kDirectory + "/file");
    request_interval_ = kRoundTrip / 4;
  }

  // Returns two round trips after the resolution of the last name's directory.
  Operand begin_stat(const std::string& path) {
    begin_call({SYS_newfstatat}, {path});
    const Operand operand = resolve_parent(path);
    cluster_.get_simulator().run_for(2 * kRoundTrip);
    return operand;
  }
  // Plays a stat of a symbolic link to `target` in kDirectory, up to its READLINK. Returns the path's directories.
  std::vector<NodeId> follow_symlink(const std::string& name, const std::string& target) {
    const std::string path = kDirectory + "/" + name;
    EXPECT_OK(cluster_.run_task(
        other_.create(get_entry_name(path), {.type = proto::FILE_TYPE_SYMLINK, .symlink_target = target})));
    begin_call({SYS_newfstatat}, {path});
    const Operand symlink = resolve_path(path);
    EXPECT_OK(cluster_.run_task(file_system_.get_attribute_operations().read_symlink(caller_, symlink.node_id)));
    std::vector<NodeId> directory_ids;
    for (const Node* node : file_system_.get_state().nodes.get_path_to_root(symlink.parent_id))
      directory_ids.push_back(node->id);
    request_interval_ = {};
    start_time_ = cluster_.get_simulator().get_time();
    return directory_ids;
  }
  // Whether the GETATTR of /work/task/a has the time of a change that another client makes first.
  bool has_current_times(NodeId directory_id, const std::string& name) {
    const EntryName entry = get_entry_name("/work/task/a/" + name);
    EXPECT_OK(cluster_.run_task(other_.create(entry, {})));
    return get_attributes(directory_id).value().modify_time() ==
           cluster_.run_task(other_.get_attributes(entry.directory_id)).value().modify_time();
  }

  const Caller other_caller_{.user_id = 1000, .thread_id = 101};
};

TEST_F(DeepPathTest, EachOperandTakesOneLookup) {
  const std::string path = kDirectory + "/output";
  const auto count_lookups = [&](const std::function<void()>& call) { return count_requests(call)["lookup"]; };
  EXPECT_EQ(count_lookups([&] { create_file(path); }), 1);
  EXPECT_EQ(count_lookups([&] { stat_path(path); }), 1);
  EXPECT_EQ(count_lookups([&] { rename(path, path + ".1"); }), 2);
  EXPECT_EQ(count_lookups([&] { link(path + ".1", path); }), 2);
  EXPECT_EQ(count_lookups([&] { remove(path); }), 1);
}

// The first call ends before its last lookup, as after the denial of a security module.
TEST_F(DeepPathTest, LastLookupIsCurrentAfterAnUnfinishedCall) {
  for (const bool starts_in_parent : {false, true}) {
    const std::string path = kDirectory + (starts_in_parent ? "/first" : "/second");
    Operand operand = begin_stat(path);
    ASSERT_OK(cluster_.run_task(other_.create(get_entry_name(path), {})));
    if (starts_in_parent) {
      processes_.paths = {operand.name};
      processes_.references = {{operand.parent_id}};
      check_permission(operand.parent_id);
    } else {
      operand = resolve_parent(path);
    }
    EXPECT_NE(resolve_name(operand).node_id, 0) << path;
  }
}

// The first call leaves the mount at /work/task/a, and the second one starts in the covered directory.
TEST_F(DeepPathTest, LastLookupIsCurrentBelowAMountPoint) {
  const std::string path = kDirectory + "/new";
  begin_call({SYS_newfstatat}, {path});
  const NodeId covered_id = resolve_path("/work/task/a").node_id;
  cluster_.get_simulator().run_for(2 * kRoundTrip);
  ASSERT_OK(cluster_.run_task(other_.create(get_entry_name(path), {})));
  processes_.paths = {"b/new"};
  check_permission(covered_id);
  const NodeId parent_id = resolve_name({covered_id, "b"}).node_id;
  check_permission(parent_id);
  EXPECT_NE(resolve_name({parent_id, "new"}).node_id, 0);
}

TEST_F(DeepPathTest, LastLookupSeesChangesOfThisMount) {
  const std::string path = kDirectory + "/new";
  const auto lookup_attributes = [&](const Operand& operand) {
    return cluster_.run_task(file_system_.get_name_lookup().lookup(caller_, operand.parent_id, operand.name))
        .value()
        .attributes;
  };
  Operand operand = begin_stat(path);
  ASSERT_OK(cluster_.run_task(changes_.create_node(other_caller_, operand.parent_id, operand.name, {.mode = 0644})));
  const NodeId node_id = resolve_name(operand).node_id;
  ASSERT_NE(node_id, 0);

  operand = begin_stat(path);
  ASSERT_OK(cluster_.run_task(changes_.link(other_caller_, node_id, operand.parent_id, "link")));
  EXPECT_EQ(lookup_attributes(operand).link_count(), 2);

  operand = begin_stat(path);
  ASSERT_OK(cluster_.run_task(changes_.unlink(other_caller_, operand.parent_id, "link")));
  EXPECT_EQ(lookup_attributes(operand).link_count(), 1);

  operand = begin_stat(path);
  ASSERT_OK(cluster_.run_task(
      file_system_.get_attribute_operations().set_attributes(other_caller_, node_id, {.mode = 0600}, false)));
  EXPECT_EQ(lookup_attributes(operand).mode(), 0600);

  operand = begin_stat(path);
  ASSERT_OK(cluster_.run_task(changes_.unlink(other_caller_, operand.parent_id, operand.name)));
  EXPECT_EQ(resolve_name(operand).node_id, 0);
}

TEST_F(DeepPathTest, RenameFindsATargetThatThisMountHasCreatedBeforeItsLock) {
  begin_call({SYS_renameat2}, {kDirectory + "/file", kDirectory + "/target"});
  const Operand source = resolve_parent(kDirectory + "/file");
  const Operand target = resolve_parent(kDirectory + "/target");
  ASSERT_OK(cluster_.run_task(changes_.create_node(other_caller_, target.parent_id, target.name, {})));
  resolve_name(source);
  EXPECT_NE(resolve_name(target).node_id, 0);
}

TEST_F(DeepPathTest, AscentOfASymbolicLinkTakesNoRoundTrip) {
  const ExpectedEvents events{"fuse.ascent_predicted"};
  for (const NodeId directory_id : follow_symlink("link", "../../../../references/genome"))
    check_permission(directory_id);
  EXPECT_EQ(count_round_trips(), 0);
}

TEST_F(DeepPathTest, DirectoryAtTheEndOfAnAscentHasCurrentTimes) {
  int index = 0;
  for (const char* target : {"..", "../", "../.", "..//"}) {
    const std::string name = std::to_string(index++);
    const std::vector<NodeId> directory_ids = follow_symlink(name, target);
    check_permission(directory_ids[0]);
    EXPECT_TRUE(has_current_times(directory_ids[1], name)) << target;
  }
}

TEST_F(DeepPathTest, AscentDoesNotAnswerALaterCall) {
  const std::vector<NodeId> directory_ids = follow_symlink("link", "../b/file");
  check_permission(directory_ids[0]);
  begin_call({SYS_fstat}, {});
  EXPECT_TRUE(has_current_times(directory_ids[1], "new"));
}

}  // namespace
}  // namespace hlfs
