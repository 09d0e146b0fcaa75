#include "shard/shard_store.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

// A server whose steps keep taking over 8 ms counts as slow, and transfers its leaderships.
constexpr size_t kPageRowCount = 256;
constexpr size_t kPageBytes = 256 << 10;
// Finding a row takes about as long as parsing this many bytes.
constexpr size_t kWorkBytesPerRow = 256;

// Overlays the rows from `pending` on, which is the first pending row with key >= `begin`.
template <class Iterator>
void scan_merged(Iterator pending, Iterator pending_end, const KeyValueReader& applied_rows, std::string_view begin,
                 std::string_view end, const RowVisitor& visitor, LogIndex& dependency) {
  if (begin >= end) return;
  bool is_running = true;
  const auto visit_pending_row = [&] {
    const auto& row = *pending++;
    dependency = std::max(dependency, row.dependency);
    if (row.value) is_running = visitor(row.key, *row.value);
  };
  const auto visit_pending_rows_before = [&](std::string_view key) {
    while (is_running && pending != pending_end && pending->key < key) visit_pending_row();
  };
  applied_rows.scan(begin, end, [&](std::string_view key, std::string_view value) {
    visit_pending_rows_before(key);
    if (!is_running) return false;
    if (pending != pending_end && pending->key == key) {
      visit_pending_row();
    } else {
      is_running = visitor(key, value);
    }
    return is_running;
  });
  visit_pending_rows_before(end);
}

}  // namespace

Task<> ShardStore::shrink_idle_cache(Runtime& runtime) {
  while (true) {
    co_await sleep_for(runtime, 10s);
    cache_.release_applied_writes(leadership_.get_applied_index());
    cache_.shrink_if_idle();
  }
}

ScopeGuard ShardStore::observe_file_writes(FileId file_id, WriteObserver observer) {
  return ScopeGuard(
      [this, entry = write_observers_.emplace(file_id, std::move(observer))] { write_observers_.erase(entry); });
}

ScopeGuard ShardStore::track_file_writes(FileId file_id, std::set<std::string>& changed_keys) {
  return observe_file_writes(file_id, [&changed_keys](const std::string& key, const auto& /*value*/) {
    if (is_file_key(key)) changed_keys.insert(key);
  });
}

void ShardStore::count_work(size_t value_bytes) { work_bytes_ += kWorkBytesPerRow + value_bytes; }

void ShardStore::add_pending_write(std::string key, RowVersion version) {
  if (!write_observers_.empty() && (is_file_key(key) || key.starts_with('E'))) {
    for (auto [entry, end] = write_observers_.equal_range(parse_file_id(key)); entry != end;) {
      const WriteObserver observer = (entry++)->second;
      observer(key, version.value);
    }
  }
  count_work(version.value ? version.value->size() : 0);
  cache_.add_pending_write(std::move(key), std::move(version));
}

const std::optional<std::string>& Batch::read_row(std::string_view key, LogIndex& dependency) {
  const std::optional<std::string>& value = find_row(key, dependency);
  store_.count_work(value ? value->size() : 0);
  return value;
}

const std::optional<std::string>& Batch::find_row(std::string_view key, LogIndex& dependency) {
  if (view_ != nullptr) return store_.uncached_row_ = view_->get_row(key);
  if (const auto written = writes_.find(key); written != writes_.end()) return written->second;
  if (const RowVersion* row = store_.cache_.find_row(key)) {
    dependency = std::max(dependency, row->dependency);
    return row->value;
  }
  std::optional<std::string> value = store_.leadership_.get_rows().get(key);
  if (!RowCache::is_cacheable(key, value)) return store_.uncached_row_ = std::move(value);
  return store_.cache_.insert_applied_row(key, std::move(value)).value;
}

template <class Visitor>
void Batch::scan_keys(std::string_view begin, std::string_view end, size_t row_limit, Visitor visitor) {
  size_t row_count = 0;
  const auto visit_key = [&](std::string_view key, std::optional<std::string_view> value) {
    if (row_count++ == row_limit) {
      HLFS_CHECK(!store_.asserts_scan_limits_, "a scan of table '{}' exceeds row_limit={}", key.front(), row_limit);
      count_event<"shard.scan_limit_exceeded">();
    }
    store_.count_work(value.value_or("").size());
    return visitor(key, value);
  };
  if (view_ != nullptr) return view_->scan_keys(begin, end, std::ref(visit_key));
  const RowCache::SortedRows& pending_rows = store_.cache_.sort_pending_rows(begin, end);
  scan_merged(pending_rows.lower_bound(begin), pending_rows.end(), store_.leadership_.get_rows(), begin, end,
              std::ref(visit_key), dependency_);
}

