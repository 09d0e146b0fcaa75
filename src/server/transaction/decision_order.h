#pragma once

#include <map>
#include <utility>

#include "common/check.h"
#include "common/ids.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The undecided provisional transactions of each file, in log order. Recovery decides them in this order. So only the
// first of a file may reveal a decision that is not durable: its reply has a link count and a change time that depend
// on the order.
class DecisionOrder {
 public:
  using Key = std::pair<FileId, LogIndex>;
  struct Member {
    Instant proposal_time;
    uint64_t client_id = 0;
    Notifier became_first;
  };

  // The transaction stays a member until the guard is destroyed.
  ScopeGuard add_member(Key key, Instant proposal_time, uint64_t client_id) {
    HLFS_CHECK(!members_.contains(key), "file_id={} has two transactions at index={}", key.first, key.second);
    members_[key].proposal_time = proposal_time;
    members_[key].client_id = client_id;
    return ScopeGuard([this, key] {
      const auto next = members_.erase(members_.find(key));
      if (next != members_.end() && is_first(next->first)) next->second.became_first.notify_all();
    });
  }

  bool is_first(Key key) const { return find_first(key.first)->first == key; }
  bool has_other_client(FileId file_id, uint64_t client_id) const {
    for (auto member = find_first(file_id); member != members_.end() && member->first.first == file_id; ++member) {
      if (member->second.client_id != client_id) return true;
    }
    return false;
  }
  // The file must have a member.
  Instant get_oldest_proposal_time(FileId file_id) const { return find_first(file_id)->second.proposal_time; }
  Member& get_member(Key key) { return members_.at(key); }
  const std::map<Key, Member>& get_members() const { return members_; }

 private:
  std::map<Key, Member>::const_iterator find_first(FileId file_id) const { return members_.lower_bound({file_id, 0}); }

  std::map<Key, Member> members_;
};

}  // namespace hlfs
