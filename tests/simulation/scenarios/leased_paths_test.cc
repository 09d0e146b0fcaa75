// A mount's machine is paused with stopped clocks. The tests play the kernel's part.
#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/session/file_system.h"
#include "simulation/fuse/fake_kernel_cache.h"
#include "simulation/fuse/fake_process_inspector.h"
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

class LeasedPathsScenario : public Scenario {
 protected:
  LeasedPathsScenario() : Scenario({.server = {.cluster_id = 1}}) { has_complete_history_ = false; }

  void SetUp() override {
    ASSERT_OK(cluster_.run_task(other_.create_directory("/scenario/run")));
    ASSERT_OK(cluster_.run_task(other_.create_file("/scenario/run/file")));
    start_call(SYS_newfstatat, "/scenario/run/file");
    for (int count = 0; count < 3; ++count) {
      simulator_.run_for(1ms);
      ASSERT_OK(resolve_path({"scenario", "run", "file"}));
    }
  }

  void start_call(int number, const std::string& path) {
    processes_.call = {.number = number};
    processes_.paths = {path};
  }
  Result<NodeId> lookup_name(NodeId parent_id, const std::string& name) {
    HLFS_TRY_ASSIGN(const NodeEntry entry,
                    cluster_.run_task(mount_.get_name_lookup().lookup(caller_, parent_id, name)));
    return entry.node_id;
  }
  Result<NodeId> resolve_path(const std::vector<std::string>& names, NodeId node_id = kRootNodeId) {
    for (const std::string& name : names) {
      HLFS_TRY(get_attributes(node_id));
      HLFS_TRY_ASSIGN(node_id, lookup_name(node_id, name));
    }
    return node_id;
  }
  Result<Attributes> get_attributes(NodeId node_id) {
    return cluster_.run_task(mount_.get_attribute_operations().get_attributes(caller_, node_id));
  }
  void rename_during_pause() {
    client_.get_process().pause(PauseMode::kStoppedClocks);
    cluster_.get_network().reset_connections(client_.get_process());
    ASSERT_OK(cluster_.run_task(other_.rename("/scenario/run", "/archive")));
    client_.get_process().resume();
  }

  PathClient other_{other_client_.get_client()};
  Caller caller_{.thread_id = 100};
  FakeKernelCache kernel_cache_;
  FakeProcessInspector processes_;
  MountedFileSystem mount_{client_.get_client(), kernel_cache_, processes_, {}};
};

