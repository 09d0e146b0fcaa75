// The rows that snapshots read in place of the live ones.
//
// Each snapshot has a layer with the former value, or the absence, of every row that changed between its marker and
// the next one. The snapshot's value of a row is in the first layer from its own on that has the row, or else live.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "shard/shard.h"

namespace hlfs {

using RowValue = std::optional<std::string>;  // Absent: the row does not exist.

// Returns nothing unless the layer has the row. Adds no dependency.
std::optional<RowValue> find_saved_row(ShardStore& store, uint64_t snapshot_id, std::string_view key);

class SavedRows {
 public:
  explicit SavedRows(Shard& shard);

  const auto& get_layers() const { return layers_.layers(); }
  // Also returns a deleted one that is not merged yet.
  const proto::SnapshotLayers::Layer* find_layer(uint64_t snapshot_id) const;
  // Whether a layer was deleted for a later catalog than this one.
  bool has_removed_layer(const proto::SnapshotCatalog& catalog) const {
    return layers_.deletion_count() > catalog.deletion_count();
  }

  // See Shard::is_in_snapshot.
  bool has_named_inode(FileId file_id) const;

  // Proposes the marker of a snapshot, whose id must exceed those of all layers, and returns its log index.
  LogIndex propose_marker(uint64_t snapshot_id);
  // Saves the rows that `rows` is about to replace. If they are large, an earlier log entry does that.
  void save_replaced_rows(Batch& rows);
  // Proposes that the layers which `catalog` has deleted are no longer read.
  void mark_deleted_layers(const proto::SnapshotCatalog& catalog);
  bool has_deleted_layer() const;
  // Adds one step of the removal of the oldest deleted layer to `rows`. Without `may_copy_rows`, only erases the rows
  // that no snapshot reads, and leaves a layer that has others. Returns false if there is nothing to do.
  bool merge_deleted_layer(Batch& rows, bool may_copy_rows);

 private:
  using LayerIterator = google::protobuf::RepeatedPtrField<proto::SnapshotLayers::Layer>::const_iterator;

  // Whether a snapshot finds the row `key` in the deleted `layer`, because no earlier layer has it.
  bool is_row_read(LayerIterator layer, std::string_view key) const;

  Shard& shard_;
  proto::SnapshotLayers layers_;  // As proposed.
  std::string merge_cursor_;      // The layer that is being merged has no row before it, unless has_skipped_rows_.
  bool has_skipped_rows_ = false;
  uint64_t pruned_layer_id_ = 0;  // The deleted layers up to this one have only rows that a snapshot reads.
};

// Only has the tables that a client's reads use. Follows the changes of `saved_rows` until the snapshot is deleted.
// Empty on a shard without the snapshot's layer.
class SnapshotView final : public RowView {
 public:
  SnapshotView(ShardStore& store, const SavedRows& saved_rows, uint64_t snapshot_id)
      : store_(store), saved_rows_(saved_rows), snapshot_id_(snapshot_id) {}

  RowValue get_row(std::string_view key) const override;
  void scan_keys(std::string_view begin, std::string_view end, const KeyVisitor& visitor) const override;

 private:
  bool has_table(std::string_view key) const;

  ShardStore& store_;
  const SavedRows& saved_rows_;
  uint64_t snapshot_id_;
};

}  // namespace hlfs
