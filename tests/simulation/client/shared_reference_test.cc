// Many clients link, read and unlink one file. See namespace/link_count_order.h.
#include "admin/snapshot_admin.h"
#include "simulation/client/client_fixture.h"
#include "simulation/shard_contacts.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr Duration kRoundTrip = 2ms;

// A client that sends the requests of a mount.
struct Mount {
  explicit Mount(SimulatedClient& simulated_client) : machine(simulated_client), client(machine.get_client()) {}

  SimulatedClient& machine;
  Client& client;
  FileId directory_id;
  Semaphore inode_lock{1};
};

struct CallStatistics {
  int64_t count = 0;
  Duration maximum_duration{};

  int64_t get_maximum_round_trips() const { return maximum_duration / kRoundTrip; }
};

struct Load {
  bool reads_link_count = true;
  bool uses_inode_lock = true;
  CallStatistics changes;  // Without the wait for the inode's lock.
  CallStatistics lookups;
  CallStatistics stats;
};

class SharedReferenceTest : public ClientFixture {
 protected:
  SharedReferenceTest()
      : ClientFixture({.server_count = 9,
                       .server = {.cluster_id = 1},
                       .drive = {.log_latency = 10us},
                       .network = {.minimum_delay = kRoundTrip / 2, .maximum_delay = kRoundTrip / 2},
                       .creates_wide_directories = false}) {}

  Mount& add_mount() {
    ClientOptions options = cluster_.get_options().client;
    options.shows_read_link_counts = options.shows_changed_link_counts = false;
    Mount& mount = mounts_.emplace_back(cluster_.add_client(options));
    mount.directory_id =
        run_task(PathClient(mount.client).create_directories(fmt::format("/{}", mounts_.size()))).value();
    return mount;
  }
  // Also opens the connections, and acquires the grant of the mount's directory.
  Mount& add_connected_mount() {
    Mount& mount = add_mount();
    contact_shards(cluster_, mount.client);
    EXPECT_OK(run_task(start_link(mount, "first")));
    EXPECT_OK(run_task(mount.client.unlink({mount.directory_id, "first"})));
    return mount;
  }
  Task<Result<Attributes>> start_link(Mount& mount, std::string name) {
    return mount.client.link(source_, {mount.directory_id, std::move(name)}, file_id_);
  }
  Task<Result<Attributes>> read_link_count() { return first_.get_client().get_attributes(file_id_); }
  uint32_t find_holder(Mount& mount) {
    return mount.client.get_router().make_name_reference(mount.directory_id, "first").holder_hint();
  }
  void set_send_delay(Mount& mount, Duration delay) {
    cluster_.get_network().set_send_delay(mount.machine.get_process(), delay);
  }

  template <class T>
  Task<> measure_call(Task<Result<T>> call, CallStatistics& statistics, Semaphore* lock = nullptr) {
    ScopeGuard guard;
    if (lock != nullptr) guard = co_await lock->acquire();
    const Instant start_time = simulator_.get_time();
    const Result<T> result = co_await call;
    EXPECT_OK(result);
    ++statistics.count;
    statistics.maximum_duration = std::max(statistics.maximum_duration, simulator_.get_time() - start_time);
  }
  Task<> run_worker(Mount& mount, int index, Load& load) {
    Client& client = mount.client;
    const EntryName target{mount.directory_id, fmt::format("input_{}", index)};
    const EntryName renamed{mount.directory_id, fmt::format("renamed_{}", index)};
    Semaphore* const lock = load.uses_inode_lock ? &mount.inode_lock : nullptr;
    co_await sleep_for(simulator_, simulator_.generate_duration(0ms, 20ms));
    while (true) {
      co_await measure_call(client.lookup(source_), load.lookups);
      co_await measure_call(start_link(mount, target.name), load.changes, lock);
      if (load.reads_link_count) co_await measure_call(client.lookup(target, {.shows_link_count = true}), load.stats);
      if (renames_links_) co_await measure_call(client.rename(target, renamed), load.changes, lock);
      const EntryName& name = renames_links_ ? renamed : target;
      co_await measure_call(client.lookup(name), load.lookups);
      co_await measure_call(client.unlink(name, file_id_), load.changes, lock);
    }
  }
  void start_workers(Mount& mount, int count, Load& load) {
    for (int index = 0; index < count; ++index) tasks_.spawn(run_worker(mount, worker_count_++, load));
  }
  // Returns the changes per second.
  int64_t add_workers_and_measure_rate(int count_per_mount) {
    for (Mount& mount : mounts_) start_workers(mount, count_per_mount, load_);
    simulator_.run_for(50ms);
    const int64_t initial_count = load_.changes.count;
    simulator_.run_for(200ms);
    return (load_.changes.count - initial_count) * 5;
  }
  // Returns a mount whose directory has its holder on a server without a replica of the reference.
  Mount& add_remote_mount() {
    const auto members = cluster_.fetch_map().value()->shards(get_birth_shard(file_id_)).members();
    Mount* mount = &add_connected_mount();
    while (std::ranges::count(members, find_holder(*mount)) != 0) mount = &add_connected_mount();
    return *mount;
  }
  SimulatedProcess& get_home_process() { return cluster_.get_server(get_birth_shard(file_id_)).get_process(); }
  SimulatedProcess& get_holder_process(Mount& mount) { return cluster_.get_server(find_holder(mount)).get_process(); }

