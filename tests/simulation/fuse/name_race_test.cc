// Another mount changes a name between the kernel's lookup and its request.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <ctime>

#include "fuse/session/file_system.h"
#include "simulation/fuse/fake_kernel_cache.h"
#include "simulation/fuse/fake_process_inspector.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr uint32_t kThreadId = 100;

class NameRaceTest : public testing::Test {
 protected:
  explicit NameRaceTest(SimulatedClusterOptions options = {}) : cluster_(add_hooks(std::move(options))) {}

  void SetUp() override { active_file_system_ = &file_system_; }

  SimulatedClusterOptions add_hooks(SimulatedClusterOptions options) {
    MountedFileSystem::set_client_hooks(options.client, active_file_system_);
    return options;
  }

  static Caller make_caller(uint32_t thread_id = kThreadId) { return {.thread_id = thread_id}; }

  template <class T>
  static int get_error_number(const Result<T>& result) {
    return result ? 0 : get_errno(result.error().code);
  }

  uint64_t create_remotely(const std::string& name, proto::FileType type = proto::FILE_TYPE_DIRECTORY) {
    return cluster_.run_task(other_.create({kRootId, name}, {type, 0755})).value().file_id();
  }

  void rename_remotely(const std::string& source, const std::string& target) {
    ASSERT_OK(cluster_.run_task(other_.rename({kRootId, source}, {kRootId, target})));
  }

  // Returns 0 if `name` does not exist.
  uint64_t find_file_id(const std::string& name) {
    const Result<Attributes> file = cluster_.run_task(other_.lookup({kRootId, name}));
    return file ? file->file_id() : 0;
  }

  void lookup_names(const std::vector<std::string>& names, uint32_t thread_id = kThreadId) {
    for (const std::string& name : names) {
      std::ignore = cluster_.run_task(file_system_.get_name_lookup().lookup(make_caller(thread_id), kRootNodeId, name));
    }
  }

  NodeId resolve_name(const std::string& name, uint32_t thread_id = kThreadId, NodeId parent_id = kRootNodeId) {
    return cluster_.run_task(file_system_.get_name_lookup().lookup(make_caller(thread_id), parent_id, name))
        .value()
        .node_id;
  }

  Task<bool> resolve_for_repair(std::string name) {
    const Caller caller = make_caller(FakeKernelCache::kResolvingThreadId);
    co_return (co_await file_system_.get_name_lookup().lookup(caller, kRootNodeId, std::move(name))).has_value();
  }

  int link_node(NodeId node_id, const std::string& name, uint32_t thread_id) {
    lookup_names({name}, thread_id);
    return get_error_number(
        cluster_.run_task(file_system_.get_name_changes().link(make_caller(thread_id), node_id, kRootNodeId, name)));
  }

  uint64_t replace_remotely(const std::string& name, proto::FileType type) {
    const uint64_t file_id = create_remotely("new", type);
    rename_remotely("new", name);
    return file_id;
  }

  int rename_source(uint32_t thread_id = kThreadId) {
    return get_error_number(cluster_.run_task(file_system_.get_name_changes().rename(
        make_caller(thread_id), kRootNodeId, "source", kRootNodeId, "target", 0)));
  }

  int get_attributes(NodeId node_id) {
    return get_error_number(
        cluster_.run_task(file_system_.get_attribute_operations().get_attributes(make_caller(), node_id)));
  }

  void change_directory(NodeId node_id) {
    processes_.call = {SYS_fchdir};
    ASSERT_EQ(get_attributes(node_id), 0);
    processes_.call = {};
    processes_.references = {{node_id, ReferenceLevel::kWorkingDirectory}};
  }

  int remove_target() {
    return get_error_number(
        cluster_.run_task(file_system_.get_name_changes().remove_directory(make_caller(), kRootNodeId, "target")));
  }

  MountedFileSystem* active_file_system_ = nullptr;
  SimulatedCluster cluster_;
  FakeKernelCache kernel_cache_;
  FakeProcessInspector processes_;
  Client& other_ = cluster_.add_client().get_client();
  MountedFileSystem file_system_{cluster_.add_client().get_client(), kernel_cache_, processes_, {}};
};

TEST_F(NameRaceTest, RenameIsRefusedIfTheTargetDirectoryWasMoved) {
  const ExpectedEvents events{"fuse.resolved_file_moved"};
  // The kernel reports thread id 0 for a caller in another PID namespace.
  for (const uint32_t thread_id : {kThreadId, 0U}) {
    const uint64_t source_id = create_remotely("source");
    create_remotely("target");
    lookup_names({"source", "target"}, thread_id);
    rename_remotely("target", "moved");
    ASSERT_EQ(rename_source(thread_id), ESTALE);
    EXPECT_EQ(find_file_id("source"), source_id);
    EXPECT_EQ(find_file_id("target"), 0);

    lookup_names({"source", "target"}, thread_id);
    ASSERT_EQ(rename_source(thread_id), 0);
    EXPECT_EQ(find_file_id("target"), source_id);
    rename_remotely("target", "moved");
  }
}

