// A group of RaftNodes whose messages, disks and clock the test controls step by step.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/check.h"
#include "raft/raft_node.h"

namespace hlfs {

class ScriptedGroup {
 public:
  using Filter = std::function<bool(const proto::RaftMessage&)>;

  struct Member {
    std::optional<RaftNode> node;
    RaftNode::DurableState disk;
    std::deque<proto::LogWrite> pending_writes;
    bool is_disk_stalled = false;
    bool is_isolated = false;
    bool is_paused = false;  // The node gets no tick.
  };

  // Bootstraps the voters 0 to `voter_count` - 1. Server 0 then leads.
  explicit ScriptedGroup(uint32_t voter_count, RaftOptions group_options = {}) : options(group_options) {
    std::vector<ServerId> voters;
    while (voters.size() < voter_count) voters.emplace_back(voters.size());
    for (const ServerId voter : voters) restart_node(voter).set_placement(voters, 0);
    for (const ServerId voter : voters) get_node(voter).bootstrap(voters, now);
    run_until_idle();
    // Leadership moves only where a test moves it.
    for (const ServerId voter : voters) get_node(voter).set_placement({}, 0);
    run_for(options.heartbeat_interval);
  }

  RaftNode& get_node(uint32_t id) { return *members.at(id).node; }
  LogIndex get_last_index(uint32_t id) { return get_node(id).get_log().get_last_index(); }

  // Loses the unconfirmed writes. Also starts a new server.
  RaftNode& restart_node(uint32_t id) {
    Member& member = members[id];
    member.pending_writes.clear();
    member.node.emplace(ServerId{id}, options, member.disk, ++seed_, now).set_placement({}, 0);
    return *member.node;
  }

  void set_placement(const std::vector<uint32_t>& servers, uint64_t version) {
    for (auto& [id, member] : members) member.node->set_placement({servers.begin(), servers.end()}, version);
  }

  LogIndex propose(uint32_t id, const std::string& command) {
    proto::LogEntry entry;
    entry.set_command(command);
    const LogIndex index = get_node(id).propose(entry);
    get_node(id).release_entries();
    return index;
  }

  // Delivers messages and completes writes until nothing is left to do. No time passes.
  void run_until_idle() {
    for (bool is_active = true; is_active;) {
      is_active = false;
      std::vector<proto::RaftMessage> messages;
      for (auto& [id, member] : members) {
        is_active |= run_disk(member);
        for (proto::RaftMessage& message : member.node->take_messages(now)) messages.push_back(std::move(message));
      }
      is_active |= !messages.empty();
      for (const proto::RaftMessage& message : messages) {
        const auto receiver = members.find(message.receiver());
        if (receiver == members.end() || receiver->second.is_isolated || members.at(message.sender()).is_isolated)
          continue;
        (should_hold && should_hold(message) ? held_messages : delivered_messages).push_back(message);
        if (!should_hold || !should_hold(message)) deliver(message);
      }
    }
  }

  void deliver(const proto::RaftMessage& message) { get_node(message.receiver()).receive(message, now); }

  void deliver_held_messages() {
    should_hold = {};
    for (const proto::RaftMessage& message : std::exchange(held_messages, {})) deliver(message);
    run_until_idle();
  }

  void run_for(Duration duration) {
    for (const Instant end = now + duration; now < end;) {
      run_until_idle();
      now += options.tick_interval;
      for (auto& [id, member] : members) {
        if (!member.is_paused) member.node->tick(now);
      }
      run_until_idle();
    }
  }

  // Runs until a server that is not isolated leads, and returns it.
  uint32_t wait_for_leader() {
    for (const Instant end = now + 10s; now < end; run_for(options.tick_interval)) {
      for (auto& [id, member] : members) {
        if (member.node->is_leading() && !member.is_isolated) return id;
      }
    }
    HLFS_CHECK(false, "no leader was elected");
    return 0;
  }

  // Runs until `id` leads, while no other server's vote requests arrive. `filter` holds further messages.
  void elect_leader(uint32_t id, const Filter& filter = {}) {
    should_hold = [=](const proto::RaftMessage& message) {
      return (message.has_vote_request() && message.sender() != id) || (filter && filter(message));
    };
    const Term term = get_node(id).is_leader() ? get_node(id).get_term() : 0;
    for (const Instant end = now + 10s; !get_node(id).is_leader() || get_node(id).get_term() == term;) {
      HLFS_CHECK(now < end, "server {} was not elected", id);
      run_for(options.tick_interval);
    }
    should_hold = filter;
    held_messages.clear();
  }

  RaftOptions options;
  Instant now{1h};
  std::map<uint32_t, Member> members;
  Filter should_hold;
  std::vector<proto::RaftMessage> held_messages;
  std::vector<proto::RaftMessage> delivered_messages;

 private:
  bool run_disk(Member& member) const {
    while (auto write = member.node->take_write(UINT64_MAX)) member.pending_writes.push_back(std::move(*write));
    if (member.is_disk_stalled || member.pending_writes.empty()) return false;
    for (const proto::LogWrite& write : std::exchange(member.pending_writes, {})) {
      member.disk.term = write.term();
      member.disk.log.replay(write);
      member.node->confirm_write(now);
    }
    return true;
  }

  uint64_t seed_ = 0;
};

}  // namespace hlfs
