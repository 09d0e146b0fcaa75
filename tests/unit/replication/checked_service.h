// A leader's service whose commands form a hash chain, so that any replica's rows identify its whole history.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "replication/leadership.h"
#include "runtime/runtime.h"

namespace hlfs {

class CheckedService;

struct ChainHead {
  uint64_t count = 0;
  uint64_t hash = 0;
};

ChainHead read_chain_head(const KeyValueReader& rows);
std::vector<proto::BlobReference> list_blob_rows(const KeyValueReader& rows);

// What all servers have done to one group. Violations are reported as test failures.
class GroupHistory {
 public:
  // Checks state machine safety: one hash per count.
  void record_applied(ChainHead head);
  // Checks election safety, leader completeness and lease exclusivity.
  void add_service(CheckedService& service);
  void remove_service(Term term) { services_.erase(term); }

  uint64_t get_applied_count() const { return hashes_.rbegin()->first; }
  size_t get_term_count() const { return terms_.size(); }
  // An operator has accepted the loss of the commands after `count`.
  void forget_after(uint64_t count) { hashes_.erase(hashes_.upper_bound(count), hashes_.end()); }

 private:
  std::map<uint64_t, uint64_t> hashes_{{0, 0}};
  std::set<Term> terms_;
  std::map<Term, CheckedService*> services_;
};

class CheckedService final : public LeaderService {
 public:
  CheckedService(Runtime& runtime, Leadership& leadership, GroupHistory& history);
  ~CheckedService() override;

  Leadership& get_leadership() { return leadership_; }
  // Runs `task` until the term ends.
  void spawn(Task<> task) { tasks_.spawn(std::move(task)); }

  // Appends `command` to the chain.
  LogIndex propose_command(proto::Command command, Urgency urgency = Urgency::kImmediate);
  Task<> write_row(std::string key, std::string value);
  Task<Result<proto::BlobReference>> add_blob(size_t size);
  Task<> delete_blob(proto::BlobId id);
  // Issues random commands, uploads and reads while `is_enabled`.
  Task<> run_random_operations(const bool& is_enabled);

 private:
  Task<> run_random_operation();
  Task<> check_blob(proto::BlobReference blob);

  Runtime& runtime_;
  Leadership& leadership_;
  GroupHistory& history_;
  ChainHead proposed_head_;
  TaskScope tasks_;
};

}  // namespace hlfs