TEST_F(NameRaceTest, LookupByAnotherThreadDoesNotChangeTheExpectedTarget) {
  create_remotely("source");
  create_remotely("target");
  lookup_names({"source", "target"});
  rename_remotely("target", "moved");
  const uint64_t successor_id = create_remotely("target");
  lookup_names({"target"}, kThreadId + 1);
  EXPECT_EQ(rename_source(), ESTALE);
  EXPECT_EQ(find_file_id("target"), successor_id);
}

TEST_F(NameRaceTest, LookupByAnotherThreadDoesNotHideAMoveFromACallerWithoutThreadId) {
  for (const bool has_successor : {false, true}) {
    create_remotely("source");
    if (!has_successor) create_remotely("target");
    lookup_names({"source", "target"}, 0);
    rename_remotely("target", "moved");
    if (has_successor) create_remotely("target");
    lookup_names({"target"});
    ASSERT_EQ(rename_source(0), ESTALE);
    lookup_names({"source", "target"}, 0);
    ASSERT_EQ(rename_source(0), 0);
  }
}

TEST_F(NameRaceTest, RenameIsRefusedIfTheSourceIsAnotherDirectory) {
  create_remotely("source");
  lookup_names({"source", "target"});
  rename_remotely("source", "moved");
  const uint64_t successor_id = create_remotely("source");
  EXPECT_EQ(rename_source(), ESTALE);
  lookup_names({"source", "target"});
  EXPECT_EQ(rename_source(), 0);
  EXPECT_EQ(find_file_id("target"), successor_id);
}

TEST_F(NameRaceTest, RemovalIsRefusedIfTheNameRefersToAnotherDirectory) {
  const uint64_t directory_id = create_remotely("target");
  lookup_names({"target"});
  rename_remotely("target", "moved");
  create_remotely("target");
  EXPECT_EQ(remove_target(), ESTALE);
  lookup_names({"target"});
  EXPECT_EQ(remove_target(), 0);
  EXPECT_EQ(find_file_id("moved"), directory_id);
}

TEST_F(NameRaceTest, MissingNameIsNotFound) {
  create_remotely("target");
  lookup_names({"target"});
  rename_remotely("target", "source");
  EXPECT_EQ(remove_target(), ENOENT);
  lookup_names({"source", "target"});
  rename_remotely("source", "moved");
  EXPECT_EQ(rename_source(), ENOENT);
}

TEST_F(NameRaceTest, DeletedDirectoriesCauseNoRefusal) {
  const ExpectedEvents events{"fuse.resolved_file_deleted"};
  create_remotely("source");
  create_remotely("target");
  lookup_names({"source", "target"});
  const uint64_t source_id = replace_remotely("source", proto::FILE_TYPE_DIRECTORY);
  replace_remotely("target", proto::FILE_TYPE_DIRECTORY);
  EXPECT_EQ(rename_source(), 0);
  EXPECT_EQ(find_file_id("target"), source_id);

  lookup_names({"target"});
  replace_remotely("target", proto::FILE_TYPE_DIRECTORY);
  EXPECT_EQ(remove_target(), 0);
  EXPECT_EQ(find_file_id("target"), 0);
}

TEST_F(NameRaceTest, ReplacedFilesCauseNoRefusal) {
  create_remotely("source", proto::FILE_TYPE_REGULAR);
  create_remotely("target", proto::FILE_TYPE_REGULAR);
  lookup_names({"source", "target"});
  replace_remotely("target", proto::FILE_TYPE_REGULAR);
  rename_remotely("source", "moved-source");
  const uint64_t source_id = create_remotely("source", proto::FILE_TYPE_REGULAR);
  EXPECT_EQ(rename_source(), 0);
  EXPECT_EQ(find_file_id("target"), source_id);
}

TEST_F(NameRaceTest, RepetitionUsesAPrivateNodeAndSurvivesASecondMove) {
  for (const uint32_t thread_id : {kThreadId, 0U}) {
    const uint64_t source_id = create_remotely("source");
    create_remotely("target");
    lookup_names({"source", "target"}, thread_id);
    rename_remotely("target", "moved");
    ASSERT_EQ(rename_source(thread_id), ESTALE);

    create_remotely("target");
    const NodeId public_id = resolve_name("target", kThreadId + 1);
    lookup_names({"source"}, thread_id);
    EXPECT_NE(resolve_name("target", thread_id), public_id);
    rename_remotely("target", "moved");
    ASSERT_EQ(rename_source(thread_id), 0);
    EXPECT_EQ(find_file_id("target"), source_id);
    rename_remotely("target", "moved");
  }
}

