// Many more clients than the servers' links can serve: the links stay busy with useful bytes, and memory is bounded.
#include "client/path_client.h"
#include "common/event_counter.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr size_t kServerCount = 3;
constexpr size_t kBudgetBytes = 8 << 20;

class BulkOverloadTest : public testing::Test {
 protected:
  explicit BulkOverloadTest(uint32_t shards_per_server = 1, ReplicationOptions replication = {})
      : shards_per_server_(shards_per_server), replication_(replication) {}

  void limit_servers(int64_t bytes_per_second) {
    for (size_t index = 0; index < kServerCount; ++index) {
      network_.limit_bandwidth(cluster_.get_server(index).get_process(), bytes_per_second);
    }
  }
  void add_clients(size_t client_count) {
    for (size_t index = 0; index < client_count; ++index) cluster_.add_client();
  }
  void generate_content(size_t byte_count) {
    std::string bytes(byte_count, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(simulator_.generate_random()); });
    content_ = Buffer(std::move(bytes));
  }

  Task<Result<Attributes>> create_file(Client& client) {
    return client.create({kRootId, std::to_string(file_count_++)}, {}, content_);
  }
  Task<> write_file(Client& client) {
    EXPECT_OK(co_await create_file(client));
    ++finished_count_;
  }
  Task<> write_leased_path(Client& client) {
    PathClient paths(client);
    for (int round = 0; round < 10; ++round)
      EXPECT_OK(co_await paths.create_file(fmt::format("/run/{}", file_count_++), {}));
    EXPECT_OK(co_await paths.create_file(fmt::format("/run/{}", file_count_++), content_));
    ++finished_count_;
  }
  Task<> stream_file(Client& client) {
    const Result<Attributes> attributes = co_await client.create({kRootId, std::to_string(file_count_++)}, {});
    const std::unique_ptr<OpenFile> file = client.open_file(attributes.value()).value();
    for (size_t offset = 0; offset < content_.size(); offset += 1 << 20) {
      EXPECT_OK(co_await file->write(offset, content_.get_slice(offset, 1 << 20)));
    }
    EXPECT_OK(co_await file->flush());
    ++finished_count_;
  }
  Task<> read_file(Client& client, Attributes attributes, size_t offset) {
    const std::unique_ptr<OpenFile> file = client.open_file(attributes).value();
    const Result<Buffer> data = co_await file->read(offset, content_.size());
    EXPECT_OK(data);
    EXPECT_TRUE(data && data->get_view() == content_.get_view().substr(offset));
    ++finished_count_;
  }
  void start_writers(size_t files_per_client = 1) {
    for (SimulatedClient& client : cluster_.get_clients()) {
      for (size_t index = 0; index < files_per_client; ++index)
        client.get_tasks().spawn(write_file(client.get_client()));
    }
  }
  void start_readers(size_t offset = 0) {
    ASSERT_OK_AND_ASSIGN(const Attributes file, cluster_.run_task(create_file(cluster_.get_clients()[0].get_client())));
    for (SimulatedClient& client : cluster_.get_clients())
      client.get_tasks().spawn(read_file(client.get_client(), file, offset));
  }

  // Each operation needs one copy of the content on a link of `bytes_per_second`, and `copy_count` in the network.
  void check_efficiency(size_t operation_count, int64_t bytes_per_second, size_t copy_count) {
    const uint64_t initial_election_count = get_event_counts().at("raft.election_started");
    const uint64_t initial_bytes = network_.get_sent_bytes();
    const Duration duration = wait_for_operations(operation_count);
    const auto useful_bytes = static_cast<double>(operation_count * content_.size());
    const double goodput = useful_bytes / to_seconds(duration) / static_cast<double>(bytes_per_second);
    const double traffic =
        static_cast<double>(network_.get_sent_bytes() - initial_bytes) / static_cast<double>(copy_count) / useful_bytes;
    fmt::print("goodput={:.3f} traffic={:.3f} peak_admission_bytes={}\n", goodput, traffic, peak_admission_bytes_);
    EXPECT_GT(duration, cluster_.get_options().client.operation_timeout);
    EXPECT_GT(goodput, 0.85);
    EXPECT_LT(traffic, 1.1);
    EXPECT_LT(peak_admission_bytes_, 3 * kBudgetBytes);
    EXPECT_EQ(get_event_counts().at("raft.election_started"), initial_election_count);
  }

  Duration wait_for_operations(size_t operation_count) {
    const Instant start_time = simulator_.get_time();
    const auto has_finished = [&] {
      for (size_t index = 0; index < kServerCount; ++index) {
        Server* const server = cluster_.get_server(index).find_server();
        if (server != nullptr)
          peak_admission_bytes_ = std::max(peak_admission_bytes_, server->get_rpc().get_admission_bytes());
      }
      return finished_count_ >= operation_count;
    };
    EXPECT_TRUE(simulator_.run_until(has_finished, 10min)) << "finished_count=" << finished_count_;
    return simulator_.get_time() - start_time;
  }

  const uint32_t shards_per_server_;
  const ReplicationOptions replication_;
  SimulatedCluster cluster_{
      {.server_count = kServerCount,
       .shards_per_server = shards_per_server_,
       .server = {.cluster_id = 1, .replication = replication_, .flow = {.transfer_budget_bytes = kBudgetBytes}},
       .client = {.operation_timeout = 8s, .content_cache_bytes = 1}}};
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedNetwork& network_ = cluster_.get_network();
  Buffer content_;
  size_t file_count_ = 0;
  size_t finished_count_ = 0;
  size_t peak_admission_bytes_ = 0;
};

