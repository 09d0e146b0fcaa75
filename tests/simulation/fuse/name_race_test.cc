// Another mount changes a name between the kernel's lookup and its RENAME or RMDIR request.
#include <cerrno>

#include "fuse/file_system.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr uint32_t kThreadId = 100;

class NameRaceTest : public testing::Test, private KernelCache {
 protected:
  static Caller make_caller(uint32_t thread_id = kThreadId) { return {.thread_id = thread_id}; }
  static int get_error_number(const Status& status) { return status ? 0 : get_errno(status.error().code); }

  Task<> invalidate_pages(NodeId, uint64_t, uint64_t) override { co_return; }
  Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>>) override { co_return; }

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
      std::ignore = cluster_.run_task(file_system_.lookup(make_caller(thread_id), kRootNodeId, name));
    }
  }

  int rename_source(uint32_t thread_id = kThreadId) {
    return get_error_number(cluster_.run_task(
        file_system_.rename(make_caller(thread_id), kRootNodeId, "source", kRootNodeId, "target", 0)));
  }

  int remove_target() {
    return get_error_number(cluster_.run_task(file_system_.remove_directory(make_caller(), kRootNodeId, "target")));
  }

  SimulatedCluster cluster_{SimulatedClusterOptions()};
  Client& other_ = cluster_.add_client().get_client();
  MountedFileSystem file_system_{cluster_.add_client().get_client(), *this, {}};
};

TEST_F(NameRaceTest, RenameIsRefusedIfTheTargetDirectoryWasMoved) {
  const ExpectedEvents events{"fuse.resolved_directory_moved"};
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
  const ExpectedEvents events{"fuse.resolved_directory_deleted"};
  const auto replace_directory = [this](const std::string& name) {
    const uint64_t directory_id = create_remotely("new");
    rename_remotely("new", name);
    return directory_id;
  };
  create_remotely("source");
  create_remotely("target");
  lookup_names({"source", "target"});
  const uint64_t source_id = replace_directory("source");
  replace_directory("target");
  EXPECT_EQ(rename_source(), 0);
  EXPECT_EQ(find_file_id("target"), source_id);

  lookup_names({"target"});
  replace_directory("target");
  EXPECT_EQ(remove_target(), 0);
  EXPECT_EQ(find_file_id("target"), 0);
}

TEST_F(NameRaceTest, FilesCauseNoRefusal) {
  create_remotely("source", proto::FILE_TYPE_REGULAR);
  create_remotely("target", proto::FILE_TYPE_REGULAR);
  lookup_names({"source", "target"});
  rename_remotely("target", "moved-target");
  rename_remotely("source", "moved-source");
  const uint64_t source_id = create_remotely("source", proto::FILE_TYPE_REGULAR);
  EXPECT_EQ(rename_source(), 0);
  EXPECT_EQ(find_file_id("target"), source_id);
}

TEST_F(NameRaceTest, LinkCountOfZeroIsReportedAfterTheLinkThatResolvedTheFile) {
  create_remotely("latest", proto::FILE_TYPE_REGULAR);
  ASSERT_OK_AND_ASSIGN(const NodeEntry source,
                       cluster_.run_task(file_system_.lookup(make_caller(), kRootNodeId, "latest")));
  const uint64_t replacement_id = create_remotely("new", proto::FILE_TYPE_REGULAR);
  rename_remotely("new", "latest");

  std::optional<Result<Attributes>> attributes;
  TaskScope reader;
  reader.spawn(store_result(file_system_.get_attributes(make_caller(kThreadId + 1), source.node_id), attributes));
  lookup_names({"link"});
  cluster_.get_simulator().run_for(50ms);
  EXPECT_FALSE(attributes.has_value());

  ASSERT_OK(cluster_.run_task(file_system_.link(make_caller(), source.node_id, kRootNodeId, "link")));
  EXPECT_EQ(find_file_id("link"), replacement_id);
  cluster_.get_simulator().run_for(50ms);
  ASSERT_TRUE(attributes.has_value());
  EXPECT_EQ(attributes->value().link_count(), 0);
}

}  // namespace
}  // namespace hlfs
