// A Leadership without replicas, whose entries are applied only when the test says so.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "replication/leadership.h"

namespace hlfs {

class MemoryRows final : public KeyValueReader {
 public:
  std::optional<std::string> get(std::string_view key) const override {
    ++get_count;
    const auto found = values.find(key);
    return found == values.end() ? std::nullopt : std::optional(found->second);
  }
  void scan(std::string_view begin, std::string_view end, const RowVisitor& visitor) const override {
    for (auto row = values.lower_bound(begin); row != values.end() && row->first < end; ++row) {
      if (!visitor(row->first, row->second)) return;
    }
  }
  std::unique_ptr<KeyValueReader> create_snapshot() const override { return std::make_unique<MemoryRows>(*this); }

  std::map<std::string, std::string, std::less<>> values;
  mutable size_t get_count = 0;
};

class MemoryLeadership final : public Leadership {
 public:
  void apply_entries(LogIndex last_index) {
    while (applied_index_ < last_index) {
      for (const proto::RowWrite& write : commands.at(++applied_index_).writes()) {
        rows.values.erase(write.key());
        if (write.has_value()) rows.values.emplace(write.key(), write.value());
      }
    }
    applied_.notify_all();
  }
  void apply_all_entries() { apply_entries(get_next_index() - 1); }

  ShardId get_shard() const override { return ShardId{0}; }
  Term get_term() const override { return 1; }
  const KeyValueReader& get_rows() const override { return rows; }
  LogIndex get_applied_index() const override { return applied_index_; }
  LogIndex get_next_index() const override { return commands.size(); }
  LogIndex propose(const proto::Command& command, Urgency /*urgency*/) override {
    commands.push_back(command);
    return commands.size() - 1;
  }
  Task<> wait_until_applied(LogIndex index, Urgency /*urgency*/) override {
    while (applied_index_ < index) co_await applied_.wait();
  }
  bool has_lease() const override { return true; }
  Task<> confirm_term() override { co_return; }
  bool is_rebuilding_on(ServerId /*member*/) const override { return false; }
  bool are_members_caught_up() const override { return true; }
  bool has_quorum_with(std::span<const uint32_t> /*confirmed_followers*/) const override { return true; }
  std::optional<ServerId> select_reading_follower() override { return std::nullopt; }
  Instant get_contact_time() const override { return {}; }
  Instant get_availability_start() const override { return {}; }
  Instant get_predecessor_contact_time() const override { return predecessor_contact_time; }
  bool is_overloaded() const override { return false; }
  bool is_full() const override { return false; }
  bool is_reserve_low() const override { return false; }
  std::vector<ServerId> list_full_voters() const override { return {}; }
  bool is_short_of_space() const override { return false; }
  LogIndex get_flushed_index() const override { return applied_index_; }
  void request_flush() override {}
  void require_leader_space(uint64_t /*byte_count*/) override {}
  Task<Result<Upload>> upload_blob(Buffer /*content*/, bool /*is_move*/) override {
    co_return make_error(ErrorCode::kNotSupported);
  }
  Task<Result<Buffer>> export_blob(proto::BlobReference blob) override { return read_blob(blob, 0, blob.size()); }
  Task<Result<Buffer>> read_blob(proto::BlobReference /*blob*/, uint32_t /*offset*/, uint32_t /*length*/) override {
    co_return make_error(ErrorCode::kNotSupported);
  }

  MemoryRows rows;
  std::vector<proto::Command> commands{2};  // By log index. Entry 1 starts the term.
  Instant predecessor_contact_time;

 private:
  LogIndex applied_index_ = 1;
  Notifier applied_;
};

}  // namespace hlfs
