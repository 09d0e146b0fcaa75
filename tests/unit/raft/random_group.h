// RaftNodes with a random network and random disk latencies, and a stand-in for the cluster map. Checks the safety
// properties after every input of a node.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "raft/raft_node.h"

namespace hlfs {

class RandomGroup {
 public:
  static constexpr uint32_t kServerCount = 7;

  struct GroupRecord {
    std::vector<ServerId> members;
    std::set<ServerId> hosts;  // Includes the leaving members.
    uint64_t version = 1;
    uint64_t settled_version = 0;
  };
  struct Disk {
    RaftNode::DurableState state;
    GroupRecord record;
  };
  // A confirmation round of `term`, and the highest term with a leader at its request.
  struct Read {
    Term term = 0;
    uint64_t round = 0;
    Term elected_term = 0;
  };
  struct Server {
    bool is_running = false;
    uint64_t start_number = 0;
    Disk disk;
    std::optional<RaftNode> node;
    std::deque<proto::LogWrite> pending_writes;
    std::deque<Read> reads;
    LogIndex checked_index = 0;
  };

  RandomGroup(uint64_t seed, const RaftOptions& options, const std::vector<ServerId>& members)
      : random_(seed), options_(options), record_{members, {members.begin(), members.end()}} {
    for (uint32_t id = 0; id < kServerCount; ++id) {
      servers[id].disk.record = record_;
      start_server(id);
      if (servers[id].node) servers[id].node->bootstrap(members, now_);
    }
  }

  uint64_t generate_below(uint64_t limit) { return random_() % limit; }
  const GroupRecord& get_record() const { return record_; }
  LogIndex get_commit_index() const { return committed_.size(); }
  Instant get_time() const { return now_; }

  void start_server(uint32_t id) {
    if (!std::exchange(servers[id].is_running, true)) apply_record(id);
  }

  // Some of the unconfirmed writes survive.
  void crash_server(uint32_t id) {
    Server& server = servers[id];
    for (size_t count = generate_below(server.pending_writes.size() + 1); count > 0; --count) store_write(server);
    server.is_running = false;
    server.node.reset();
    server.pending_writes.clear();
  }

  void move_group(const std::vector<ServerId>& members) {
    record_.members = members;
    record_.hosts.insert(members.begin(), members.end());
    ++record_.version;
  }

  // Each message that a blocked link has held arrives now or never.
  void unblock_links() {
    blocked_links.clear();
    for (proto::RaftMessage& message : std::exchange(held_messages_, {})) {
      if (generate_below(4) != 0) messages_.emplace(now_, std::move(message));
    }
  }

  void run_step() {
    now_ += options_.tick_interval / kStepsPerTick;
    ++step_count_;
    while (!messages_.empty() && messages_.begin()->first <= now_) {
      proto::RaftMessage message = std::move(messages_.extract(messages_.begin()).mapped());
      const uint32_t id = message.receiver();
      if (blocked_links.contains({message.sender(), id})) {
        held_messages_.push_back(std::move(message));
        continue;
      }
      if (!servers[id].node) continue;
      servers[id].node->receive(std::move(message), now_);
      check_node(id);
    }
    for (uint32_t id = 0; id < kServerCount; ++id) {
      if (servers[id].is_running && generate_below(30) == 0) {
        servers[id].disk.record = record_;
        apply_record(id);
      }
      if (servers[id].node) run_node(id);
    }
  }

  std::string describe_group() const {
    std::string text = fmt::format("members={} version={} settled_version={}", fmt::join(record_.members, ","),
                                   record_.version, record_.settled_version);
    for (uint32_t id = 0; id < kServerCount; ++id) {
      if (servers[id].node)
        text += fmt::format("\nserver {}: {}", id, servers[id].node->get_status(now_).ShortDebugString());
    }
    return text;
  }

  std::array<Server, kServerCount> servers;
  std::set<std::pair<uint32_t, uint32_t>> blocked_links;  // Sender and receiver.
  uint64_t irregular_message_percent = 0;                 // Each for a loss, a repetition and a delay of up to 3 s.
  uint64_t proposal_percent = 10;                         // For each step.

 private:
  static constexpr int kStepsPerTick = 5;

  struct CommittedEntry {
    Term term = 0;
    std::string command;
    Term commit_term = 0;
  };

  Term get_elected_term() const { return leaders_.rbegin()->first; }

  void apply_record(uint32_t id) {
    Server& server = servers[id];
    const GroupRecord& record = server.disk.record;
    if (!record.hosts.contains(ServerId{id})) {
      server.node.reset();
      server.pending_writes.clear();
      server.disk.state = {};
      return;
    }
    if (!server.node) {
      server.node.emplace(ServerId{id}, options_, server.disk.state, random_(), now_);
      server.node->set_exit_detector([this](ServerId peer) { return !servers[peer].is_running && peer % 2 == 0; });
      server.start_number = ++start_count_;
      server.reads.clear();
      server.checked_index = 0;
    }
    server.node->set_placement(record.members, record.version, record.settled_version);
  }