TEST_F(NameRaceTest, RepeatedRemovalSurvivesASecondMove) {
  create_remotely("target");
  for (const int expected_error : {ESTALE, 0}) {
    lookup_names({"target"});
    rename_remotely("target", "moved");
    create_remotely("target");
    EXPECT_EQ(remove_target(), expected_error);
  }
  EXPECT_EQ(find_file_id("target"), 0);
}

TEST_F(NameRaceTest, KernelDoesNotDecrementTheLinkCountOfAFileThatWasMoved) {
  const auto unlink_target = [this] {
    return get_error_number(
        cluster_.run_task(file_system_.get_name_changes().unlink(make_caller(), kRootNodeId, "target")));
  };
  for (const bool is_rename : {false, true}) {
    create_remotely("target", proto::FILE_TYPE_REGULAR);
    replace_remotely("source", proto::FILE_TYPE_REGULAR);
    for (const int expected_error : {ESTALE, 0}) {
      const NodeId public_id = resolve_name("target", kThreadId + 1);
      lookup_names({"source"});
      EXPECT_EQ(resolve_name("target") == public_id, expected_error == ESTALE);
      rename_remotely("target", "moved");
      create_remotely("target", proto::FILE_TYPE_REGULAR);
      EXPECT_EQ(is_rename ? rename_source() : unlink_target(), expected_error);
    }
  }
}

TEST_F(NameRaceTest, RepetitionTellsTheLinkOfANameFromThatOfADescriptor) {
  const ExpectedEvents events{"fuse.link_source_changed"};
  for (const uint32_t thread_id : {kThreadId, 0U}) {
    const std::string suffix = std::to_string(thread_id);
    const uint64_t opened_id = replace_remotely("latest", proto::FILE_TYPE_REGULAR);
    const NodeId opened_node_id = resolve_name("latest", thread_id);
    rename_remotely("latest", "moved");
    create_remotely("latest", proto::FILE_TYPE_REGULAR);
    ASSERT_EQ(link_node(opened_node_id, "descriptor" + suffix, thread_id), ESTALE);
    ASSERT_EQ(link_node(opened_node_id, "descriptor" + suffix, thread_id), 0);
    EXPECT_EQ(find_file_id("descriptor" + suffix), opened_id);

    for (const int expected_error : {ESTALE, 0}) {
      const NodeId node_id = resolve_name("latest", thread_id);
      replace_remotely("latest", proto::FILE_TYPE_REGULAR);
      ASSERT_EQ(link_node(node_id, "name" + suffix, thread_id), expected_error);
    }
    EXPECT_EQ(find_file_id("name" + suffix), find_file_id("latest"));
  }
}

TEST_F(NameRaceTest, KernelDoesNotStoreALinkCountOfZero) {
  create_remotely("latest", proto::FILE_TYPE_REGULAR);
  const NodeId node_id = resolve_name("latest");
  ASSERT_OK(cluster_.run_task(file_system_.get_attribute_operations().get_attributes(make_caller(), node_id)));
  EXPECT_TRUE(kernel_cache_.invalidated_node_ids.empty());
  replace_remotely("latest", proto::FILE_TYPE_REGULAR);
  ASSERT_OK_AND_ASSIGN(const Attributes file, cluster_.run_task(file_system_.get_attribute_operations().get_attributes(
                                                  make_caller(), node_id)));
  EXPECT_EQ(file.link_count(), 0);
  EXPECT_EQ(kernel_cache_.invalidated_node_ids, std::vector{node_id});
}

class HardLinkRaceTest : public NameRaceTest {
 protected:
  void link_remotely() { ASSERT_OK(cluster_.run_task(other_.link({kRootId, "source"}, {kRootId, "target"}))); }

  void unlink_source() {
    ASSERT_OK(cluster_.run_task(file_system_.get_name_changes().unlink(make_caller(), kRootNodeId, "source")));
  }

  uint32_t lookup_link_count(uint32_t thread_id) {
    return cluster_.run_task(file_system_.get_name_lookup().lookup(make_caller(thread_id), kRootNodeId, "target"))
        .value()
        .attributes.link_count();
  }

  const uint64_t file_id_ = create_remotely("source", proto::FILE_TYPE_REGULAR);
};

TEST_F(HardLinkRaceTest, LookupCountsARemovedNameUntilTheKernelHasDecrementedTheCount) {
  const ExpectedEvents events{"fuse.removed_name_counted"};
  link_remotely();
  const NodeId node_id = resolve_name("source");
  unlink_source();
  kernel_cache_.locked_node_ids = {kRootNodeId};
  cluster_.get_simulator().run_for(1s);
  EXPECT_EQ(lookup_link_count(kThreadId + 1), 2);
  ASSERT_OK_AND_ASSIGN(const Attributes file, cluster_.run_task(file_system_.get_attribute_operations().get_attributes(
                                                  make_caller(kThreadId + 1), node_id)));
  EXPECT_EQ(file.link_count(), 1);
  EXPECT_EQ(kernel_cache_.invalidated_node_ids, std::vector{node_id});
  EXPECT_EQ(lookup_link_count(kThreadId), 1);
  EXPECT_TRUE(kernel_cache_.refreshed_node_ids.empty());
}

