#include "shard/row_cache.h"

#include <algorithm>
#include <utility>

#include "shard/keys.h"
#include "storage/key_value_reader.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumCachedValueBytes = 5 << 10;

size_t get_memory_bytes(const RowCache::Row& row) {
  return sizeof(row) + row.key.size() + (row.value ? row.value->size() : 0);
}

}  // namespace

bool RowCache::is_cacheable(std::string_view key, const std::optional<std::string>& value) {
  return !is_transaction_table(get_table_id(key)) && (!value || value->size() <= kMaximumCachedValueBytes);
}

const RowVersion* RowCache::find_row(std::string_view key) {
  if (is_transaction_table(get_table_id(key))) insert_record_writes();
  ++recent_read_count_;
  const auto found = rows_.find(key);
  if (found == rows_.end()) return nullptr;
  found->row->is_referenced = true;
  return found->row.get();
}

const RowVersion& RowCache::insert_applied_row(std::string_view key, std::optional<std::string> value) {
  Row& row = insert_row(std::string(key));
  set_value(row, std::move(value));
  eviction_order_.push_back(row);
  return row;
}

void RowCache::add_pending_write(std::string key, RowVersion version) {
  if (is_transaction_table(get_table_id(key))) {
    later_record_writes_.emplace_back(std::move(key), std::move(version));
  } else {
    insert_pending_write(pending_writes_, std::move(key), std::move(version));
  }
}

void RowCache::insert_record_writes() {
  for (auto& [key, version] : later_record_writes_) {
    insert_pending_write(inserted_record_writes_, std::move(key), std::move(version));
  }
  later_record_writes_.clear();
}

void RowCache::insert_pending_write(PendingWrites& writes, std::string key, RowVersion version) {
  const auto found = rows_.find(key);
  Row& row = found != rows_.end() ? *found->row : insert_row(std::move(key));
  set_value(row, std::move(version.value));
  row.index = version.index;
  row.dependency = version.dependency;
  if (row.pending_write_count++ == 0) unsorted_rows_.at(get_table_id(row.key)).push_back(row);
  writes.emplace_back(row.index, &row);
}

void RowCache::release_applied_writes(LogIndex applied_index) {
  release_writes(pending_writes_, applied_index);
  release_writes(inserted_record_writes_, applied_index);
  while (!later_record_writes_.empty() && later_record_writes_.front().second.index <= applied_index) {
    later_record_writes_.pop_front();
  }
}

void RowCache::release_writes(PendingWrites& writes, LogIndex applied_index) {
  for (; !writes.empty() && writes.front().first <= applied_index; writes.pop_front()) {
    Row& row = *writes.front().second;
    if (--row.pending_write_count > 0) continue;
    // A deleted row is rarely read again.
    if (!row.value || !is_cacheable(row.key, row.value)) {
      erase_row(row);
      continue;
    }
    row.unsorted_hook.unlink();
    row.sorted_hook.unlink();
    if (!row.eviction_hook.is_linked()) eviction_order_.push_back(row);
  }
}

void RowCache::shrink_if_idle() {
  constexpr size_t kMinimumReadCount = 1000;
  if (std::exchange(recent_read_count_, 0) >= kMinimumReadCount) return;
  eviction_order_.clear_and_dispose([this](const Row* row) {
    if (row->pending_write_count == 0) erase_row(*row);
  });
  rows_.rehash(0);
}

const RowCache::SortedRows& RowCache::sort_pending_rows(std::string_view begin, std::string_view end) {
  for (size_t table_id = get_table_id(begin); table_id <= get_table_id(end); ++table_id) {
    if (is_transaction_table(table_id)) insert_record_writes();
    unsorted_rows_.at(table_id).clear_and_dispose([this](Row* row) { sorted_rows_.insert(*row); });
  }
  return sorted_rows_;
}

RowCache::Row& RowCache::insert_row(std::string key) {
  evict_rows();
  auto row = std::make_unique<Row>();
  row->key = std::move(key);
  memory_bytes_ += get_memory_bytes(*row);
  const size_t hash = KeyFunctions()(row->key);
  return *rows_.insert({hash, std::move(row)}).first->row;
}

void RowCache::set_value(Row& row, std::optional<std::string> value) {
  memory_bytes_ -= get_memory_bytes(row);
  row.value = std::move(value);
  memory_bytes_ += get_memory_bytes(row);
}

void RowCache::erase_row(const Row& row) {
  memory_bytes_ -= get_memory_bytes(row);
  rows_.erase(rows_.find(row.key));
}

// The CLOCK policy. The step limit bounds the time of one insertion.
void RowCache::evict_rows() {
  constexpr int kMaximumStepCount = 64;
  for (int step = 0; step < kMaximumStepCount && memory_bytes_ > capacity_bytes_ && !eviction_order_.empty(); ++step) {
    Row& row = eviction_order_.front();
    eviction_order_.pop_front();
    if (row.pending_write_count > 0) continue;
    if (std::exchange(row.is_referenced, false)) {
      eviction_order_.push_back(row);
    } else {
      erase_row(row);
    }
  }
}

}  // namespace hlfs
