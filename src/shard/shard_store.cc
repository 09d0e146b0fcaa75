#include "shard/shard_store.h"

namespace hlfs {
namespace {

bool is_cacheable(const std::optional<std::string>& value) { return !value || value->size() <= (5 << 10); }

}  // namespace

ScopeGuard ShardStore::track_file_writes(FileId file_id, std::set<std::string>& changed_keys) {
  HLFS_CHECK(tracked_files_.emplace(file_id, &changed_keys).second, "file_id={} is already tracked", file_id);
  return ScopeGuard([this, file_id] { tracked_files_.erase(file_id); });
}

void ShardStore::scan_merged(const PendingRows& pending_rows, const KeyValueReader& applied_rows,
                             std::string_view begin, std::string_view end, const RowVisitor& visitor,
                             LogIndex& dependency) {
  if (begin >= end) return;
  auto pending = pending_rows.lower_bound(begin);
  bool is_running = true;
  const auto visit_pending_row = [&] {
    const auto& [key, row] = *pending++;
    dependency = std::max(dependency, row.dependency);
    if (row.value) is_running = visitor(key, *row.value);
  };
  const auto visit_pending_rows_before = [&](std::string_view key) {
    while (is_running && pending != pending_rows.end() && pending->first < key) visit_pending_row();
  };
  applied_rows.scan(begin, end, [&](std::string_view key, std::string_view value) {
    visit_pending_rows_before(key);
    if (!is_running) return false;
    if (pending != pending_rows.end() && pending->first == key) {
      visit_pending_row();
    } else {
      is_running = visitor(key, value);
    }
    return is_running;
  });
  visit_pending_rows_before(end);
}

void ShardStore::add_pending_row(std::string key, PendingRow row) {
  if (!tracked_files_.empty() && is_file_key(key)) {
    if (const auto tracked = tracked_files_.find(parse_file_id(key)); tracked != tracked_files_.end()) {
      tracked->second->insert(key);
    }
  }
  const LogIndex index = row.index;
  const auto pending = pending_rows_.try_emplace(std::move(key)).first;
  row.determined_index = std::max(row.determined_index, pending->second.determined_index);
  pending->second = std::move(row);
  pending_order_.emplace_back(index, pending);
}

void ShardStore::drop_applied_rows() {
  const LogIndex applied_index = leadership_.get_applied_index();
  for (; !pending_order_.empty() && pending_order_.front().first <= applied_index; pending_order_.pop_front()) {
    const auto& [index, row] = pending_order_.front();
    if (row->second.index != index) continue;
    auto node = pending_rows_.extract(row);
    if (node.mapped().value && is_cacheable(node.mapped().value)) {
      cached_rows_.insert(std::move(node.key()), std::move(node.mapped().value));
    } else {
      cached_rows_.erase(node.key());
    }
  }
}

const std::optional<std::string>& ShardStore::read_applied_row(std::string_view key) {
  if (const auto* cached_row = cached_rows_.find(key)) return *cached_row;
  uncached_row_ = leadership_.get_rows().get(key);
  return is_cacheable(uncached_row_) ? cached_rows_.insert(std::string(key), std::move(uncached_row_)) : uncached_row_;
}

bool Batch::may_ignore_pending_writes(std::string_view key) const {
  const LogIndex applied_index = store_.leadership_.get_applied_index();
  const auto pending = store_.pending_rows_.find(key);
  return dependency_ <= applied_index && pending != store_.pending_rows_.end() &&
         pending->second.index > applied_index && pending->second.determined_index <= applied_index;
}

const std::optional<std::string>& Batch::read_row(std::string_view key, LogIndex& dependency) {
  if (reads_applied_rows_) return store_.uncached_row_ = store_.leadership_.get_rows().get(key);
  if (const auto written = writes_.find(key); written != writes_.end()) return written->second;
  const auto pending = store_.pending_rows_.find(key);
  if (pending == store_.pending_rows_.end()) return store_.read_applied_row(key);
  dependency = std::max(dependency, pending->second.dependency);
  return pending->second.value;
}

void Batch::scan(std::string_view begin, std::string_view end, const RowVisitor& visitor) {
  HLFS_CHECK(!reads_applied_rows_);
  ShardStore::scan_merged(store_.pending_rows_, store_.leadership_.get_rows(), begin, end, visitor, dependency_);
}

std::optional<QueueItem> Batch::find_first_item(Queue queue) {
  std::optional<QueueItem> item;
  scan_prefix(make_queue_prefix(queue), [&](std::string_view key, std::string_view /*value*/) {
    item = parse_queue_key(key);
    return false;
  });
  return item;
}

void Batch::enqueue(Queue queue, QueueItem item) {
  put_bytes(make_queue_key(queue, item), {});
  store_.get_queue_notifier(queue).notify_all();
}

void Batch::propose_writes(Urgency urgency, bool is_determined) {
  if (writes_.empty()) return;
  HLFS_CHECK(!reads_applied_rows_);
  store_.drop_applied_rows();
  command_.mutable_writes()->Reserve(static_cast<int>(writes_.size()));
  while (!writes_.empty()) {
    auto node = writes_.extract(writes_.begin());
    proto::RowWrite& write = *command_.add_writes();
    write.set_key(std::move(node.key()));
    if (node.mapped()) write.set_value(std::move(*node.mapped()));
  }
  const LogIndex index = store_.leadership_.propose(command_, urgency);
  for (proto::RowWrite& write : *command_.mutable_writes()) {
    ShardStore::PendingRow row{.index = index, .dependency = is_determined ? dependency_ : index};
    if (is_determined) row.determined_index = index;
    if (write.has_value()) row.value = std::move(*write.mutable_value());
    store_.add_pending_row(std::move(*write.mutable_key()), std::move(row));
  }
  command_.Clear();
  dependency_ = index;
}

RangeSnapshot::RangeSnapshot(Batch& rows, std::string_view begin, std::string end)
    : end_(std::move(end)),
      pending_rows_(rows.store_.pending_rows_.lower_bound(begin), rows.store_.pending_rows_.lower_bound(end_)),
      applied_rows_(rows.store_.leadership_.get_rows().create_snapshot()) {
  for (const auto& [key, row] : pending_rows_) rows.dependency_ = std::max(rows.dependency_, row.dependency);
}

void RangeSnapshot::scan_from(std::string_view begin, const RowVisitor& visitor) const {
  LogIndex ignored_dependency = 0;
  ShardStore::scan_merged(pending_rows_, *applied_rows_, begin, end_, visitor, ignored_dependency);
}

}  // namespace hlfs