TEST_F(HardLinkRaceTest, RemovalEndsWhenTheParentIsUnlocked) {
  link_remotely();
  resolve_name("source");
  unlink_source();
  cluster_.get_simulator().run_for(1ms);
  EXPECT_EQ(lookup_link_count(kThreadId + 1), 1);
}

TEST_F(HardLinkRaceTest, CountIsRefreshedIfTheKernelHasRemovedWhatItTookForTheLastName) {
  const ExpectedEvents events{"fuse.link_count_refreshed"};
  const NodeId node_id = resolve_name("source");
  link_remotely();
  std::optional<Status> unlinked;
  TaskScope scope;
  // A lookup that reached the server after the unlink would wait for its decision.
  Timer unlink_timer(cluster_.get_simulator());
  unlink_timer.start(1us, [&] {
    scope.spawn(store_result(file_system_.get_name_changes().unlink(make_caller(), kRootNodeId, "source"), unlinked));
  });
  EXPECT_EQ(resolve_name("target", kThreadId + 1), node_id);
  ASSERT_FALSE(unlinked) << "the lookup must precede the correction by the unlink";
  EXPECT_EQ(kernel_cache_.refreshed_node_ids, std::vector{node_id});
}

TEST_F(HardLinkRaceTest, CountIsRefreshedBeforeALookupThatFollowsThePendingUnlinkReturns) {
  const NodeId node_id = resolve_name("source");
  link_remotely();
  std::optional<Status> unlinked;
  TaskScope scope;
  scope.spawn(store_result(file_system_.get_name_changes().unlink(make_caller(), kRootNodeId, "source"), unlinked));
  EXPECT_EQ(resolve_name("target", kThreadId + 1), node_id);
  EXPECT_EQ(kernel_cache_.refreshed_node_ids, std::vector{node_id});
  cluster_.run_task(scope.wait_until_empty());
  EXPECT_OK(*unlinked);
}

// linkat of a descriptor sends no lookup.
TEST_F(HardLinkRaceTest, UnlinkCorrectsTheKernelsCountIfAnotherClientAddedAName) {
  const ExpectedEvents events{"fuse.link_count_corrected"};
  const NodeId node_id = resolve_name("source");
  link_remotely();
  unlink_source();
  EXPECT_EQ(kernel_cache_.refreshed_node_ids, std::vector{node_id});
}

// The kernel discards the reply for "target" if it stores the one for "source" while that lookup is pending.
TEST_F(HardLinkRaceTest, UnlinkCorrectsACountThatAConcurrentLookupHasRaised) {
  const NodeId node_id = resolve_name("source");
  link_remotely();
  EXPECT_EQ(lookup_link_count(kThreadId + 1), 2);
  unlink_source();
  EXPECT_EQ(kernel_cache_.refreshed_node_ids, std::vector{node_id});
}

TEST_F(HardLinkRaceTest, UnlinkWithoutAThreadIdCorrectsTheCountOfAFileThatWasMovedAway) {
  const ExpectedEvents events{"fuse.link_count_corrected"};
  const NodeId node_id = resolve_name("source", 0);
  rename_remotely("source", "target");
  create_remotely("source", proto::FILE_TYPE_REGULAR);
  ASSERT_OK(cluster_.run_task(file_system_.get_name_changes().unlink(make_caller(0), kRootNodeId, "source")));
  EXPECT_EQ(kernel_cache_.refreshed_node_ids, std::vector{node_id});
  EXPECT_EQ(find_file_id("source"), 0);
  EXPECT_EQ(find_file_id("target"), file_id_);
}

TEST_F(HardLinkRaceTest, RenameCorrectsTheCountOfTheReplacedFileIfAnotherClientAddedAName) {
  const ExpectedEvents events{"fuse.link_count_corrected"};
  const NodeId node_id = resolve_name("source");
  link_remotely();
  create_remotely("new", proto::FILE_TYPE_REGULAR);
  ASSERT_OK(cluster_.run_task(
      file_system_.get_name_changes().rename(make_caller(), kRootNodeId, "new", kRootNodeId, "source", 0)));
  EXPECT_EQ(kernel_cache_.refreshed_node_ids, std::vector{node_id});
}