  const EntryName source_{kRootId, "reference"};
  const FileId file_id_ = get_file_id(run_task(first_.create_file("/reference", Buffer("ACGT"))).value());
  std::deque<Mount> mounts_;
  int worker_count_ = 0;
  bool renames_links_ = false;
  Load load_;
  Load slow_load_;
  TaskScope tasks_;
};

TEST_F(SharedReferenceTest, RateOf120MountsBesideStatsDoesNotFallAsWorkersAreAdded) {
  for (int index = 0; index < 120; ++index) add_connected_mount();
  const int64_t rate = add_workers_and_measure_rate(1);
  EXPECT_GT(rate, 4000);
  EXPECT_GT(add_workers_and_measure_rate(3), rate);
  EXPECT_LE(load_.changes.get_maximum_round_trips(), 6);
  EXPECT_LE(load_.lookups.get_maximum_round_trips(), 3);
  EXPECT_LE(load_.stats.get_maximum_round_trips(), 4);
  // About one wait for each call.
  const int64_t call_count = load_.changes.count + load_.lookups.count + load_.stats.count;
  EXPECT_LE(count_new_events("link_count.overtaking_waited") + count_new_events("link_count.observer_waited") +
                count_new_events("lock.waited"),
            call_count + worker_count_);
}

TEST_F(SharedReferenceTest, ChangesOf120MountsWithoutStatsWaitForNoOtherClient) {
  for (int index = 0; index < 120; ++index) add_connected_mount();
  const ExpectedEvents events{"sender.probed_during_prepares", "transaction.committed_in_parallel"};
  load_.reads_link_count = false;
  // Two lookups and two changes take less than 10 round trips on average.
  EXPECT_GT(add_workers_and_measure_rate(1), 120 * 2 * (1s / (10 * kRoundTrip)));
  EXPECT_LE(load_.changes.get_maximum_round_trips(), 4);
  EXPECT_LE(load_.lookups.get_maximum_round_trips(), 2);
  for (const char* name : {"link_count.overtaking_waited", "link_count.observer_waited", "sender.reservation_awaited"})
    EXPECT_EQ(count_new_events(name), 0) << name;
}

TEST_F(SharedReferenceTest, SlowClientDelaysOnlyTheReadsOfTheLinkCount) {
  const ExpectedEvents events{"link_count.change_overtaken", "link_count.observer_waited",
                              "link_count.reservation_waited"};
  renames_links_ = true;
  for (int index = 0; index < 3; ++index) add_connected_mount();
  set_send_delay(mounts_[0], 100ms);
  slow_load_.uses_inode_lock = false;
  for (int index = 0; index < 4; ++index) {
    start_workers(mounts_[0], 1, slow_load_);
    simulator_.run_for(30ms);
  }
  // A worker that waits in its stat would not show whether its next change waits too.
  Load stat_load;
  start_workers(mounts_[1], 4, stat_load);
  load_.reads_link_count = false;
  start_workers(mounts_[2], 1, load_);
  simulator_.run_for(3s);
  EXPECT_GE(slow_load_.changes.count, 20);
  EXPECT_LE(load_.changes.get_maximum_round_trips(), 8);
  EXPECT_LE(load_.lookups.get_maximum_round_trips(), 3);
  EXPECT_LT(stat_load.stats.maximum_duration, 100ms + 5 * kRoundTrip);
  tasks_.cancel_all();
}

