#include "snapshot/saved_rows.h"

#include <deque>
#include <ranges>
#include <vector>

#include "cluster_map/snapshot_queries.h"
#include "common/event_counter.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

using Layer = proto::SnapshotLayers::Layer;

// Of the saved rows in one log entry, apart from the last one. A handoff leaves 1 MiB of kMaximumCommandBytes unused.
constexpr size_t kMaximumEntryBytes = 256 << 10;
constexpr size_t kFirstScanPageSize = 4;
constexpr size_t kMaximumScanPageSize = 256;

bool is_versioned(std::string_view key) {
  if (is_file_key(key)) {
    const FileRow kind = parse_file_row_kind(key);
    return kind != FileRow::kLocks && kind != FileRow::kChanges;
  }
  return key.starts_with('E') || key.starts_with('R') || key.starts_with('W');
}

bool is_block_key(std::string_view key) { return is_file_key(key) && parse_file_row_kind(key) == FileRow::kBlock; }

std::string encode_saved_row(const RowValue& value) { return value ? '\1' + *value : std::string(); }
RowValue decode_saved_row(std::string_view saved) { return saved.empty() ? RowValue() : std::string(saved.substr(1)); }

void count_saved_bytes(Batch& rows, int64_t delta) {
  update_shard_state(rows,
                     [&](proto::ShardState& state) { state.set_saved_row_bytes(state.saved_row_bytes() + delta); });
}

// Reads a key range of one layer, or of the live rows, in pages of growing size.
class LayerCursor {
 public:
  using Row = std::pair<std::string, RowValue>;

  LayerCursor(Batch& rows, std::optional<uint64_t> layer_id, std::string_view begin, std::string_view end)
      : rows_(rows),
        is_live_(!layer_id),
        begin_(layer_id ? make_saved_row_key(*layer_id, begin) : std::string(begin)),
        end_(layer_id ? make_saved_row_key(*layer_id, end) : std::string(end)) {}

  // Returns null at the end.
  const Row* peek_row() {
    if (page_.empty() && begin_ < end_) read_page();
    return page_.empty() ? nullptr : &page_.front();
  }
  Row take_row() {
    Row row = std::move(page_.front());
    page_.pop_front();
    return row;
  }

 private:
  void read_page() {
    rows_.scan(std::exchange(begin_, end_), end_, [&](std::string_view key, std::string_view value) {
      page_.emplace_back(is_live_ ? key : parse_saved_row_key(key),
                         is_live_ ? RowValue(value) : decode_saved_row(value));
      if (page_.size() == page_size_) begin_ = make_next_key(key);
      return page_.size() < page_size_;
    });
    page_size_ = std::min(2 * page_size_, kMaximumScanPageSize);
  }

  Batch& rows_;
  bool is_live_;
  std::string begin_;
  std::string end_;
  size_t page_size_ = kFirstScanPageSize;
  std::deque<Row> page_;
};

}  // namespace

std::optional<RowValue> find_saved_row(ShardStore& store, uint64_t snapshot_id, std::string_view key) {
  const RowValue saved = Batch(store).get_bytes(make_saved_row_key(snapshot_id, key));
  return saved ? std::optional<RowValue>(std::in_place, decode_saved_row(*saved)) : std::nullopt;
}

SavedRows::SavedRows(Shard& shard)
    : shard_(shard), layers_(Batch(shard.store).get_or_default<proto::SnapshotLayers>(kSnapshotLayersKey)) {}

const Layer* SavedRows::find_layer(uint64_t snapshot_id) const {
  const auto found = std::ranges::find(get_layers(), snapshot_id, &Layer::id);
  return found == get_layers().end() ? nullptr : &*found;
}

bool SavedRows::has_named_inode(FileId file_id) const {
  if (get_layers().empty()) return false;
  const std::string key = make_file_key(file_id, FileRow::kInode);
  RowValue inode = Batch(shard_.store).get_bytes(key);
  for (const Layer& layer : std::ranges::subrange(get_layers().rbegin(), get_layers().rend())) {
    if (std::optional<RowValue> saved = find_saved_row(shard_.store, layer.id(), key)) inode = std::move(*saved);
    if (!layer.is_deleted() && inode && Inode(parse_row<proto::Inode>(*inode)).has_name()) return true;
  }
  return false;
}

