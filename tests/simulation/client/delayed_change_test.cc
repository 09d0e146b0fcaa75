// Changes that the network delivers after their client has ended, and before any reset of its connections.
#include "simulation/client/client_fixture.h"
#include "simulation/shard_contacts.h"

namespace hlfs {
namespace {

// The client and the files with which one side of a case runs.
struct Side {
  PathClient paths;
  std::string directory;
  FileId file_id;  // Of "file".
  std::unique_ptr<OpenFile> file;
  FileId directory_id;
  FileId child_id;  // Of the directory "child".
  FileId inner_id;  // Of the directory "child/inner", if the case has it.

  std::string get_path(const std::string& name) const { return directory + "/" + name; }
};

template <class T>
Task<> discard_result(Task<T> task) {
  std::ignore = co_await task;
}

Task<> write_and_flush(OpenFile& file, size_t byte_count) {
  std::ignore = co_await file.write(0, Buffer(std::string(byte_count, 'x')));
  std::ignore = co_await file.flush();
}

const std::map<std::string, Task<> (*)(Side&)> kChanges{
    {"write", [](Side& side) { return write_and_flush(*side.file, 100); }},
    {"large_write", [](Side& side) { return write_and_flush(*side.file, 100'000); }},
    {"truncate", [](Side& side) { return discard_result(side.file->truncate(1)); }},
    {"punch_hole", [](Side& side) { return discard_result(side.file->punch_hole(0, 2)); }},
    {"set_xattr",
     [](Side& side) { return discard_result(side.paths.get_client().set_xattr(side.file_id, "user.a", "1")); }},
    {"create", [](Side& side) { return discard_result(side.paths.create_file(side.get_path("new"))); }},
    {"link", [](Side& side) { return discard_result(side.paths.link(side.get_path("file"), side.get_path("new"))); }},
    {"unlink", [](Side& side) { return discard_result(side.paths.unlink(side.get_path("file"))); }},
    {"rename",
     [](Side& side) { return discard_result(side.paths.rename(side.get_path("file"), side.get_path("new"))); }},
    {"replace",
     [](Side& side) { return discard_result(side.paths.rename(side.get_path("other"), side.get_path("file"))); }},
    {"rmdir", [](Side& side) { return discard_result(side.paths.remove_directory(side.get_path("child"))); }},
    {"rename_directory",
     [](Side& side) { return discard_result(side.paths.rename(side.get_path("child"), side.get_path("new"))); }},
    // By id, because the wait for the job's lease of "child" would outlast the delay of the change.
    {"remove_inner",
     [](Side& side) { return discard_result(side.paths.get_client().remove_directory({side.child_id, "inner"})); }},
    {"move_inner",
     [](Side& side) {
       return discard_result(side.paths.get_client().rename({side.child_id, "inner"}, {side.directory_id, "new"}));
     }},
};

template <class T, class Describe>
Task<std::string> describe_result(Task<Result<T>> task, Describe describe) {
  const Result<T> result = co_await task;
  co_return result ? fmt::format("{}", describe(*result)) : std::string(get_error_name(result.error().code));
}

Task<std::string> describe_attributes(Task<Result<Attributes>> task) {
  return describe_result(std::move(task), [](const Attributes& attributes) {
    return fmt::format("file_id={} data_version={}", attributes.file_id(), attributes.data_version());
  });
}

Task<std::string> describe_link_count_and_times(Task<Result<Attributes>> task) {
  return describe_result(std::move(task), [](const Attributes& attributes) {
    return fmt::format("link_count={} modify_time={} change_time={}", attributes.link_count(), attributes.modify_time(),
                       attributes.change_time());
  });
}

// For a change that a case uses as its read: it fails with kNotFound once it has succeeded.
template <class T>
Task<std::string> describe_refusal(Task<Result<T>> task) {
  const Result<T> result = co_await task;
  co_return std::string(get_error_name(result ? ErrorCode::kNotFound : result.error().code));
}

Task<std::string> replace_child(Side& side) {
  EXPECT_OK(co_await side.paths.create_directories(side.get_path("empty")));
  co_return co_await describe_refusal(side.paths.rename(side.get_path("empty"), side.get_path("child")));
}

// Calls by file id take no lease of that directory.
Task<std::string> create_and_unlink_by_id(Side& side) {
  Client& client = side.paths.get_client();
  const EntryName name{side.child_id, "temporary"};
  const Result<Attributes> file = co_await client.create(name, NewFile());
  if (!file) co_return std::string(get_error_name(file.error().code));
  EXPECT_OK(co_await client.unlink(name));
  co_return "created";
}

Task<std::string> create_cycle_by_id(Side& side) {
  return describe_refusal(side.paths.get_client().rename({side.directory_id, "child"}, {side.inner_id, "child"}));
}

Task<std::string> change_mode(Side& side) {
  return describe_result(side.paths.get_client().set_attributes(side.file_id, {.mode = 0600}),
                         [](const Attributes& attributes) { return attributes.link_count(); });
}

// The calls before the read of the link count may overtake the job's change.
Task<std::string> link_and_count(Side& side) {
  Client& client = side.paths.get_client();
  EXPECT_OK(co_await side.paths.link(side.get_path("first"), side.get_path("input")));
  EXPECT_OK(co_await side.paths.unlink(side.get_path("input")));
  co_return co_await describe_result(client.get_attributes(side.file_id, /*shows_link_count=*/true),
                                     [](const Attributes& attributes) { return attributes.link_count(); });
}

const std::map<std::string, Task<std::string> (*)(Side&)> kReads{
    {"link_and_count", link_and_count},
    {"chmod", change_mode},
    {"rmdir", [](Side& side) { return describe_refusal(side.paths.remove_directory(side.get_path("child"))); }},
    {"replace_child", replace_child},
    {"create_and_unlink_by_id", create_and_unlink_by_id},
    {"create_cycle_by_id", create_cycle_by_id},
    {"list_by_id",
     [](Side& side) {
       return describe_result(side.paths.get_client().list_directory(side.child_id), std::ranges::size);
     }},
    {"stat_other_link",
     [](Side& side) { return describe_link_count_and_times(side.paths.get_attributes(side.get_path("first"))); }},
    {"stat_directory",
     [](Side& side) { return describe_link_count_and_times(side.paths.get_attributes(side.directory)); }},
    {"stat", [](Side& side) { return describe_attributes(side.paths.get_attributes(side.get_path("file"))); }},
    {"stat_new", [](Side& side) { return describe_attributes(side.paths.get_attributes(side.get_path("new"))); }},
    {"fstat", [](Side& side) { return describe_attributes(side.paths.get_client().get_attributes(side.file_id)); }},
    {"get_xattr",
     [](Side& side) {
       return describe_result(side.paths.get_client().get_xattr(side.file_id, "user.a"), std::identity());
     }},
    {"list", [](Side& side) { return describe_result(side.paths.list_directory(side.directory), std::ranges::size); }},
    {"lease",
     [](Side& side) { return describe_result(side.paths.resolve_directory(side.get_path("child")), std::identity()); }},
};

struct Case {
  std::string change;
  std::string read;
  bool hides_link_counts = false;  // Both clients, as a mount does.
};

void PrintTo(const Case& test_case, std::ostream* output) { *output << test_case.change << "_" << test_case.read; }

enum class Fault : uint8_t { kNone, kSlowServer, kCrash, kGrowth };

// Returns whether the change has taken effect.
bool run_case(const Case& test_case, uint64_t seed, Fault fault) {
  SimulatedCluster cluster({.seed = seed, .server = {.cluster_id = 1}});
  Simulator& simulator = cluster.get_simulator();
  ClientOptions options = cluster.get_options().client;
  options.shows_read_link_counts = options.shows_changed_link_counts = !test_case.hides_link_counts;
  SimulatedClient& job_machine = cluster.add_client(options);
  Side job{PathClient(job_machine.get_client()), fmt::format("/{}", seed)};
  Side retry{PathClient(cluster.add_client(options).get_client()), job.directory};
  job.child_id = retry.child_id = cluster.run_task(job.paths.create_directories(job.get_path("child"))).value();
  if (test_case.change.ends_with("_inner")) {
    retry.inner_id = cluster.run_task(job.paths.create_directories(job.get_path("child/inner"))).value();
    job.directory_id = retry.directory_id = cluster.run_task(job.paths.resolve_directory(job.directory)).value();
  }
  EXPECT_OK(cluster.run_task(job.paths.create_file(job.get_path("other"))));
  job.file_id = get_file_id(cluster.run_task(job.paths.create_file(job.get_path("first"), Buffer("data"))).value());
  retry.file_id = job.file_id;
  EXPECT_OK(cluster.run_task(job.paths.link(job.get_path("first"), job.get_path("file"))));
  job.file = cluster.run_task(job.paths.open_file(job.get_path("file"))).value();
  cluster.run_task(write_and_flush(*job.file, 100'000));  // Opens the connection for large writes.
  simulator.run_for(3s);
  const auto read_state = [&] { return cluster.run_task(kReads.at(test_case.read)(retry)); };
  const std::string initial_state = read_state();
  contact_shards(cluster, job_machine.get_client());

  // A paused client stands for one that has ended: it sends no reset.
  SimulatedServer& server = cluster.get_server(simulator.generate_integer(0, 3));
  if (fault == Fault::kSlowServer || fault == Fault::kCrash)
    cluster.get_network().set_send_delay(server.get_process(), 30ms);
  cluster.get_network().set_send_delay(job_machine.get_process(), 100ms);
  TaskScope tasks;
  if (fault == Fault::kGrowth) EXPECT_OK(cluster.run_task(cluster.add_servers(2)));
  tasks.spawn(kChanges.at(test_case.change)(job));
  if (simulator.generate_boolean(0.5)) read_state();
  simulator.run_for(simulator.generate_duration(0ms, 400ms));
  job_machine.get_process().pause();
  Timer crash_timer(simulator);
  if (fault == Fault::kCrash) crash_timer.start(simulator.generate_duration(0ms, 200ms), [&] { server.crash(); });

  const std::string state = read_state();
  simulator.run_for(10s);
  EXPECT_EQ(read_state(), state) << "seed=" << seed;
  return state != initial_state;
}

class DelayedChangeTest : public testing::TestWithParam<Case> {};

TEST_P(DelayedChangeTest, FirstReadAfterTheEndOfTheClientIsFinal) {
  constexpr int kSeedCount = 40;
  int effect_count = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed)
    effect_count += int{run_case(GetParam(), seed, static_cast<Fault>(seed % 4))};
  EXPECT_GT(effect_count, 0);
  EXPECT_LT(effect_count, kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(, DelayedChangeTest,
                         testing::Values(Case{"write", "stat"}, Case{"large_write", "fstat"}, Case{"truncate", "fstat"},
                                         Case{"truncate", "stat"}, Case{"punch_hole", "fstat"},
                                         Case{"set_xattr", "get_xattr"}, Case{"create", "stat_new"},
                                         Case{"create", "list"}, Case{"link", "stat_new"}, Case{"link", "list"},
                                         Case{"unlink", "stat"}, Case{"unlink", "list"}, Case{"rename", "stat"},
                                         Case{"rename", "stat_new"}, Case{"replace", "stat"}, Case{"rmdir", "lease"},
                                         Case{"rename_directory", "lease"}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Attributes, DelayedChangeTest,
                         testing::Values(Case{"link", "stat_other_link"}, Case{"unlink", "stat_other_link"},
                                         Case{"rename", "stat_other_link"}, Case{"replace", "stat_other_link"},
                                         Case{"create", "stat_directory"}, Case{"link", "stat_directory"},
                                         Case{"unlink", "stat_directory"}, Case{"rmdir", "stat_directory"},
                                         Case{"link", "chmod"}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(HiddenLinkCount, DelayedChangeTest,
                         testing::Values(Case{"link", "link_and_count", true}, Case{"unlink", "link_and_count", true},
                                         Case{"link", "stat_new", true}, Case{"unlink", "stat", true},
                                         Case{"rename", "stat", true}, Case{"rename", "stat_new", true},
                                         Case{"truncate", "stat", true}, Case{"link", "list", true},
                                         Case{"replace", "stat", true}, Case{"rename_directory", "lease", true}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Directories, DelayedChangeTest,
                         testing::Values(Case{"remove_inner", "rmdir"}, Case{"move_inner", "rmdir"},
                                         Case{"remove_inner", "replace_child"},
                                         Case{"move_inner", "create_cycle_by_id"}, Case{"rmdir", "list_by_id"},
                                         Case{"rmdir", "create_and_unlink_by_id"}),
                         testing::PrintToStringParamName());

class SenderConfirmationTest : public ClientFixture {
 protected:
  SenderConfirmationTest() : ClientFixture({.server = {.cluster_id = 1}}) {}

  void SetUp() override {
    ASSERT_OK(run_task(first_.write_file("/file", Buffer("data"))));
    ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
  }

  std::unique_ptr<OpenFile> file_;
  std::optional<Status> status_;
  TaskScope tasks_;
};

TEST_F(SenderConfirmationTest, OnlyTheFirstChangeAfterAnotherClientsAccessIsConfirmed) {
  const uint64_t initial_count = count_new_events("sender.confirmed");
  ASSERT_OK(run_task(file_->truncate(3)));
  EXPECT_EQ(count_new_events("sender.confirmed"), initial_count);
  ASSERT_OK(run_task(second_.get_attributes("/file")));
  for (const uint64_t size : {2, 1}) ASSERT_OK(run_task(file_->truncate(size)));
  EXPECT_EQ(count_new_events("sender.confirmed"), initial_count + 1);
}

TEST_F(SenderConfirmationTest, PausedSenderDelaysAReaderByAtMostTheLifetimeAndSucceedsLater) {
  ASSERT_OK(run_task(second_.get_attributes("/file")));
  tasks_.spawn(store_result(file_->truncate(1), status_));
  first_machine_.get_process().pause();
  simulator_.run_for(100ms);
  const Instant start_time = simulator_.get_time();
  EXPECT_EQ(describe_content(run_task(second_.read_file("/file"))), "data");
  EXPECT_LT(simulator_.get_time() - start_time, kRequestLifetime);
  EXPECT_GT(count_new_events("sender.reservation_awaited"), 0);
  EXPECT_EQ(count_new_events("sender.confirmation_failed"), 1);
  first_machine_.get_process().resume();
  run_task(tasks_.wait_until_empty());
  EXPECT_OK(*status_);
  EXPECT_EQ(describe_content(run_task(second_.read_file("/file"))), "d");
}

// The delay begins at each step of the unlink, so also between the lookup of the directory and the change.
TEST_F(SenderConfirmationTest, UnlinkThatOutlastsItsLeaseDoesNotFollowAFailedRemoveDirectory) {
  SimulatedProcess& process = first_machine_.get_process();
  for (Duration offset = 0us; offset < 2ms; offset += 50us) {
    const std::string directory = fmt::format("/{}", offset / 1us);
    ASSERT_OK(run_task(first_.create_directory(directory)));
    ASSERT_OK(run_task(first_.create_file(directory + "/file")));
    simulator_.run_for(5s);  // The lease expires.
    tasks_.spawn(store_result(first_.unlink(directory + "/file"), status_));
    simulator_.run_for(offset);
    cluster_.get_network().set_send_delay(process, kRequestLifetime - 100ms);
    simulator_.run_for(10ms);
    process.pause();
    const Status removal = run_task(second_.remove_directory(directory));
    simulator_.run_for(5s);
    EXPECT_EQ(run_task(second_.get_attributes(directory + "/file")).has_value(), !removal) << directory;
    cluster_.get_network().set_send_delay(process, 0s);
    process.resume();
    run_task(tasks_.wait_until_empty());
  }
}

Task<> repeat_mode_changes(Client& client, FileId file_id) {
  for (uint32_t index = 0;; ++index) EXPECT_OK(co_await client.set_attributes(file_id, {.mode = 0700 + index % 2}));
}

TEST_F(SenderConfirmationTest, AttributeChangesOfAnAncestorDoNotStarveARename) {
  const FileId directory_id = run_task(first_.create_directories("/done")).value();
  ASSERT_OK(run_task(first_.create_directories("/incoming/run")));
  TaskScope changes;
  for (int index = 0; index < 64; ++index) {
    SimulatedClient& machine = cluster_.add_client();
    cluster_.get_network().set_send_delay(machine.get_process(), 10ms + index * 100us);
    changes.spawn(repeat_mode_changes(machine.get_client(), directory_id));
  }
  simulator_.run_for(3s);
  const Instant start_time = simulator_.get_time();
  EXPECT_OK(run_task(first_.rename("/incoming/run", "/done/run")));
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
}

TEST_F(SenderConfirmationTest, QueuedBlocksOfASlowWriterDoNotDelayAReader) {
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 1'000'000);
  ASSERT_OK(run_task(file_->write(0, Buffer(std::string(3 * kTransferBlockBytes, 's')))));
  tasks_.spawn(store_result(file_->flush(), status_));
  for (int index = 0; index < 200 && !status_; ++index) {
    const Instant start_time = simulator_.get_time();
    ASSERT_OK(run_task(second_.get_attributes("/file")));
    EXPECT_LT(simulator_.get_time() - start_time, 500ms);
    simulator_.run_for(100ms);
  }
  ASSERT_TRUE(status_);
  EXPECT_OK(*status_);
}

TEST_F(SenderConfirmationTest, SmallWritesBetweenUploadsOnASlowLinkAreSentOnceBesideAReader) {
  constexpr uint64_t kBlockCount = 16;
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 12'500'000);
  const Instant start_time = simulator_.get_time();
  const auto write_blocks = [this]() -> Task<Status> {
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      HLFS_CO_TRY(
          co_await file_->write((index + 1) * kTransferBlockBytes, Buffer(std::string(kTransferBlockBytes, 'l'))));
      HLFS_CO_TRY(co_await file_->write(index * 1000, Buffer("index")));
    }
    co_return co_await file_->flush();
  };
  tasks_.spawn(store_result(write_blocks(), status_));
  while (!status_) {
    ASSERT_OK(run_task(second_.get_attributes("/file")));
    simulator_.run_for(100ms);
  }
  EXPECT_OK(*status_);
  EXPECT_LT(to_seconds(simulator_.get_time() - start_time), 1.2 * kBlockCount * kTransferBlockBytes / 12'500'000);
}

TEST_F(SenderConfirmationTest, SmallWritesThatFillASlowLinkFinishBesideAReader) {
  ASSERT_OK(run_task(file_->truncate(kTransferBlockBytes)));
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 125'000);
  for (uint64_t index = 0; index < 60; ++index)
    ASSERT_OK(run_task(file_->write(index << 16, Buffer(std::string(16'000, 's')))));
  tasks_.spawn(store_result(file_->flush(), status_));
  for (const Instant deadline = simulator_.get_time() + 2min; !status_ && simulator_.get_time() < deadline;) {
    ASSERT_OK(run_task(second_.get_attributes("/file")));
    simulator_.run_for(500ms);
  }
  ASSERT_TRUE(status_);
  EXPECT_OK(*status_);
  EXPECT_GT(count_new_events("sender.confirmation_failed"), 0);
}

}  // namespace
}  // namespace hlfs