  static void store_write(Server& server) {
    const proto::LogWrite& write = server.pending_writes.front();
    server.disk.state.term = write.term();
    server.disk.state.committed = decode_position(write.committed());
    server.disk.state.log.replay(write);
    server.pending_writes.pop_front();
  }

  void run_node(uint32_t id) {
    Server& server = servers[id];
    RaftNode& node = *server.node;
    if ((step_count_ + id) % kStepsPerTick == 0) node.tick(now_);
    while (!server.pending_writes.empty() && generate_below(2) == 0) {
      store_write(server);
      node.confirm_write(now_);
    }
    check_node(id);
    if (node.is_leading() && node.get_commit_index() >= node.get_term_start_index()) run_service(id);
    while (auto write = node.take_write(UINT64_MAX)) server.pending_writes.push_back(std::move(*write));
    const auto is_irregular = [this] { return generate_below(100) < irregular_message_percent; };
    for (const proto::RaftMessage& message : node.take_messages(now_)) {
      if (is_irregular()) continue;
      do {
        messages_.emplace(now_ + 1ms * generate_below(is_irregular() ? 3000 : 15), message);
      } while (is_irregular());
    }
  }

  void run_service(uint32_t id) {
    RaftNode& node = *servers[id].node;
    if (generate_below(100) < proposal_percent) {
      proto::LogEntry entry;
      entry.set_command(std::to_string(step_count_));
      node.propose(std::move(entry));
      node.release_entries();
    }
    if (node.has_lease(now_)) EXPECT_EQ(node.get_term(), get_elected_term()) << "lease of server " << id;
    if (generate_below(10) != 0) return;
    servers[id].reads.push_back({node.get_term(), node.request_confirmation(), get_elected_term()});
    std::vector<uint32_t> attesting_followers;
    for (uint32_t peer = 0; peer < kServerCount; ++peer) {
      if (servers[peer].node && servers[peer].node->attest_term(now_) == node.get_term())
        attesting_followers.push_back(peer);
    }
    if (node.has_quorum_with(attesting_followers)) EXPECT_EQ(node.get_term(), get_elected_term()) << "attestation";
    const proto::ReplicaStatus status = node.get_status(now_);
    if (node.has_lease(now_) && servers[id].disk.record.version == record_.version &&
        status.is_configuration_committed() && status.learners().empty() &&
        std::ranges::is_permutation(status.voters(), record_.members, {}, {}, &ServerId::value)) {
      record_.hosts = {record_.members.begin(), record_.members.end()};
      record_.settled_version = record_.version;
    }
  }

  void check_node(uint32_t id) {
    Server& server = servers[id];
    const RaftNode& node = *server.node;
    ASSERT_FALSE(node.has_diverged()) << "server " << id;
    while (server.checked_index < node.get_commit_index()) {
      const proto::LogEntry& entry = node.get_log().get_entry(++server.checked_index);
      if (server.checked_index > committed_.size())
        committed_.push_back({entry.term(), entry.command(), node.get_term()});
      const CommittedEntry& expected = committed_[server.checked_index - 1];
      ASSERT_TRUE(entry.term() == expected.term && entry.command() == expected.command)
          << "index=" << server.checked_index;
    }
    if (!node.is_leader()) return;
    const auto [leader, is_new] = leaders_.emplace(node.get_term(), server.start_number);
    ASSERT_EQ(leader->second, server.start_number) << "two leaders in term " << node.get_term();
    for (LogIndex index = 1; is_new && index <= committed_.size(); ++index) {
      const CommittedEntry& entry = committed_[index - 1];
      ASSERT_TRUE(entry.commit_term > node.get_term() || node.get_log().contains({entry.term, index}))
          << "leader " << id << " lacks index=" << index;
    }
    std::erase_if(server.reads, [&](const Read& read) { return read.term != node.get_term(); });
    for (; !server.reads.empty() && server.reads.front().round <= node.get_confirmed_round();
         server.reads.pop_front()) {
      ASSERT_EQ(server.reads.front().elected_term, node.get_term()) << "round of server " << id;
    }
  }

  std::mt19937_64 random_;
  const RaftOptions options_;
  GroupRecord record_;
  Instant now_{1h};
  uint64_t step_count_ = 0;
  uint64_t start_count_ = 0;
  std::multimap<Instant, proto::RaftMessage> messages_;  // By the time of delivery.
  std::map<Term, uint64_t> leaders_;                     // The values are start numbers.
  std::vector<proto::RaftMessage> held_messages_;
  std::vector<CommittedEntry> committed_;
};

}  // namespace hlfs