INSTANTIATE_TEST_SUITE_P(, LeasedPathsScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(LeasedPathsScenario, OnlyTheLastLookupOfAStatWaitsForAServer) {
  const ExpectedEvents events{"fuse.lookup_from_lease", "fuse.lookup_reused"};
  const Instant start_time = simulator_.get_time();
  ASSERT_OK_AND_ASSIGN(const NodeId run_id, resolve_path({"scenario", "run"}));
  EXPECT_EQ(simulator_.get_time(), start_time);
  ASSERT_OK_AND_ASSIGN(const NodeId file_id, resolve_path({"file"}, run_id));
  const Instant lookup_time = simulator_.get_time();
  EXPECT_OK(get_attributes(file_id));
  EXPECT_EQ(simulator_.get_time(), lookup_time);
}

TEST_P(LeasedPathsScenario, StatDoesNotRestoreTheLinkCountOfItsLookup) {
  ASSERT_OK_AND_ASSIGN(const NodeId file_id, resolve_path({"scenario", "run", "file"}));
  ASSERT_OK(cluster_.run_task(mount_.get_name_changes().link({.thread_id = 101}, file_id, kRootNodeId, "link")));
  ASSERT_OK_AND_ASSIGN(const Attributes file, get_attributes(file_id));
  EXPECT_EQ(file.link_count(), 2);
}

TEST_P(LeasedPathsScenario, ExpiredLeasesOfAPathAreRequestedInParallel) {
  const ExpectedEvents events{"fuse.lease_prefetched"};
  std::vector<std::string> names{"scenario"};
  std::string path = "/scenario";
  for (int depth = 0; depth < 16; ++depth) {
    path += "/" + names.emplace_back(std::to_string(depth));
    ASSERT_OK(cluster_.run_task(other_.create_directory(path)));
  }
  start_call(SYS_newfstatat, path + "/" + names.emplace_back("missing"));
  const auto measure_resolution = [&] {
    simulator_.run_for(20s);
    const Instant start_time = simulator_.get_time();
    EXPECT_ERROR(resolve_path(names), ErrorCode::kNotFound);
    return simulator_.get_time() - start_time;
  };
  const Duration serial_duration = measure_resolution();
  EXPECT_LT(measure_resolution(), serial_duration / 2);
}

TEST_P(LeasedPathsScenario, LeaseRequestedBelowAnOutdatedEntryIsNotUsed) {
  const ExpectedEvents events{"fuse.lease_prefetched"};
  ASSERT_OK(cluster_.run_task(other_.create_directory("/scenario/run/step")));
  start_call(SYS_newfstatat, "/scenario/run/step/file");
  EXPECT_ERROR(resolve_path({"scenario", "run", "step", "file"}), ErrorCode::kNotFound);
  simulator_.run_for(20s);
  ASSERT_OK(cluster_.run_task(other_.rename("/scenario/run", "/archive")));
  ASSERT_OK(cluster_.run_task(other_.create_directory("/scenario/run")));
  ASSERT_OK(cluster_.run_task(other_.create_directory("/scenario/run/step")));
  ASSERT_OK(cluster_.run_task(other_.create_file("/scenario/run/step/file")));
  // Without a recent reading of a server's clock, the first lease would be unusable, and would start no prefetch.
  ASSERT_OK(cluster_.run_task(client_.get_client().get_attributes(kRootId)));
  simulator_.run_for(1ms);
  EXPECT_OK(resolve_path({"scenario", "run", "step", "file"}));
}

TEST_P(LeasedPathsScenario, EachThreadThatPassedAnOutdatedEntryIsRefusedOnce) {
  const ExpectedEvents events{"fuse.outdated_lease_found"};
  rename_during_pause();
  ASSERT_OK_AND_ASSIGN(const NodeId run_id, resolve_path({"scenario", "run"}));
  ASSERT_OK(get_attributes(run_id));
  caller_.thread_id = 101;
  start_call(SYS_newfstatat, "/scenario/run");
  ASSERT_OK(resolve_path({"scenario", "run"}));
  EXPECT_ERROR(get_attributes(run_id), ErrorCode::kUnexpectedFile);
  EXPECT_ERROR(resolve_path({"scenario", "run"}), ErrorCode::kNotFound);
  caller_.thread_id = 100;
  start_call(SYS_newfstatat, "/scenario/run/file");
  EXPECT_ERROR(lookup_name(run_id, "file"), ErrorCode::kUnexpectedFile) << "the revalidation";
  EXPECT_ERROR(lookup_name(run_id, "file"), ErrorCode::kUnexpectedFile) << "the plain lookup";
  EXPECT_ERROR(resolve_path({"scenario", "run"}), ErrorCode::kNotFound);
}

TEST_P(LeasedPathsScenario, LeaseDoesNotAnswerTheLastLookupOfMkdir) {
  rename_during_pause();
  start_call(SYS_mkdirat, "/run/mount/scenario/run/");
  EXPECT_ERROR(resolve_path({"scenario", "run"}), ErrorCode::kNotFound);
}

TEST_P(LeasedPathsScenario, MkdirBelowAnOutdatedEntryIsRefusedAfterItsLookup) {
  rename_during_pause();
  start_call(SYS_mkdirat, "/scenario/run/new");
  ASSERT_OK_AND_ASSIGN(const NodeId run_id, resolve_path({"scenario", "run"}));
  EXPECT_ERROR(resolve_path({"new"}, run_id), ErrorCode::kNotFound);
  EXPECT_ERROR(
      cluster_.run_task(mount_.get_name_changes().create_node(caller_, run_id, "new", {proto::FILE_TYPE_DIRECTORY})),
      ErrorCode::kUnexpectedFile);
}

TEST_P(LeasedPathsScenario, LookupOfAnUnlinkConfirmsItsPath) {
  rename_during_pause();
  start_call(SYS_unlinkat, "/scenario/run/file");
  ASSERT_OK_AND_ASSIGN(const NodeId run_id, resolve_path({"scenario", "run"}));
  EXPECT_ERROR(resolve_path({"file"}, run_id), ErrorCode::kUnexpectedFile);
  EXPECT_ERROR(resolve_path({"scenario", "run"}), ErrorCode::kNotFound);
}

TEST_P(LeasedPathsScenario, RefusedLookupKeepsTheEntryOfAMountPoint) {
  const ExpectedEvents events{"fuse.mount_point_kept"};
  processes_.mount_points = {{"scenario", "run", "file"}};
  rename_during_pause();
  EXPECT_ERROR(resolve_path({"scenario", "run", "file"}), ErrorCode::kOutOfMemory);
}

// The kernel follows a failed revalidation with a plain lookup, and then keeps the directories that it has resolved.
TEST_P(LeasedPathsScenario, RefusalOutlastsAnEntryThatAnotherThreadHasRemoved) {
  ASSERT_OK(cluster_.run_task(other_.rename("/scenario/run/file", "/file")));
  rename_during_pause();
  ASSERT_OK_AND_ASSIGN(const NodeId run_id, resolve_path({"scenario", "run"}));
  ASSERT_OK(get_attributes(run_id));
  caller_.thread_id = 101;
  EXPECT_ERROR(resolve_path({"file"}, run_id), ErrorCode::kNotFound);
  caller_.thread_id = 100;
  EXPECT_ERROR(lookup_name(run_id, "file"), ErrorCode::kUnexpectedFile) << "the revalidation";
  EXPECT_ERROR(lookup_name(run_id, "file"), ErrorCode::kUnexpectedFile) << "the plain lookup";
}

TEST_P(LeasedPathsScenario, RefusalOutlastsARemovedEntryWhoseNameOccursTwice) {
  ASSERT_OK(cluster_.run_task(other_.rename("/scenario/run/file", "/file")));
  rename_during_pause();
  start_call(SYS_renameat, "/scenario/run/file");
  processes_.paths.emplace_back("/scenario/other/../file");
  ASSERT_OK_AND_ASSIGN(const NodeId run_id, resolve_path({"scenario", "run"}));
  ASSERT_OK(get_attributes(run_id));
  caller_.thread_id = 101;
  EXPECT_ERROR(lookup_name(run_id, "file"), ErrorCode::kNotFound);
  caller_.thread_id = 100;
  EXPECT_ERROR(lookup_name(run_id, "file"), ErrorCode::kUnexpectedFile) << "the revalidation";
  EXPECT_ERROR(lookup_name(run_id, "file"), ErrorCode::kUnexpectedFile) << "the plain lookup";
}

TEST_P(LeasedPathsScenario, RenameWithOnlyItsSourceInAReplacedDirectoryIsRefused) {
  rename_during_pause();
  start_call(SYS_renameat, "/scenario/run/file");
  processes_.paths.emplace_back("/scenario/run/new");
  ASSERT_OK_AND_ASSIGN(const NodeId old_run_id, resolve_path({"scenario", "run"}));
  ASSERT_OK(get_attributes(old_run_id));
  client_.get_client().expire_leases();
  caller_.thread_id = 101;
  EXPECT_ERROR(resolve_path({"scenario", "run"}), ErrorCode::kNotFound);
  caller_.thread_id = 100;
  ASSERT_OK(cluster_.run_task(other_.create_directory("/scenario/run")));
  // filename_parentat repeats only the second path.
  if (!resolve_path({"scenario", "run"})) ASSERT_OK(resolve_path({"scenario", "run"}));
  EXPECT_ERROR(lookup_name(old_run_id, "file"), ErrorCode::kUnexpectedFile) << "the revalidation";
  EXPECT_ERROR(lookup_name(old_run_id, "file"), ErrorCode::kUnexpectedFile) << "the plain lookup";
}

TEST_P(LeasedPathsScenario, SearchIsDeniedOnlyForAConfirmedPath) {
  ASSERT_OK(cluster_.run_task(other_.set_attributes("/scenario/run", {.mode = 0700})));
  for (int count = 0; count < 3; ++count) {
    simulator_.run_for(1ms);
    ASSERT_OK(resolve_path({"scenario", "run", "file"}));
  }
  rename_during_pause();
  caller_.user_id = caller_.group_id = 1001;
  ASSERT_OK_AND_ASSIGN(const NodeId run_id, resolve_path({"scenario", "run"}));
  EXPECT_ERROR(get_attributes(run_id), ErrorCode::kUnexpectedFile);
}

TEST_P(LeasedPathsScenario, FormerParentOfTheWorkingDirectoryIsRefused) {
  ASSERT_OK_AND_ASSIGN(const NodeId parent_id, resolve_path({"scenario"}));
  ASSERT_OK_AND_ASSIGN(const NodeId run_id, resolve_path({"run"}, parent_id));
  ASSERT_OK(get_attributes(run_id));
  processes_.references = {{run_id, ReferenceLevel::kWorkingDirectory}};
  rename_during_pause();
  start_call(SYS_newfstatat, "..");
  EXPECT_ERROR(get_attributes(run_id), ErrorCode::kUnexpectedFile);
}

TEST_P(LeasedPathsScenario, FstatDoesNotReuseTheLookupOfAnotherCall) {
  // The stat fails with ENOTDIR, and the open with EACCES.
  uint64_t size = 0;
  for (const auto& [number, path] :
       {std::pair(SYS_newfstatat, "/scenario/run/file/"), {SYS_openat, "/scenario/run/file"}}) {
    start_call(number, path);
    ASSERT_OK_AND_ASSIGN(const NodeId file_id, resolve_path({"scenario", "run", "file"}));
    ASSERT_OK(cluster_.run_task(other_.set_attributes("/scenario/run/file", {.size = ++size})));
    start_call(SYS_fstat, "");
    EXPECT_EQ(get_attributes(file_id).value().size(), size);
  }
}

}  // namespace
}  // namespace hlfs::history