TEST_F(HardLinkRaceTest, RenameGetsTwoNodesIfItsSourceWasRenamedToItsTarget) {
  const ExpectedEvents events{"fuse.source_renamed_to_target", "fuse.private_open_refused"};
  for (const uint32_t thread_id : {kThreadId, 0U}) {
    processes_.call = thread_id == 0 ? SystemCall() : SystemCall{SYS_renameat2};
    const NodeId public_id = resolve_name("source", thread_id);
    rename_remotely("source", "target");
    const NodeId private_id = resolve_name("target", thread_id);
    ASSERT_NE(private_id, public_id);
    EXPECT_EQ(get_error_number(cluster_.run_task(
                  file_system_.get_open_operations().open_file(make_caller(thread_id), private_id, O_RDONLY))),
              ESTALE);
    EXPECT_EQ(resolve_name("target", thread_id), public_id);
    rename_remotely("target", "source");
    lookup_names({"target"}, kThreadId + 1);
    cluster_.get_simulator().run_for(1s);
  }
}

TEST_F(HardLinkRaceTest, ThreadWithASimilarIdDoesNotHideTheSourceOfARename) {
  processes_.call = {SYS_renameat2};
  const NodeId public_id = resolve_name("source");
  lookup_names({"other"}, kThreadId + (1 << 14));
  rename_remotely("source", "target");
  EXPECT_NE(resolve_name("target"), public_id);
}

TEST_F(HardLinkRaceTest, RenameBetweenTwoNamesOfAFileGetsOneNode) {
  link_remotely();
  processes_.call = {SYS_renameat2};
  EXPECT_EQ(resolve_name("source"), resolve_name("target"));
}

TEST_F(HardLinkRaceTest, OtherCallGetsThePublicNodeOfARenamedFile) {
  processes_.call = {SYS_openat};
  const NodeId node_id = resolve_name("source");
  rename_remotely("source", "target");
  EXPECT_EQ(resolve_name("target"), node_id);
}

class RenameTargetTest : public NameRaceTest {
 protected:
  void start_rename(uint64_t flags) {
    processes_.call = {SYS_renameat2, {0, 0, 0, 0, flags}};
    processes_.paths = std::vector<std::string>{"/source", "/target"};
    create_remotely("source", proto::FILE_TYPE_REGULAR);
    resolve_name("source");
  }

  int lookup_target() {
    return get_error_number(
        cluster_.run_task(file_system_.get_name_lookup().lookup(make_caller(), kRootNodeId, "target")));
  }
};

TEST_F(RenameTargetTest, TargetThatNeverExistedWithTheSourceIsLeftToTheServers) {
  for (const uint64_t flags : {0, RENAME_NOREPLACE}) {
    start_rename(flags);
    rename_remotely("source", "elsewhere");
    replace_remotely("target", proto::FILE_TYPE_DIRECTORY);
    EXPECT_EQ(lookup_target(), ENOENT);
    EXPECT_EQ(lookup_target(), ENOENT);  // After a failed revalidation.
    EXPECT_EQ(rename_source(), ENOENT);
  }
}

TEST_F(RenameTargetTest, TargetThatAppearsAfterItsRevalidationIsLeftToTheServers) {
  start_rename(RENAME_NOREPLACE);
  EXPECT_EQ(lookup_target(), ENOENT);
  rename_remotely("source", "target");
  EXPECT_EQ(lookup_target(), ENOENT);
}

TEST_F(RenameTargetTest, UnreadableCallIsARenameOnlyWithoutAPermissionCheckBetweenItsLookups) {
  for (const int expected_error : {ENOENT, 0}) {
    ASSERT_EQ(get_attributes(kRootNodeId), 0);
    create_remotely("source");
    resolve_name("source");
    rename_remotely("source", "target");
    if (expected_error == 0) ASSERT_EQ(get_attributes(kRootNodeId), 0);
    EXPECT_EQ(lookup_target(), expected_error);
  }
}

TEST_F(RenameTargetTest, TargetBesideAnUnchangedSourceIsFound) {
  create_remotely("target");
  start_rename(RENAME_NOREPLACE);
  EXPECT_EQ(lookup_target(), 0);
}

// The lookup may miss a target that appears during the call, and then the servers must refuse the rename.
TEST_F(RenameTargetTest, TargetThatAppearsBesideAnUnchangedSourceIsNotReplaced) {
  start_rename(RENAME_NOREPLACE);
  create_remotely("target");
  lookup_target();
  EXPECT_EQ(get_error_number(cluster_.run_task(file_system_.get_name_changes().rename(
                make_caller(), kRootNodeId, "source", kRootNodeId, "target", RENAME_NOREPLACE))),
            EEXIST);
}

TEST_F(RenameTargetTest, SourceOfALaterCallWithTheSameRegistersIsFound) {
  start_rename(RENAME_NOREPLACE);
  rename_remotely("source", "target");
  processes_.paths = std::vector<std::string>{"/target", "/done/target"};
  EXPECT_EQ(lookup_target(), 0);
}

