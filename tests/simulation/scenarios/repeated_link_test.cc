// The kernel repeats a link once, but both its source's name and the leases of its path can be outdated.
// The tests play the kernel's part.
#include <sys/syscall.h>

#include "fuse/session/file_system.h"
#include "simulation/fuse/fake_kernel_cache.h"
#include "simulation/fuse/fake_process_inspector.h"
#include "simulation/scenarios/scenario.h"

namespace hlfs::history {
namespace {

constexpr uint32_t kThreadId = 100;

class RepeatedLinkScenario : public Scenario {
 protected:
  RepeatedLinkScenario() : Scenario({.server = {.cluster_id = 1}}) { has_complete_history_ = false; }

  void SetUp() override {
    ASSERT_OK(cluster_.run_task(other_.create_directory("/scenario/run")));
    ASSERT_OK(cluster_.run_task(other_.create_file("/scenario/source")));
    processes_.call = {.number = SYS_newfstatat};
    processes_.paths = {"/scenario/run/target"};
    for (int count = 0; count < 3; ++count) {
      simulator_.run_for(1ms);
      EXPECT_ERROR(resolve_path({"scenario", "run", "target"}), ErrorCode::kNotFound);
    }
    ASSERT_OK_AND_ASSIGN(source_, resolve_path({"scenario", "source"}, kThreadId + 1));
    processes_.call = {.number = SYS_linkat};
  }

  Result<NodeEntry> resolve_path(const std::vector<std::string>& names, uint32_t thread_id = kThreadId) {
    const Caller caller{.thread_id = thread_id};
    NodeEntry entry{kRootNodeId};
    for (const std::string& name : names) {
      HLFS_TRY(cluster_.run_task(mount_.get_attribute_operations().get_attributes(caller, entry.node_id)));
      HLFS_TRY_ASSIGN(entry, cluster_.run_task(mount_.get_name_lookup().lookup(caller, entry.node_id, name)));
    }
    return entry;
  }
  // Resolves /scenario/run/target, and sends the LINK. `before_request` runs between those.
  Result<NodeEntry> link_source(const std::function<void()>& before_request = [] {}) {
    HLFS_TRY_ASSIGN(const NodeEntry directory, resolve_path({"scenario", "run"}));
    HLFS_TRY(cluster_.run_task(mount_.get_attribute_operations().get_attributes(caller_, directory.node_id)));
    EXPECT_ERROR(cluster_.run_task(mount_.get_name_lookup().lookup(caller_, directory.node_id, "target")),
                 ErrorCode::kNotFound);
    before_request();
    return cluster_.run_task(mount_.get_name_changes().link(caller_, source_.node_id, directory.node_id, "target"));
  }
  void replace_source() {
    ASSERT_OK(cluster_.run_task(other_.rename("/scenario/source", "/scenario/replaced")));
    ASSERT_OK(cluster_.run_task(other_.create_file("/scenario/source")));
  }
  void replace_directory_during_pause() {
    client_.get_process().pause(PauseMode::kStoppedClocks);
    cluster_.get_network().reset_connections(client_.get_process());
    ASSERT_OK(cluster_.run_task(other_.rename("/scenario/run", "/archive")));
    ASSERT_OK(cluster_.run_task(other_.create_directory("/scenario/run")));
    client_.get_process().resume();
  }
  void expect_target_equal_to(const std::string& path) {
    ASSERT_OK_AND_ASSIGN(const Attributes target, cluster_.run_task(other_.get_attributes("/scenario/run/target")));
    ASSERT_OK_AND_ASSIGN(const Attributes expected, cluster_.run_task(other_.get_attributes(path)));
    EXPECT_EQ(target.file_id(), expected.file_id());
  }

  const Caller caller_{.thread_id = kThreadId};
  PathClient other_{other_client_.get_client()};
  FakeKernelCache kernel_cache_;
  FakeProcessInspector processes_;
  MountedFileSystem mount_{client_.get_client(), kernel_cache_, processes_, {}};
  NodeEntry source_;
};

INSTANTIATE_TEST_SUITE_P(, RepeatedLinkScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(RepeatedLinkScenario, RepetitionAfterAChangedSourceUsesNoLease) {
  processes_.paths = {"", "/scenario/run/target"};
  replace_source();
  EXPECT_ERROR(link_source(), ErrorCode::kUnexpectedFile);
  replace_directory_during_pause();
  ASSERT_OK(link_source());
  expect_target_equal_to("/scenario/replaced");
}

TEST_P(RepeatedLinkScenario, RepetitionAfterAnOutdatedPathLinksTheDescriptor) {
  processes_.paths = {"", "/scenario/run/target"};
  replace_source();
  replace_directory_during_pause();
  EXPECT_ERROR(link_source(), ErrorCode::kUnexpectedFile);
  ASSERT_OK(link_source());
  expect_target_equal_to("/scenario/replaced");
}

TEST_P(RepeatedLinkScenario, RepetitionAfterAnOutdatedPathLinksTheCurrentFileOfTheName) {
  processes_.paths = {"/scenario/source", "/scenario/run/target"};
  replace_directory_during_pause();
  EXPECT_ERROR(link_source(), ErrorCode::kUnexpectedFile);
  ASSERT_OK(resolve_path({"scenario", "source"}));
  ASSERT_OK(link_source([this] { replace_source(); }));
  expect_target_equal_to("/scenario/source");
}

}  // namespace
}  // namespace hlfs::history