void Batch::scan(std::string_view begin, std::string_view end, const RowVisitor& visitor, size_t row_limit) {
  scan_keys(begin, end, row_limit, [&](std::string_view key, std::optional<std::string_view> value) {
    return !value || visitor(key, *value);
  });
}

void Batch::scan_page(std::string& cursor, std::string_view end, const RowVisitor& visitor) {
  size_t row_count = 0;
  size_t byte_count = 0;
  scan_keys(std::exchange(cursor, {}), end, kPageRowCount,
            [&](std::string_view key, std::optional<std::string_view> value) {
              byte_count += value.value_or("").size();
              const bool is_running =
                  (!value || visitor(key, *value)) && ++row_count < kPageRowCount && byte_count < kPageBytes;
              if (!is_running) cursor = make_next_key(key);
              return is_running;
            });
}

bool Batch::contains_prefix(std::string_view prefix) {
  bool is_found = false;
  scan_prefix(prefix, [&](std::string_view /*key*/, std::string_view /*value*/) {
    is_found = true;
    return false;
  });
  return is_found;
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

void Batch::propose_command(Urgency urgency, bool is_determined) {
  HLFS_CHECK(!writes_.empty() || command_.added_blobs_size() + command_.deleted_blobs_size() == 0,
             "blobs change without a row");
  if (writes_.empty()) return;
  if (store_.snapshot_hook_) store_.snapshot_hook_(*this);
  if (store_.proposal_hook_) store_.proposal_hook_(*this);
  store_.cache_.release_applied_writes(store_.leadership_.get_applied_index());
  command_.mutable_writes()->Swap(&store_.spare_writes_);
  while (!writes_.empty()) {
    auto node = writes_.extract(writes_.begin());
    proto::RowWrite& write = *command_.add_writes();
    write.mutable_key()->swap(node.key());
    if (node.mapped()) write.mutable_value()->swap(*node.mapped());
  }
  const LogIndex index = store_.leadership_.propose(command_, urgency);
  for (proto::RowWrite& write : *command_.mutable_writes()) {
    RowVersion version{.index = index, .dependency = is_determined ? dependency_ : index};
    if (write.has_value()) version.value = std::move(*write.mutable_value());
    store_.add_pending_write(std::move(*write.mutable_key()), std::move(version));
  }
  command_.Clear();
  command_.mutable_writes()->Swap(&store_.spare_writes_);
  dependency_ = index;
}

RangeSnapshot::RangeSnapshot(Batch& rows, std::string_view begin, std::string end) : end_(std::move(end)) {
  const Leadership& leadership = rows.store_.leadership_;
  KeyValueReader::RangeView view = leadership.get_rows().create_range_snapshot(begin, end_);
  applied_rows_ = std::move(view.rows);
  memory_bytes_ = view.memory_bytes;
  rows.store_.cache_.release_applied_writes(leadership.get_applied_index());
  const RowCache::SortedRows& pending_rows = rows.store_.cache_.sort_pending_rows(begin, end_);
  for (auto row = pending_rows.lower_bound(begin); row != pending_rows.end() && row->key < end_; ++row) {
    pending_rows_.push_back({static_cast<const RowVersion&>(*row), row->key});
    rows.dependency_ = std::max(rows.dependency_, row->dependency);
    memory_bytes_ += sizeof(PendingRow) + row->key.size() + (row->value ? row->value->size() : 0);
  }
  rows.store_.count_work(memory_bytes_);
}

void RangeSnapshot::scan_from(std::string_view begin, const RowVisitor& visitor) const {
  LogIndex ignored_dependency = 0;
  scan_merged(std::ranges::lower_bound(pending_rows_, begin, {}, &PendingRow::key), pending_rows_.end(), *applied_rows_,
              begin, end_, visitor, ignored_dependency);
}

}  // namespace hlfs