TEST_F(NameRaceTest, FormerAncestorGetsAPrivateNode) {
  const ExpectedEvents events{"fuse.source_is_former_ancestor", "fuse.target_is_former_ancestor"};
  const FileId ancestor_id{create_remotely("x")};
  ASSERT_OK_AND_ASSIGN(const Attributes moved,
                       cluster_.run_task(other_.create({ancestor_id, "y"}, {proto::FILE_TYPE_DIRECTORY})));
  ASSERT_OK(cluster_.run_task(other_.create({get_file_id(moved), "child"}, {proto::FILE_TYPE_DIRECTORY})));
  const NodeId public_id = resolve_name("x");
  const NodeId moved_id = resolve_name("y", kThreadId, public_id);
  ASSERT_OK(cluster_.run_task(other_.rename({ancestor_id, "y"}, {kRootId, "y"})));

  kernel_cache_.locked_node_ids = {kRootNodeId, moved_id};
  for (const int expected_error : {ESTALE, ENOENT}) {
    EXPECT_EQ(resolve_name("x") == public_id, expected_error == ESTALE);
    EXPECT_EQ(
        get_error_number(cluster_.run_task(file_system_.get_name_lookup().lookup(make_caller(), moved_id, "target"))),
        expected_error);
  }
  resolve_name("child", kThreadId, moved_id);
  EXPECT_NE(resolve_name("x"), public_id);
  EXPECT_EQ(resolve_name("x", kThreadId + 1), public_id);
}

TEST_F(NameRaceTest, OutdatedParentIsRefusedUntilTheEntryHasMoved) {
  const ExpectedEvents events{"fuse.outdated_parent_refused", "fuse.entry_moved"};
  const FileId parent_id{create_remotely("x")};
  ASSERT_OK(cluster_.run_task(other_.create({parent_id, "y"}, {proto::FILE_TYPE_DIRECTORY})));
  const NodeId parent_node_id = resolve_name("x");
  const NodeId working_directory_id = resolve_name("y", kThreadId, parent_node_id);
  change_directory(working_directory_id);
  // The check of the search permission precedes "..".
  const auto stat_parent = [&] { return get_attributes(working_directory_id); };
  ASSERT_OK(cluster_.run_task(other_.rename({parent_id, "y"}, {kRootId, "moved"})));
  EXPECT_EQ(stat_parent(), ESTALE);
  EXPECT_EQ(stat_parent(), ESTALE);

  kernel_cache_.resolve_names = [this](std::vector<std::string> names) { return resolve_for_repair(names.at(0)); };
  cluster_.get_simulator().run_for(1s);
  EXPECT_EQ(stat_parent(), 0);
  EXPECT_EQ(resolve_name("moved"), working_directory_id);
}

// The call is stat("../file"). Its search check, which precedes "..", is the request that the mount refuses.
TEST_F(NameRaceTest, OutdatedParentIsRefusedIfTheCallerIsDelayedAfterARevalidation) {
  const FileId parent_id{create_remotely("x")};
  ASSERT_OK(cluster_.run_task(other_.create({parent_id, "y"}, {proto::FILE_TYPE_DIRECTORY})));
  ASSERT_OK(cluster_.run_task(other_.create({parent_id, "file"}, {proto::FILE_TYPE_REGULAR})));
  const NodeId parent_node_id = resolve_name("x");
  const NodeId file_node_id = resolve_name("file", kThreadId, parent_node_id);
  const NodeId working_directory_id = resolve_name("y", kThreadId, parent_node_id);
  change_directory(working_directory_id);
  ASSERT_OK(cluster_.run_task(other_.rename({parent_id, "y"}, {kRootId, "moved"})));
  processes_.paths = {"../file"};
  for (const SystemCall& call : {SystemCall(), SystemCall{SYS_newfstatat}}) {
    processes_.call = call;
    EXPECT_EQ(resolve_name("file", kThreadId, parent_node_id), file_node_id);
    cluster_.get_simulator().run_for(1s);
    EXPECT_EQ(get_attributes(working_directory_id), ESTALE);
  }
}

TEST_F(NameRaceTest, OutdatedParentRefusesOnlyACallThatMayFollowIt) {
  const FileId parent_id{create_remotely("x")};
  ASSERT_OK(cluster_.run_task(other_.create({parent_id, "y"}, {proto::FILE_TYPE_DIRECTORY})));
  const NodeId node_id = resolve_name("y", kThreadId, resolve_name("x"));
  cluster_.get_simulator().run_for(10s);  // No scan finds the reference.
  ASSERT_OK(cluster_.run_task(other_.rename({parent_id, "y"}, {kRootId, "moved"})));
  processes_.call = {SYS_openat, {0, 0, O_PATH}};
  processes_.references = {{node_id}};  // The start of the paths.
  for (const auto& [path, expected_error] : {std::pair("..", ESTALE), {"file", 0}, {"a/../../file", ESTALE}}) {
    processes_.paths = {path};
    EXPECT_EQ(get_attributes(node_id), expected_error) << path;
  }
}

