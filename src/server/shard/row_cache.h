// The rows that a leader has proposed or recently read.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace hlfs {

// The latest version of a row. In a row that has no pending write, every index is at most the applied index.
struct RowVersion {
  std::optional<std::string> value;  // Absent: the row does not exist.
  LogIndex index = 0;                // Of the latest write.
  LogIndex dependency = 0;           // What a reader of the row waits for.
};

// One hash table holds the rows with pending (not yet applied) writes, and as many other rows and absences as fit in
// `capacity_bytes`. Every write passes through it, so what it holds is always current. The writes of
// transaction records enter the table only when such a record is read, and leave it once they are applied.
class RowCache {
 private:
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using NoSize = boost::intrusive::constant_time_size<false>;

 public:
  struct Row : RowVersion {
    std::string key;
    uint32_t pending_write_count = 0;
    bool is_referenced = false;  // Since the eviction last passed it.
    boost::intrusive::list_member_hook<AutoUnlink> eviction_hook;
    // A pending row is linked through one of these.
    boost::intrusive::list_member_hook<AutoUnlink> unsorted_hook;
    boost::intrusive::set_member_hook<AutoUnlink, boost::intrusive::optimize_size<true>> sorted_hook;
  };

 private:
  struct GetKey {
    using type = std::string_view;
    type operator()(const Row& row) const { return row.key; }
  };

 public:
  using SortedRows =
      boost::intrusive::set<Row, boost::intrusive::member_hook<Row, decltype(Row::sorted_hook), &Row::sorted_hook>,
                            boost::intrusive::key_of_value<GetKey>, NoSize>;

  explicit RowCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  static bool is_cacheable(std::string_view key, const std::optional<std::string>& value);

  // A result without a pending write is valid until the next insertion.
  const RowVersion* find_row(std::string_view key);
  // Requires that find_row(key) is nullptr, and is_cacheable(key, value).
  const RowVersion& insert_applied_row(std::string_view key, std::optional<std::string> value);
  // Writes are added in the order of their indexes.
  void add_pending_write(std::string key, RowVersion version);
  void release_applied_writes(LogIndex applied_index);
  // Evicts every row without a pending write if the cache was hardly used since the previous call.
  void shrink_if_idle();
  // Returns at least the pending rows with begin <= key < end. Iterators stay valid until the next write is added or
  // released.
  const SortedRows& sort_pending_rows(std::string_view begin, std::string_view end);

 private:
  template <auto Hook>
  using RowList =
      boost::intrusive::list<Row, boost::intrusive::member_hook<Row, decltype(Row::eviction_hook), Hook>, NoSize>;

  // With the hash, the growth of the table reads no row.
  struct Slot {
    size_t hash;
    std::unique_ptr<Row> row;
  };

  struct KeyFunctions {
    using is_transparent = void;
    static std::string_view get_key(std::string_view key) { return key; }
    static std::string_view get_key(const Slot& slot) { return slot.row->key; }
    size_t operator()(std::string_view key) const { return std::hash<std::string_view>()(key); }
    size_t operator()(const Slot& slot) const { return slot.hash; }
    bool operator()(const auto& left, const auto& right) const { return get_key(left) == get_key(right); }
  };

  using PendingWrites = std::deque<std::pair<LogIndex, Row*>>;  // In the order of their indexes.

  void insert_pending_write(PendingWrites& writes, std::string key, RowVersion version);
  void insert_record_writes();
  void release_writes(PendingWrites& writes, LogIndex applied_index);
  Row& insert_row(std::string key);
  void set_value(Row& row, std::optional<std::string> value);
  void erase_row(const Row& row);
  void evict_rows();

  size_t capacity_bytes_;
  size_t memory_bytes_ = 0;
  size_t recent_read_count_ = 0;
  boost::unordered_flat_set<Slot, KeyFunctions, KeyFunctions> rows_;
  RowList<&Row::eviction_hook> eviction_order_;  // Oldest first. May lack pending rows.
  PendingWrites pending_writes_;
  PendingWrites inserted_record_writes_;
  std::deque<std::pair<std::string, RowVersion>> later_record_writes_;  // They follow inserted_record_writes_.
  // By table id. Most of them are never scanned, and so never sorted.
  std::array<RowList<&Row::unsorted_hook>, 256> unsorted_rows_;
  SortedRows sorted_rows_;
};

}  // namespace hlfs