TEST_F(SharedReferenceTest, SlowClientThatReturnsTheLinkCountDelaysNoOtherChange) {
  const ExpectedEvents events{"link_count.change_overtaken"};
  load_.reads_link_count = false;
  start_workers(add_connected_mount(), 1, load_);
  cluster_.get_network().set_send_delay(second_machine_.get_process(), 100ms);
  for (int index = 0; index < 3; ++index)
    ASSERT_OK(run_task(second_.link("/reference", fmt::format("/link_{}", index))));
  EXPECT_LE(load_.changes.get_maximum_round_trips(), 5);
}

TEST_F(SharedReferenceTest, ProvisionalLinkToASilentShardDelaysNoOtherChangeOrLookup) {
  Mount* blocked = &add_remote_mount();
  Mount* other = &add_connected_mount();
  while (find_holder(*other) == find_holder(*blocked)) other = &add_connected_mount();
  contact_shards(cluster_, blocked->client);
  cluster_.get_network().partition(get_home_process(), get_holder_process(*blocked));
  std::optional<Result<Attributes>> blocked_link;
  tasks_.spawn(store_result(start_link(*blocked, "first"), blocked_link));
  simulator_.run_for(10 * kRoundTrip);

  const ExpectedEvents events{"link_count.change_overtaken", "transaction.predecessor_overtaken"};
  load_.reads_link_count = false;
  start_workers(*other, 1, load_);
  simulator_.run_for(500ms);
  EXPECT_GE(load_.changes.count, 30);
  EXPECT_LE(load_.changes.get_maximum_round_trips(), 5);
  EXPECT_LE(load_.lookups.get_maximum_round_trips(), 3);
  EXPECT_FALSE(blocked_link);
  tasks_.cancel_all();
}

TEST_F(SharedReferenceTest, SlowParticipantDelaysOnlyTheFirstStat) {
  Mount& mount = add_remote_mount();
  cluster_.get_network().set_send_delay(get_holder_process(mount), 60ms);
  slow_load_.reads_link_count = false;
  start_workers(mount, 4, slow_load_);
  int delayed_count = 0;
  for (int index = 0; index < 200; ++index) {
    CallStatistics stats;
    run_task(measure_call(read_link_count(), stats));
    delayed_count += int{stats.get_maximum_round_trips() > 3};
    simulator_.run_for(5ms);
  }
  EXPECT_GE(slow_load_.changes.count, 5);
  EXPECT_LE(delayed_count, 1);
}

// The client ends after its first confirmation, and the prepare arrives after the lookup of the retry.
TEST_F(SharedReferenceTest, ConfirmationDuringThePreparesDoesNotCoverALateIntent) {
  const ExpectedEvents events{"sender.probed_during_prepares", "sender.confirmation_repeated",
                              "sender.confirmation_failed"};
  Mount& killed = add_remote_mount();
  const EntryName target{killed.directory_id, "link"};
  ASSERT_OK(run_task(second_.get_attributes(fmt::format("/{}", mounts_.size()))));  // Finds the holder.
  contact_shards(cluster_, killed.client);
  ASSERT_OK(run_task(read_link_count()));
  SimulatedNetwork& network = cluster_.get_network();
  network.get_options().reset_after_partition_probability = 0;
  network.partition_one_way(get_home_process(), get_holder_process(killed));
  std::optional<Result<Attributes>> link;
  tasks_.spawn(store_result(start_link(killed, target.name), link));
  simulator_.run_for(10 * kRoundTrip);
  killed.machine.get_process().pause();
  EXPECT_ERROR(run_task(second_.get_client().lookup(target)), ErrorCode::kNotFound);
  network.heal_all();
  simulator_.run_for(5s);
  EXPECT_ERROR(run_task(second_.get_client().lookup(target)), ErrorCode::kNotFound);
  EXPECT_EQ(run_task(read_link_count()).value().link_count(), 1);
  tasks_.cancel_all();
}