TEST_F(BulkOverloadTest, ThousandsOfClientsReadOneFile) {
  add_clients(3000);
  generate_content(1 << 20);
  limit_servers(62'500'000);
  start_readers();
  check_efficiency(3000, kServerCount * 62'500'000, 1);
}

TEST_F(BulkOverloadTest, FollowersServeARangeInsideABlob) {
  const ExpectedEvents events{"content.read_delegated"};
  add_clients(10);
  generate_content(1 << 20);
  limit_servers(62'500'000);
  start_readers(/*offset=*/100'000);
  wait_for_operations(10);
}

TEST_F(BulkOverloadTest, ClientsStartToWriteAtOnce) {
  add_clients(100);
  generate_content(2 << 20);
  limit_servers(12'500'000);
  start_writers();
  check_efficiency(100, 12'500'000, kServerCount);
}

TEST_F(BulkOverloadTest, UploadsThatOutlastTheLeaseOfTheirDirectoryAreSentOnce) {
  add_clients(100);
  generate_content(2 << 20);
  ASSERT_OK(cluster_.run_task(PathClient(cluster_.get_clients()[0].get_client()).create_directory("/run")));
  limit_servers(12'500'000);
  for (SimulatedClient& client : cluster_.get_clients())
    client.get_tasks().spawn(write_leased_path(client.get_client()));
  check_efficiency(100, 12'500'000, kServerCount);
}

TEST_F(BulkOverloadTest, SequentialWritersSendEachBlockOnce) {
  add_clients(8);
  generate_content(48 << 20);
  limit_servers(12'500'000);
  for (SimulatedClient& client : cluster_.get_clients()) client.get_tasks().spawn(stream_file(client.get_client()));
  wait_for_operations(8);
  EXPECT_LT(network_.get_sent_bytes(), 8 * content_.size() * kServerCount * 102 / 100);
}

TEST_F(BulkOverloadTest, FollowerWithSaturatedLinkReceivesEachBlobOnce) {
  add_clients(10);
  generate_content(2 << 20);
  network_.limit_bandwidth(cluster_.get_server(0).get_process(), 5'000'000);
  start_writers(5);
  check_efficiency(50, 5'000'000, kServerCount);
}

TEST_F(BulkOverloadTest, ReadsThatWaitedPastTheirTimeoutSurviveTheLossOfTheLeader) {
  add_clients(900);
  generate_content(1 << 20);
  limit_servers(12'500'000);
  start_readers();
  ASSERT_OK_AND_ASSIGN(const FileLocation location,
                       cluster_.run_task(cluster_.get_clients()[0].get_client().locate_file({kRootId, "0"})));
  simulator_.run_for(2 * cluster_.get_options().client.operation_timeout);
  ASSERT_LT(finished_count_, 750);
  cluster_.get_server(location.home).crash(CrashMode::kPowerLoss);
  wait_for_operations(900);
}

TEST_F(BulkOverloadTest, LeaderServesTheReadsThatItDelegatedToAPausedFollower) {
  const ExpectedEvents events{"content.read_delegated", "client.delegated_read_failed"};
  add_clients(300);
  generate_content(1 << 20);
  limit_servers(12'500'000);
  start_readers();
  ASSERT_OK_AND_ASSIGN(const FileLocation location,
                       cluster_.run_task(cluster_.get_clients()[0].get_client().locate_file({kRootId, "0"})));
  simulator_.run_for(1s);
  cluster_.get_server((location.home + 1) % kServerCount).get_process().pause();
  // Two links need 11.1 s.
  EXPECT_LT(wait_for_operations(300), 13s);
}

class ManyShardsOverloadTest : public BulkOverloadTest {
 protected:
  static constexpr size_t kBacklogBlobCount = 20;
  static constexpr size_t kBlobBytes = 100'000;

  ManyShardsOverloadTest() : BulkOverloadTest(8, {.maximum_late_transfer_bytes = kBacklogBlobCount * kBlobBytes}) {}

  Task<> fill_directory(Client& client, FileId directory_id) {
    while (true) {
      EXPECT_OK(co_await client.create({directory_id, std::to_string(file_count_++)}, {}, content_));
      ++finished_count_;
    }
  }
};

TEST_F(ManyShardsOverloadTest, BacklogsOfASlowFollowerShareOneLimit) {
  add_clients(1);
  generate_content(kBlobBytes);
  SimulatedClient& machine = cluster_.get_clients()[0];
  std::vector<FileId> directory_ids;
  while (directory_ids.size() < 100) {
    directory_ids.push_back(
        cluster_.run_task(PathClient(machine.get_client()).create_directories(fmt::format("/{}", directory_ids.size())))
            .value());
  }
  cluster_.get_server(0).get_drive().get_options().job_latency = 10s;
  for (const FileId directory_id : directory_ids)
    machine.get_tasks().spawn(fill_directory(machine.get_client(), directory_id));
  simulator_.run_for(900ms);
  // The other two servers have 16 backlogs. Each server may fill four, and add a blob to each that is empty.
  EXPECT_GT(finished_count_, 4 * kBacklogBlobCount);
  EXPECT_LE(finished_count_, 8 * kBacklogBlobCount + 16);
}

}  // namespace
}  // namespace hlfs