TEST_F(NameRaceTest, RemoteRenameReturnsAfterTheEntryHasMoved) {
  const ExpectedEvents events{"lease.change_announced"};
  create_remotely("run");
  const NodeId node_id = resolve_name("run");
  change_directory(node_id);
  kernel_cache_.resolve_names = [this](std::vector<std::string> names) { return resolve_for_repair(names.at(0)); };
  rename_remotely("run", "done");
  EXPECT_EQ(resolve_name("done"), node_id);
}

TEST_F(NameRaceTest, RemoteChownReturnsAfterTheKernelHasRefreshedAnOpenFile) {
  for (const Duration open_time : {0s, 10s}) {
    const std::string name = std::to_string(open_time.count());
    const FileId file_id{create_remotely(name, proto::FILE_TYPE_REGULAR)};
    const NodeId node_id = resolve_name(name);
    ASSERT_OK(cluster_.run_task(file_system_.get_open_operations().open_file(make_caller(), node_id, O_RDONLY)));
    cluster_.get_simulator().run_for(open_time);
    ASSERT_OK(cluster_.run_task(other_.set_attributes(file_id, {.user_id = 1000})));
    EXPECT_TRUE(kernel_cache_.nodes_with_refreshed_permissions.contains(node_id));
  }
}

TEST_F(NameRaceTest, RemoteChownReturnsAfterTheKernelHasRefreshedAHeldDirectory) {
  const FileId directory_id{create_remotely("run")};
  const NodeId node_id = resolve_name("run");
  change_directory(node_id);
  ASSERT_OK(cluster_.run_task(other_.set_attributes(directory_id, {.user_id = 1000})));
  EXPECT_TRUE(kernel_cache_.nodes_with_refreshed_permissions.contains(node_id));
}

// As with the defaults, a lease outlasts an election.
class HomeFailoverTest : public NameRaceTest {
 protected:
  HomeFailoverTest() : NameRaceTest(make_options()) {}

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.shard.directory_lease_duration = ShardOptions().directory_lease_duration;
    return options;
  }
};

TEST_F(HomeFailoverTest, RemoteRenameReturnsAfterTheEntryHasMoved) {
  kernel_cache_.resolve_names = [this](std::vector<std::string> names) { return resolve_for_repair(names.at(0)); };
  for (int index = 0; index < 12; ++index) {
    const std::string name = "run" + std::to_string(index);
    const FileId directory_id{create_remotely(name)};
    const NodeId node_id = resolve_name(name);
    change_directory(node_id);
    cluster_.get_simulator().run_for(index * 70ms);
    cluster_.get_server(get_birth_shard(directory_id)).get_process().pause();
    rename_remotely(name, name + "-done");
    EXPECT_EQ(file_system_.get_state().nodes.get_node(node_id).name.name, name + "-done");
    cluster_.heal_faults();
    cluster_.get_simulator().run_for(30s);  // The server leads its shard again.
  }
}

TEST_F(HomeFailoverTest, RemoteRenameWaitsForTheMountAfterAnElectionThatOutlastsTheLeases) {
  kernel_cache_.resolve_names = [this](std::vector<std::string> names) { return resolve_for_repair(names.at(0)); };
  for (int index = 0; index < 12; ++index) {
    const std::string name = "run" + std::to_string(index);
    const size_t home_index = get_birth_shard(FileId{create_remotely(name)});
    const NodeId node_id = resolve_name(name);
    change_directory(node_id);
    for (size_t server = 0; server < cluster_.get_server_count(); ++server)
      cluster_.get_server(server).get_process().pause();
    cluster_.get_simulator().run_for(2500ms + index * 70ms);
    cluster_.heal_faults();
    cluster_.get_server(home_index).get_process().pause();
    rename_remotely(name, name + "-done");
    EXPECT_EQ(file_system_.get_state().nodes.get_node(node_id).name.name, name + "-done");
    cluster_.heal_faults();
    cluster_.get_simulator().run_for(30s);  // The server leads its shard again.
  }
}