LogIndex SavedRows::propose_marker(uint64_t snapshot_id) {
  HLFS_CHECK(get_layers().empty() || get_layers().rbegin()->id() < snapshot_id, "snapshot_id={}", snapshot_id);
  layers_.add_layers()->set_id(snapshot_id);
  Batch rows(shard_.store);
  rows.put(std::string(kSnapshotLayersKey), layers_);
  rows.propose_writes();
  return rows.get_dependency();
}

void SavedRows::save_replaced_rows(Batch& rows) {
  const auto newest = std::ranges::find(get_layers().rbegin(), get_layers().rend(), false, &Layer::is_deleted);
  if (newest == get_layers().rend()) return;
  std::vector<std::pair<std::string, std::string>> saved_rows;
  std::vector<std::string> obsolete_keys;
  size_t byte_count = 0;
  Batch live_rows(shard_.store);
  for (const auto& [key, value] : rows.get_writes()) {
    if (!is_versioned(key)) continue;
    // A later, deleted layer passes its rows on to the newest snapshot.
    auto layer = get_layers().rbegin();
    std::optional<RowValue> saved = find_saved_row(shard_.store, layer->id(), key);
    while (!saved && layer != newest) saved = find_saved_row(shard_.store, (++layer)->id(), key);
    if (saved && !*saved && !value) {
      // A temporary row leaves nothing behind.
      byte_count += obsolete_keys.emplace_back(make_saved_row_key(layer->id(), key)).size();
    } else if (!saved && !value && is_block_key(key) && !has_named_inode(parse_file_id(key))) {
      count_event<"snapshot.unread_block_not_saved">();
    } else if (const RowValue old_value = saved ? value : live_rows.get_bytes(key); old_value != value) {
      const auto& row = saved_rows.emplace_back(make_saved_row_key(newest->id(), key), encode_saved_row(old_value));
      byte_count += row.first.size() + row.second.size();
    }
  }

  // A row may be saved at any time before its change, but a saved absence is obsolete only after it.
  const bool needs_earlier_entries = byte_count > kMaximumEntryBytes;
  Batch& target = needs_earlier_entries ? live_rows : rows;
  if (needs_earlier_entries) obsolete_keys.clear();
  int64_t added_bytes = 0;
  for (auto& [key, value] : saved_rows) {
    added_bytes += static_cast<int64_t>(key.size() + value.size());
    target.put_bytes(std::move(key), std::move(value));
    if (std::cmp_less_equal(added_bytes, kMaximumEntryBytes)) continue;
    count_event<"snapshot.rows_saved_in_earlier_entry">();
    count_saved_bytes(target, std::exchange(added_bytes, 0));
    target.propose_writes();
  }
  for (std::string& key : obsolete_keys) {
    added_bytes -= std::ssize(key);
    target.erase(std::move(key));
  }
  if (added_bytes != 0) count_saved_bytes(target, added_bytes);
  if (!needs_earlier_entries) return;
  live_rows.propose_writes();
  // The batch may have read the state before those entries.
  const int64_t saved_row_bytes = shard_.read_state().saved_row_bytes();
  update_shard_state(rows, [&](proto::ShardState& state) { state.set_saved_row_bytes(saved_row_bytes); });
}

void SavedRows::mark_deleted_layers(const proto::SnapshotCatalog& catalog) {
  Batch rows(shard_.store);
  for (Layer& layer : *layers_.mutable_layers()) {
    if (layer.is_deleted() || !is_snapshot_deleted(catalog, layer.id())) continue;
    layer.set_is_deleted(true);
    pruned_layer_id_ = 0;
    merge_cursor_.clear();
    layers_.set_deletion_count(catalog.deletion_count());
    rows.put(std::string(kSnapshotLayersKey), layers_);
  }
  rows.propose_writes();
}

