// Random faults against a group that changes between three and five voters. HLFS_FIRST_SEED and HLFS_SEED_COUNT select
// the runs, and SPDLOG_LEVEL=debug prints the faults.
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "random_group.h"
#include "support/expected_events.h"
#include "support/seed_range.h"

namespace hlfs {
namespace {

constexpr uint32_t kServerCount = RandomGroup::kServerCount;

std::vector<ServerId> list_servers(uint32_t count) {
  std::vector<ServerId> ids;
  while (ids.size() < count) ids.emplace_back(ids.size());
  return ids;
}

RaftOptions generate_options(uint64_t seed) {
  return {.exclusion_delay = std::array<Duration, 3>{300ms, 2s, 1h}[seed % 3],
          .maximum_append_bytes = seed % 2 == 0 ? 200U : 1U << 20};
}

class RandomFaults {
 public:
  explicit RandomFaults(uint64_t seed) : group_(seed, generate_options(seed), list_servers(seed % 5 == 0 ? 3 : 5)) {}

  void run_faults() {
    ASSERT_NO_FATAL_FAILURE(wait_until_settled());
    group_.irregular_message_percent = std::array{0, 2, 10, 25}[group_.generate_below(4)];
    const uint64_t fault_limit = group_.generate_below(3) == 0 ? 90 : 100;
    for (int count = 0; count < 60 && !testing::Test::HasFailure(); ++count) {
      group_.proposal_percent = group_.generate_below(3) == 0 ? 0 : 10;
      inject_fault(group_.generate_below(fault_limit));
      run_steps(group_.generate_below(group_.generate_below(2) == 0 ? 10 : 250));
    }
    heal_faults();
    group_.irregular_message_percent = 0;
    group_.proposal_percent = 10;
    group_.move_group(select_servers(5));
    ASSERT_NO_FATAL_FAILURE(wait_until_settled());
    check_availability();
    heal_faults();
    ASSERT_NO_FATAL_FAILURE(wait_until_settled());
    check_availability_after_shutdown();
  }

 private:
  // The one server whose disk may lack what it has promised.
  struct Damage {
    uint32_t server = 0;
    LogPosition lost_position;
  };

  std::vector<ServerId> select_servers(uint32_t count) {
    std::vector<ServerId> ids = list_servers(kServerCount);
    for (uint32_t index = 0; index < count; ++index)
      std::swap(ids[index], ids[index + group_.generate_below(kServerCount - index)]);
    ids.resize(count);
    return ids;
  }

  void run_step() {
    if (testing::Test::HasFailure()) return;
    group_.run_step();
    if (!damage_) return;
    const RandomGroup::Server& server = group_.servers[damage_->server];
    const bool is_removed = !group_.get_record().hosts.contains(ServerId{damage_->server}) && server.is_running &&
                            !server.node && server.disk.record.settled_version == group_.get_record().settled_version;
    const bool has_recovered = server.node && server.node->is_confirmed() &&
                               server.disk.state.term == server.node->get_term() &&
                               server.disk.state.log.get_last() >= damage_->lost_position;
    if (is_removed || has_recovered) damage_.reset();
  }

  void run_steps(uint64_t step_count) {
    while (step_count-- > 0) run_step();
  }

  template <class Predicate>
  void wait_until(int step_limit, Predicate predicate) {
    for (int count = 0; count < step_limit && !predicate(); ++count) run_step();
    ASSERT_TRUE(predicate()) << group_.describe_group();
  }

  void wait_until_settled() {
    const RandomGroup::GroupRecord& record = group_.get_record();
    wait_until(3000, [&] { return record.settled_version == record.version && !damage_; });
  }

  // Two voters fail, or all lose power and one does not return.
  void check_availability() {
    run_steps(400);
    const std::vector<ServerId>& members = group_.get_record().members;
    const uint64_t index = group_.generate_below(5);
    if (group_.generate_below(2) == 0) {
      restart_all_servers();
    } else {
      group_.crash_server(members[(index + 1 + group_.generate_below(4)) % 5]);
    }
    group_.crash_server(members[index]);
    wait_for_commits();
  }

  // The servers stop in any order and at any intervals, possibly during a move, and one does not return.
  void check_availability_after_shutdown() {
    run_steps(400);
    if (group_.generate_below(2) == 0) group_.move_group(select_servers(5));
    const uint64_t step_limit = group_.generate_below(2) == 0 ? 20 : 300;
    for (const ServerId id : select_servers(kServerCount)) {
      run_steps(group_.generate_below(step_limit));
      group_.crash_server(id);
    }
    heal_faults();
    group_.crash_server(group_.generate_below(kServerCount));
    wait_for_commits();
  }