TEST_F(HomeFailoverTest, NewLeaderAnnouncesARepeatedRenameToAMountWhoseRepairIsBlocked) {
  const FileId directory_id{create_remotely("run")};
  const NodeId node_id = resolve_name("run");
  change_directory(node_id);
  const Future<bool> is_unblocked;
  kernel_cache_.resolve_names = [&](std::vector<std::string> names) -> Task<bool> {
    co_await is_unblocked.get_value();
    co_return co_await resolve_for_repair(names.at(0));
  };
  std::optional<Result<Attributes>> renamed;
  TaskScope scope;
  scope.spawn(store_result(other_.rename({kRootId, "run"}, {kRootId, "done"}), renamed));
  cluster_.get_simulator().run_for(100ms);
  ASSERT_EQ(find_file_id("done"), directory_id);
  cluster_.get_server(get_birth_shard(directory_id)).get_process().pause();
  cluster_.get_simulator().run_for(4s);
  EXPECT_FALSE(renamed);
  is_unblocked.set_value(true);
  cluster_.run_task(scope.wait_until_empty());
  EXPECT_OK(*renamed);
  EXPECT_EQ(file_system_.get_state().nodes.get_node(node_id).name.name, "done");
}

TEST_F(NameRaceTest, UnmountEndsTheWaitOfARemoteRename) {
  const ExpectedEvents events{"lease.change_announced"};
  create_remotely("run");
  auto mount = std::make_unique<MountedFileSystem>(cluster_.add_client().get_client(), kernel_cache_, processes_,
                                                   FileSystemOptions{});
  active_file_system_ = mount.get();
  ASSERT_OK_AND_ASSIGN(const NodeEntry entry,
                       cluster_.run_task(mount->get_name_lookup().lookup(make_caller(), kRootNodeId, "run")));
  ASSERT_OK(cluster_.run_task(mount->get_attribute_operations().get_attributes(make_caller(), entry.node_id)));
  std::optional<Result<Attributes>> renamed;
  TaskScope scope;
  scope.spawn(store_result(other_.rename({kRootId, "run"}, {kRootId, "done"}), renamed));
  cluster_.get_simulator().run_for(100ms);
  ASSERT_FALSE(renamed);  // The kernel refuses the repair.
  active_file_system_ = nullptr;
  mount.reset();
  cluster_.get_simulator().run_for(50ms);
  ASSERT_TRUE(renamed);
  EXPECT_OK(*renamed);
}

TEST_F(NameRaceTest, ChecksOfADeepPathTakeLinearTime) {
  MountState& mount = file_system_.get_state();
  Attributes directory;
  directory.set_type(proto::FILE_TYPE_DIRECTORY);
  directory.set_file_id(1 << 20);
  const auto measure_checks = [&](bool is_deep) {
    const std::clock_t start_time = std::clock();
    Node* node = &mount.nodes.get_node(kRootNodeId);
    for (int count = 0; count < 6000; ++count) {
      directory.set_file_id(directory.file_id() + 1);
      node = &mount.nodes.add_lookup(is_deep ? *node : mount.nodes.get_node(kRootNodeId),
                                     std::to_string(directory.file_id()), directory);
      mount.references.mark_node(*node, ReferenceLevel::kHeld);
    }
    mount.paths.start_checks();
    return std::clock() - start_time;
  };
  const std::clock_t flat_cpu_time = measure_checks(/*is_deep=*/false);
  EXPECT_LT(measure_checks(/*is_deep=*/true), 10 * flat_cpu_time + CLOCKS_PER_SEC / 4);
}

TEST_F(NameRaceTest, DirectoryIsMonitoredOnlyWhileScansFindAReference) {
  for (const char* name : {"held", "unused"}) create_remotely(name);
  const NodeId held_id = resolve_name("held");
  resolve_name("unused");
  processes_.references = {{held_id}};
  MountState& mount = file_system_.get_state();
  EXPECT_EQ(mount.references.list_monitored_directories().size(), 2);
  cluster_.get_simulator().run_for(10s);
  EXPECT_EQ(mount.references.list_monitored_directories(), std::vector{&mount.nodes.get_node(held_id)});
}

TEST_F(NameRaceTest, EntryOfAWorkingDirectoryIsRestoredAfterAFailedLookup) {
  const ExpectedEvents events{"fuse.entry_restored"};
  create_remotely("run");
  change_directory(resolve_name("run"));
  std::vector<std::string> resolved_names;
  kernel_cache_.resolve_names = [&](std::vector<std::string> names) {
    resolved_names = std::move(names);
    return resolve_for_repair(resolved_names.at(0));
  };
  cluster_.get_network().isolate(cluster_.get_clients().back().get_process());
  ASSERT_FALSE(cluster_.run_task(file_system_.get_name_lookup().lookup(make_caller(), kRootNodeId, "run")));
  EXPECT_TRUE(resolved_names.empty());
  cluster_.get_network().heal_all();
  MountState& mount = file_system_.get_state();
  ASSERT_TRUE(cluster_.get_simulator().run_until(
      [&] { return mount.client.find_lease({kRootId, "run"}, mount.get_time()).has_value(); }, 1min));
  cluster_.get_simulator().run_for(10ms);
  EXPECT_EQ(resolved_names, std::vector<std::string>{"run"});
}

}  // namespace
}  // namespace hlfs