// The stat began before the end of the killed client, and waits only for the slow one.
TEST_F(SharedReferenceTest, OlderStatDoesNotSeeAnUnlinkThatOvertakesAKilledClientsLink) {
  const ExpectedEvents events{"link_count.overtaking_waited"};
  Mount& slow = add_connected_mount();
  Mount& killed = add_connected_mount();
  Mount& retry = add_connected_mount();
  ASSERT_OK(run_task(start_link(retry, "link")));
  std::optional<Result<Attributes>> slow_link;
  std::optional<Result<Attributes>> killed_link;
  std::optional<Result<Attributes>> stat;
  std::optional<Status> unlink;
  tasks_.spawn(store_result(start_link(slow, "link"), slow_link));
  set_send_delay(slow, 200ms);
  simulator_.run_for(50ms);
  tasks_.spawn(store_result(read_link_count(), stat));
  simulator_.run_for(50ms);
  tasks_.spawn(store_result(start_link(killed, "link"), killed_link));
  set_send_delay(killed, 1s);
  simulator_.run_for(50ms);
  killed.machine.get_process().pause();
  tasks_.spawn(store_result(retry.client.unlink({retry.directory_id, "link"}), unlink));
  simulator_.run_for(100ms);
  ASSERT_TRUE(stat && unlink);
  EXPECT_EQ(stat->value().link_count(), 3);
  EXPECT_EQ(run_task(read_link_count()).value().link_count(), 3);
  tasks_.cancel_all();
}

class SnapshotBesideReservationTest : public SharedReferenceTest {
 protected:
  // The unlink has no intent, so no snapshot waits for it. The answer to its probe arrives after 500 ms.
  void start_slow_unlink() {
    for (const char* name : {"slow", "fast"}) ASSERT_OK(run_task(slow_.client.link(name_, {slow_.directory_id, name})));
    ASSERT_EQ(get_link_count(), 3);
    tasks_.spawn(store_result(slow_.client.unlink({slow_.directory_id, "slow"}, id_), unlink_));
    set_send_delay(slow_, 500ms);
    simulator_.run_for(10 * kRoundTrip);
  }
  uint32_t get_link_count() { return run_task(first_.get_client().get_attributes(id_)).value().link_count(); }
  void overtake_and_create_snapshot() {
    const ExpectedEvents events{"link_count.change_overtaken"};
    ASSERT_OK(run_task(fast_.client.unlink({slow_.directory_id, "fast"}, id_)));
    ASSERT_OK(run_task(create_snapshot(cluster_.get_admin(), "first")));
    simulator_.run_for(5s);
  }

  Mount& slow_ = add_connected_mount();
  Mount& fast_ = add_connected_mount();
  const EntryName name_{slow_.directory_id, "file"};  // That directory is narrow.
  const FileId id_ = get_file_id(run_task(first_.create_file("/1/file")).value());
  std::optional<Status> unlink_;
};

TEST_F(SnapshotBesideReservationTest, UnlinkOfAKilledClientDoesNotFollowTheSnapshotOfALaterUnlink) {
  start_slow_unlink();
  slow_.machine.get_process().pause();
  overtake_and_create_snapshot();
  EXPECT_EQ(get_link_count(), 2);
  tasks_.cancel_all();
}

TEST_F(SnapshotBesideReservationTest, RequestOfAKilledClientDoesNotFollowASnapshot) {
  ASSERT_OK(run_task(slow_.client.link(name_, {slow_.directory_id, "slow"})));
  simulator_.run_for(10 * kRoundTrip);
  ASSERT_OK(run_task(slow_.client.lookup({slow_.directory_id, "slow"})));  // The unlink then needs no confirmation.
  set_send_delay(slow_, 500ms);
  tasks_.spawn(store_result(slow_.client.unlink({slow_.directory_id, "slow"}, id_), unlink_));
  simulator_.run_for(kRoundTrip);
  slow_.machine.get_process().pause();
  ASSERT_OK(run_task(create_snapshot(cluster_.get_admin(), "first")));
  simulator_.run_for(5s);
  EXPECT_EQ(get_link_count(), 2);
  tasks_.cancel_all();
}

TEST_F(SnapshotBesideReservationTest, FrequentSnapshotsDoNotProlongTheWaitOfAStat) {
  start_slow_unlink();
  std::optional<Result<Attributes>> attributes;
  tasks_.spawn(store_result(first_.get_client().get_attributes(id_), attributes));
  for (int index = 0; index < 10; ++index) {
    ASSERT_OK(run_task(create_snapshot(cluster_.get_admin(), std::to_string(index))));
    simulator_.run_for(250ms);
  }
  EXPECT_TRUE(attributes);
  simulator_.run_for(10s);
  EXPECT_OK(unlink_.value());
  EXPECT_EQ(get_link_count(), 2);
}

TEST_F(SnapshotBesideReservationTest, UnlinkOfASlowClientSucceedsAfterASecondConfirmation) {
  start_slow_unlink();
  overtake_and_create_snapshot();
  EXPECT_OK(unlink_.value());
  EXPECT_EQ(get_link_count(), 1);
}

}  // namespace
}  // namespace hlfs