  void wait_for_commits() {
    const LogIndex commit_index = group_.get_commit_index();
    wait_until(600, [&] { return group_.get_commit_index() > commit_index + 10; });
  }

  void heal_faults() {
    group_.unblock_links();
    for (uint32_t id = 0; id < kServerCount; ++id) group_.start_server(id);
  }

  void restart_all_servers() {
    for (uint32_t id = 0; id < kServerCount; ++id) group_.crash_server(id);
    for (uint32_t id = 0; id < kServerCount; ++id) group_.start_server(id);
  }

  void partition_servers(const std::vector<ServerId>& side, bool is_one_way) {
    for (uint32_t other = 0; other < kServerCount; ++other) {
      if (contains_id(side, other)) continue;
      for (const ServerId id : side) {
        group_.blocked_links.emplace(id, other);
        if (!is_one_way) group_.blocked_links.emplace(other, id);
      }
    }
  }

  void damage_disk(uint32_t id) {
    group_.crash_server(id);
    RandomGroup::Disk& disk = group_.servers[id].disk;
    damage_ = {id, std::max(disk.state.log.get_last(), damage_.value_or(Damage()).lost_position)};
    const std::vector<RandomGroup::Disk>& images = images_[id];
    if (images.empty() || group_.generate_below(4) == 0) {
      disk = {.record = group_.get_record()};
    } else {
      disk = group_.generate_below(2) == 0 ? images.back() : images[group_.generate_below(images.size())];
    }
    group_.start_server(id);
  }

  // Member 1 campaigns, and member 2 forgets its vote for it. Member 3 gets the request only after it has answered
  // the probe of member 2, and then forms a partition with member 1. Independent faults rarely do this.
  void erase_vote() {
    heal_faults();
    const std::vector<ServerId> members = group_.get_record().members;
    if (damage_ || members.size() < 5) return;
    const auto leads = [&](ServerId id) { return group_.servers[id].node && group_.servers[id].node->is_leading(); };
    if (!leads(members[0]) || !group_.servers[members[0]].node->is_voter(members[1])) return;
    const ServerId candidate = members[1];
    images_[members[2]].push_back(group_.servers[members[2]].disk);
    group_.servers[members[0]].node->transfer_leadership(candidate, group_.get_time());
    for (const size_t index : {0, 3, 4}) group_.blocked_links.emplace(candidate, members[index]);
    run_steps(10);
    damage_disk(members[2]);
    run_steps(10 + group_.generate_below(130));
    group_.unblock_links();
    partition_servers({candidate, members[3]}, /*is_one_way=*/false);
    run_steps(250);
  }

  void inject_fault(uint64_t choice) {
    const auto id = static_cast<uint32_t>(group_.generate_below(kServerCount));
    if (spdlog::should_log(spdlog::level::debug))
      spdlog::debug("{}\nfault={} server={}", group_.describe_group(), choice, id);
    if (choice < 20) {
      heal_faults();
    } else if (choice < 32) {
      group_.crash_server(id);
      if (choice < 27) group_.start_server(id);
    } else if (choice < 37) {
      restart_all_servers();
      if (choice < 35) group_.crash_server(id);
    } else if (choice < 57) {
      group_.unblock_links();
      partition_servers(select_servers(1 + group_.generate_below(3)), /*is_one_way=*/choice < 41);
    } else if (choice < 62) {
      group_.blocked_links.emplace(id, group_.generate_below(kServerCount));
    } else if (choice < 68) {
      erase_vote();
    } else if (choice < 80) {
      damage_disk(damage_ ? damage_->server : id);
    } else if (choice < 90) {
      for (uint32_t other = 0; other < kServerCount; ++other) images_[other].push_back(group_.servers[other].disk);
    } else {
      group_.move_group(select_servers(choice < 93 ? 3 : 5));
    }
  }

  RandomGroup group_;
  std::optional<Damage> damage_;
  std::array<std::vector<RandomGroup::Disk>, kServerCount> images_;
};

TEST(RaftRandomFaultTest, GroupStaysSafeAndAvailable) {
  spdlog::cfg::load_env_levels();
  const ExpectedEvents events{"raft.joined_unconfirmed", "raft.confirmed_by_entry", "raft.voter_excluded",
                              "raft.recovered_behind_peers", "raft.passive_voter_excluded"};
  for (const uint64_t seed : list_seeds(300)) {
    RandomFaults(seed).run_faults();
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace hlfs