bool SavedRows::has_deleted_layer() const { return std::ranges::any_of(get_layers(), &Layer::is_deleted); }

bool SavedRows::is_row_read(LayerIterator layer, std::string_view key) const {
  while (layer != get_layers().begin()) {
    if (find_saved_row(shard_.store, (--layer)->id(), key)) return false;
    if (!layer->is_deleted()) return true;
  }
  return false;
}

bool SavedRows::merge_deleted_layer(Batch& rows, bool may_copy_rows) {
  const auto layer = std::ranges::find_if(get_layers(), [&](const Layer& candidate) {
    return candidate.is_deleted() && (may_copy_rows || candidate.id() > pruned_layer_id_);
  });
  if (layer == get_layers().end()) return false;
  const std::string prefix = make_saved_row_key(layer->id(), "");
  if (!merge_cursor_.starts_with(prefix)) {
    merge_cursor_ = prefix;
    has_skipped_rows_ = false;
  }
  size_t row_count = 0;
  size_t byte_count = 0;
  int64_t removed_bytes = 0;
  rows.scan(std::exchange(merge_cursor_, {}), make_prefix_end(prefix),
            [&](std::string_view key, std::string_view value) {
              if (++row_count > shard_.options.batch_row_count || byte_count > kMaximumEntryBytes) {
                merge_cursor_ = key;
                return false;
              }
              byte_count += key.size() + value.size();
              const std::string_view row_key = parse_saved_row_key(key);
              if (!is_row_read(layer, row_key)) {
                removed_bytes += static_cast<int64_t>(key.size() + value.size());
              } else if (may_copy_rows) {
                count_event<"snapshot.saved_row_merged">();
                rows.put_bytes(make_saved_row_key((layer - 1)->id(), row_key), std::string(value));
              } else {
                count_event<"snapshot.merge_postponed">();
                has_skipped_rows_ = true;
                return true;
              }
              rows.erase(std::string(key));
              return true;
            });
  if (removed_bytes != 0) count_saved_bytes(rows, -removed_bytes);
  if (!merge_cursor_.empty()) return true;
  if (has_skipped_rows_) {
    pruned_layer_id_ = std::max(pruned_layer_id_, layer->id());
    return true;
  }
  layers_.mutable_layers()->erase(layer);
  rows.put(std::string(kSnapshotLayersKey), layers_);
  return true;
}

bool SnapshotView::has_table(std::string_view key) const {
  return (key.starts_with(kFilePrefix) || is_versioned(key)) && saved_rows_.find_layer(snapshot_id_) != nullptr;
}

RowValue SnapshotView::get_row(std::string_view key) const {
  if (!has_table(key)) return std::nullopt;
  for (const Layer& layer : saved_rows_.get_layers()) {
    if (layer.id() < snapshot_id_) continue;
    if (std::optional<RowValue> saved = find_saved_row(store_, layer.id(), key)) return std::move(*saved);
  }
  return Batch(store_).get_bytes(key);
}

void SnapshotView::scan_keys(std::string_view begin, std::string_view end, const KeyVisitor& visitor) const {
  if (!has_table(begin)) return;
  Batch rows(store_);
  std::deque<LayerCursor> cursors;  // In the order of their precedence.
  for (const Layer& layer : saved_rows_.get_layers()) {
    if (layer.id() >= snapshot_id_) cursors.emplace_back(rows, layer.id(), begin, end);
  }
  cursors.emplace_back(rows, std::nullopt, begin, end);
  while (true) {
    LayerCursor* lowest = nullptr;
    for (LayerCursor& cursor : cursors) {
      const LayerCursor::Row* row = cursor.peek_row();
      if (row != nullptr && (lowest == nullptr || row->first < lowest->peek_row()->first)) lowest = &cursor;
    }
    if (lowest == nullptr) return;
    const auto [key, value] = lowest->take_row();
    if (!visitor(key, value)) return;
    for (LayerCursor& cursor : cursors) {
      if (const LayerCursor::Row* row = cursor.peek_row(); row != nullptr && row->first == key) cursor.take_row();
    }
  }
}

}  // namespace hlfs
