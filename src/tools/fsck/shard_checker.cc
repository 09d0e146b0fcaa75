#include "fsck/shard_checker.h"

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>

#include "cluster_map/snapshot_queries.h"
#include "layout/name_hash.h"

namespace hlfs::fsck {
namespace {

constexpr uint64_t kBlockSize = 4 << 20;

std::string make_name_detail(std::string_view directory_id, std::string_view name, NameSource source) {
  return std::string(directory_id).append(name).append(encode_integer(static_cast<uint16_t>(source), 2));
}

std::string make_blob_fact_key(uint32_t shard, const proto::BlobId& id, BlobSource source, uint64_t file_id) {
  return encode_integer(shard, 4) + encode_integer(id.term(), 8) + encode_integer(id.sequence(), 8) +
         static_cast<char>(source) + encode_integer(file_id, 8);
}

bool has_content_for_length(const proto::Extent& extent) {
  if (extent.has_blob()) return uint64_t{extent.blob_offset()} + extent.length() <= extent.blob().size();
  return extent.inline_data().size() == extent.length();
}

}  // namespace

bool is_well_formed(const proto::BucketRuns& runs) {
  const auto& bounds = runs.bounds();
  return bounds.size() % 2 == 0 && (bounds.empty() || *bounds.rbegin() <= kBucketCount) &&
         std::adjacent_find(bounds.begin(), bounds.end(), std::greater_equal<>()) == bounds.end();
}

void ShardChecker::add_row(std::string_view key, std::string_view value) {
  ++report_.row_count;
  if (!add_typed_row(key, value)) report_.add_violation("malformed_row", "shard={} key={}", shard_, quote_bytes(key));
}

bool ShardChecker::add_typed_row(std::string_view key, std::string_view value) {
  switch (key.empty() ? '\0' : key.front()) {
    case '\x02':
      return add_blob_row(key, value);
    case 'A':
      ++report_.pending_counts["commit_marker"];
      return key.size() == 21;
    case 'B':
      return add_precopied_blob(key, value);
    case 'C':
      ++report_.pending_counts["commit_record"];
      return key.size() == 21;
    case 'D': {
      proto::PrecopyProgress progress;
      return key.size() == 1 && parse_message(value, progress);
    }
    case 'E':
      return add_entry(key, value);
    case 'F':
      return add_file_row(key, value);
    case 'H':
    case 'I':
      report_.add_violation("unresolved_intent", "shard={} key={}", shard_, quote_bytes(key));
      return true;
    case 'J':
      return key.size() == 1;
    case 'L': {
      proto::StableDirectory directory;
      return key.size() == 9 && parse_message(value, directory);
    }
    case 'M':
      return key.size() == 1 && parse_message(value, stored_state_);
    case 'N':
      return key.size() == 1 && parse_message(value, snapshot_layers_);
    case 'P':
      return add_keyed_row<proto::Placement>(FactKind::kPlacement, key, value);
    case 'Q':
      return add_queue_item(key);
    case 'R':
      return add_keyed_row<proto::Range>(FactKind::kRange, key, value);
    case 'S':
      return add_keyed_row<proto::Residue>(FactKind::kResidue, key, value);
    case 'T':
      return key.size() == 5;
    case 'U':
      return add_saved_row(key, value);
    case 'V': {
      proto::HistoryPosition position;
      return (key.size() == 1 || key.size() == 9) && parse_message(value, position);
    }
    case 'W':
      return add_keyed_row<proto::Forward>(FactKind::kForward, key, value);
    case 'X':
      return key.size() == 13;
    case 'Y':
      return add_retained_blob(key, value);
    default:
      return false;
  }
}

template <class Message>
bool ShardChecker::add_keyed_row(FactKind kind, std::string_view key, std::string_view value) {
  Message message;
  if (key.size() != 9 || !parse_message(value, message)) return false;
  if constexpr (std::is_same_v<Message, proto::Range>) {
    if (!is_well_formed(message.buckets())) return false;
  }
  emit_fact(decode_integer(key, 1, 8), kind, {}, shard_, value);
  return true;
}

bool ShardChecker::add_blob_row(std::string_view key, std::string_view value) {
  proto::BlobReference blob;
  if (key.size() != 17 || !parse_message(value, blob)) return false;
  ++report_.blob_count;
  emit_blob_fact(blob, BlobSource::kBlobRow, 0);
  return blob.id().term() == decode_integer(key, 1, 8) && blob.id().sequence() == decode_integer(key, 9, 8);
}

bool ShardChecker::add_precopied_blob(std::string_view key, std::string_view value) {
  proto::BlobReference blob;
  if (key.size() != 21 || !parse_message(value, blob)) return false;
  ++report_.pending_counts["precopied_blob"];
  counted_state_.set_precopied_bytes(counted_state_.precopied_bytes() + blob.size());
  emit_blob_fact(blob, BlobSource::kExtent, 0);
  if (LostBlob* lost = report_if_lost(blob, 0)) {
    blob.mutable_id()->set_term(decode_integer(key, 5, 8));
    blob.mutable_id()->set_sequence(decode_integer(key, 13, 8));
    lost->original.emplace(decode_integer(key, 1, 4), blob);
  }
  return true;
}

bool ShardChecker::add_saved_row(std::string_view key, std::string_view value) {
  if (key.size() < 18) return false;
  counted_state_.set_saved_row_bytes(counted_state_.saved_row_bytes() + std::ssize(key) + std::ssize(value));
  const auto& layers = snapshot_layers_.layers();
  const auto layer = std::ranges::find(layers, decode_integer(key, 1, 8), &proto::SnapshotLayers::Layer::id);
  if (layer != layers.end() && layer->is_deleted()) ++report_.pending_counts["deleted_snapshot_row"];
  if (layer == layers.end()) return false;
  // A snapshot reads the block rows of a file that was deleted or has moved since, until they are erased.
  const bool is_saved_inode = key.size() == 19 && key[9] == 'F' && key[18] == 'I' && !value.empty();
  if (is_saved_inode && !are_snapshots_deleted(catalog_, 1, layer->id()))
    mark_lost_blobs_in_snapshots(decode_integer(key, 10, 8));
  return true;
}

void ShardChecker::mark_lost_blobs_in_snapshots(uint64_t file_id) {
  for (auto [item, end] = lost_blob_indexes_.equal_range(file_id); item != end; ++item)
    report_.lost_blobs[item->second].may_be_in_snapshots = true;
}

bool ShardChecker::add_retained_blob(std::string_view key, std::string_view value) {
  proto::RetainedBlob row;
  if (key.size() != 25 || !parse_message(value, row)) return false;
  counted_state_.set_retained_blob_count(counted_state_.retained_blob_count() + 1);
  const uint64_t file_id = decode_integer(key, 1, 8);
  const bool is_needed = !are_snapshots_deleted(catalog_, row.first_snapshot_id(), row.last_snapshot_id());
  const std::string fact = encode_integer(shard_, 4).append(value);
  blob_facts_.add_record(make_blob_fact_key(shard_, row.blob().id(), BlobSource::kRetainedRow, file_id), fact);
  if (row.has_forward() && is_needed) {
    const proto::BlobLocation& target = row.forward();
    blob_facts_.add_record(make_blob_fact_key(target.shard(), target.blob().id(), BlobSource::kForward, file_id), fact);
  }
  if (row.is_live() && is_needed && lost_blob_ids_.contains({row.blob().id().term(), row.blob().id().sequence()}))
    mark_lost_blobs_in_snapshots(file_id);
  if (row.is_live() || row.has_forward()) return true;
  counted_state_.set_retained_blob_bytes(counted_state_.retained_blob_bytes() + row.blob().size());
  emit_blob_fact(row.blob(), BlobSource::kExtent, file_id);
  if (LostBlob* lost = is_needed ? report_if_lost(row.blob(), file_id) : nullptr) lost->is_only_in_snapshots = true;
  return true;
}

bool ShardChecker::add_entry(std::string_view key, std::string_view value) {
  proto::Entry entry;
  if (key.size() < 18 || !parse_message(value, entry)) return false;
  const uint64_t directory_id = decode_integer(key, 1, 8);
  const uint64_t hash = decode_integer(key, 9, 8);
  const std::string_view name = key.substr(17);
  if (hash != hash_name(FileId{directory_id}, name)) {
    report_.add_violation("entry_hash", "shard={} directory={:#x} name={} hash={:#x}", shard_, directory_id,
                          quote_bytes(name), hash);
  }
  if (directory_id != directory_id_) finish_directory();
  directory_id_ = directory_id;
  entry_summary_.set_entry_count(entry_summary_.entry_count() + 1);
  const auto bucket = static_cast<uint32_t>(hash >> kBucketShift);
  auto& bounds = *entry_summary_.mutable_buckets()->mutable_bounds();
  if (!bounds.empty() && *bounds.rbegin() >= bucket) {
    bounds.RemoveLast();
  } else {
    bounds.Add(bucket);
  }
  bounds.Add(bucket + 1);
  emit_fact(entry.file_id(), FactKind::kName, make_name_detail(key.substr(1, 8), name, NameSource::kEntry), shard_,
            value);
  return true;
}

void ShardChecker::finish_directory() {
  if (entry_summary_.entry_count() == 0) return;
  emit_fact(directory_id_, FactKind::kEntrySummary, {}, shard_, entry_summary_.SerializeAsString());
  entry_summary_.Clear();
}

bool ShardChecker::add_file_row(std::string_view key, std::string_view value) {
  if (key.size() < 10) return false;
  const uint64_t file_id = decode_integer(key, 1, 8);
  if (!file_ || file_->file_id != file_id) {
    finish_file();
    file_ = FileRows{.file_id = file_id};
  }
  const std::string_view suffix = key.substr(10);
  switch (key[9]) {
    case 'B':
      return suffix.size() == 8 && add_block(decode_integer(suffix, 0, 8), value);
    case 'C': {
      proto::ChangeSegment segment;
      return suffix.size() == 8 && parse_message(value, segment);
    }
    case 'G': {
      proto::BucketRuns runs;
      if (suffix.size() != 4 || !parse_message(value, runs) || !is_well_formed(runs)) return false;
      file_->grants.emplace_back(decode_integer(suffix, 0, 4), value);
      return true;
    }
    case 'I':
      return suffix.empty() && add_inode(value);
    case 'L': {
      proto::FileLocks locks;
      return (suffix.empty() || suffix.size() == 8) && parse_message(value, locks);
    }
    case 'N':
      if (suffix.size() < 9) return false;
      ++file_->name_count;
      // The inode row precedes the name set. Names without an inode are residue, and have no entries.
      if (file_->attributes) {
        const std::string detail = make_name_detail(suffix.substr(0, 8), suffix.substr(8), NameSource::kNameSet);
        emit_fact(file_id, FactKind::kName, detail, shard_, {});
      }
      return true;
    case 'X':
      ++file_->xattr_count;
      return !suffix.empty();
    default:
      return false;
  }
}

bool ShardChecker::add_inode(std::string_view value) {
  proto::Inode inode;
  if (!parse_message(value, inode) || inode.attributes().file_id() != file_->file_id) return false;
  for (const BlockUsage& block : std::exchange(file_->blocks, {})) {
    if (inode.has_truncated_blocks() && block.index * kBlockSize >= inode.attributes().size()) break;
    file_->allocated_bytes += block.allocated_bytes;
    file_->end_offset = block.index * kBlockSize + block.end_offset;
  }
  file_->attributes = std::move(*inode.mutable_attributes());
  file_->inode_row = value;
  for (const auto& [holder, runs] : file_->grants)
    emit_fact(file_->file_id, FactKind::kGrant, encode_integer(shard_, 4), holder, runs);
  return true;
}

bool ShardChecker::add_block(uint64_t block_index, std::string_view value) {
  proto::Block block;
  if (!parse_message(value, block)) return false;
  std::set<std::tuple<uint64_t, uint64_t, uint32_t, uint32_t>> blobs;
  uint64_t previous_end = 0;
  BlockUsage& usage = file_->blocks.emplace_back(BlockUsage{.index = block_index});
  for (const proto::Extent& extent : block.extents()) {
    const uint64_t end = uint64_t{extent.offset()} + extent.length();
    if (extent.offset() < previous_end || extent.length() == 0 || end > kBlockSize || !has_content_for_length(extent)) {
      report_.add_violation("extent", "shard={} file={:#x} block={} offset={} length={}", shard_, file_->file_id,
                            block_index, extent.offset(), extent.length());
    }
    previous_end = end;
    usage.allocated_bytes += extent.length();
    usage.end_offset = std::max<uint32_t>(usage.end_offset, end);
    const proto::BlobReference& blob = extent.blob();
    if (extent.has_blob() &&
        blobs.emplace(blob.id().term(), blob.id().sequence(), blob.size(), blob.checksum()).second) {
      emit_blob_fact(blob, BlobSource::kExtent, file_->file_id);
      report_if_lost(blob, file_->file_id);
    }
  }
  return true;
}

void ShardChecker::finish_file() {
  if (!file_) return;
  const FileRows file = *std::exchange(file_, std::nullopt);
  if (!file.attributes) return emit_fact(file.file_id, FactKind::kRowsNoInode, {}, shard_, {});
  emit_fact(file.file_id, FactKind::kInode, {}, shard_, file.inode_row);
  const proto::Attributes& attributes = *file.attributes;
  const auto check_count = [&](const char* kind, uint64_t stored, uint64_t counted) {
    if (stored == counted) return;
    report_.add_violation(kind, "shard={} file={:#x} stored={} counted={}", shard_, file.file_id, stored, counted);
  };
  check_count("link_count", attributes.link_count(), file.name_count + (file.file_id == kRootId ? 1 : 0));
  check_count("allocated_bytes", attributes.allocated_bytes(), file.allocated_bytes);
  check_count("xattr_count", attributes.xattr_count(), file.xattr_count);
  if (file.end_offset > attributes.size()) {
    report_.add_violation("extent_past_size", "shard={} file={:#x} size={} end_offset={}", shard_, file.file_id,
                          attributes.size(), file.end_offset);
  }
  if (attributes.link_count() == 0) return;
  if (attributes.type() == proto::FILE_TYPE_DIRECTORY) {
    counted_state_.set_directory_count(counted_state_.directory_count() + 1);
  } else {
    counted_state_.set_file_count(counted_state_.file_count() + 1);
    counted_state_.set_data_bytes(counted_state_.data_bytes() + attributes.allocated_bytes());
  }
}

bool ShardChecker::add_queue_item(std::string_view key) {
  if (key.size() == 18 && key[1] == kRetainedBlobQueue) {
    ++report_.pending_counts["retained_blob_move"];
    return true;
  }
  if (key.size() != 18 || key[1] < kLayoutMisplacedQueue || key[1] > kRetainedQueue) return false;
  if (key[1] == kLayoutMisplacedQueue) {
    counted_state_.set_layout_misplaced_count(counted_state_.layout_misplaced_count() + 1);
  } else if (key[1] == kRenameMisplacedQueue) {
    counted_state_.set_rename_misplaced_count(counted_state_.rename_misplaced_count() + 1);
  }
  emit_fact(decode_integer(key, 10, 8), FactKind::kQueueItem, key.substr(1, 9), shard_, {});
  return true;
}

void ShardChecker::check_snapshot_layers() {
  if (snapshot_layers_.deletion_count() > catalog_.deletion_count()) return;  // The catalog is outdated.
  for (const proto::SnapshotRecord& snapshot : catalog_.snapshots()) {
    if (!snapshot.is_complete() || !includes_shard(snapshot, ShardId{shard_}) ||
        std::ranges::count(snapshot_layers_.layers(), snapshot.id(), &proto::SnapshotLayers::Layer::id) > 0)
      continue;
    report_.add_violation("snapshot_without_layer", "shard={} snapshot={}", shard_, quote_bytes(snapshot.name()));
    report_.incomplete_snapshots[snapshot.name()].insert(shard_);
  }
}

void ShardChecker::finish() {
  finish_directory();
  finish_file();
  check_snapshot_layers();
  const auto check_counter = [this](const char* name, int64_t (proto::ShardState::*get_value)() const) {
    const int64_t stored = (stored_state_.*get_value)();
    const int64_t counted = (counted_state_.*get_value)();
    if (stored == counted) return;
    report_.add_violation("shard_counter", "shard={} {}: stored={} counted={}", shard_, name, stored, counted);
  };
  check_counter("file_count", &proto::ShardState::file_count);
  check_counter("directory_count", &proto::ShardState::directory_count);
  check_counter("data_bytes", &proto::ShardState::data_bytes);
  check_counter("precopied_bytes", &proto::ShardState::precopied_bytes);
  check_counter("saved_row_bytes", &proto::ShardState::saved_row_bytes);
  check_counter("retained_blob_count", &proto::ShardState::retained_blob_count);
  check_counter("retained_blob_bytes", &proto::ShardState::retained_blob_bytes);
  check_counter("layout_misplaced_count", &proto::ShardState::layout_misplaced_count);
  check_counter("rename_misplaced_count", &proto::ShardState::rename_misplaced_count);
  report_.file_count += counted_state_.file_count();
  report_.directory_count += counted_state_.directory_count();
  report_.data_bytes += counted_state_.data_bytes();
}

void ShardChecker::emit_fact(uint64_t file_id, FactKind kind, std::string_view detail, uint32_t shard,
                             std::string_view value) {
  std::string key = encode_integer(file_id, 8);
  key.push_back(static_cast<char>(kind));
  file_facts_.add_record(key.append(detail).append(encode_integer(shard, 4)), value);
}

LostBlob* ShardChecker::report_if_lost(const proto::BlobReference& blob, uint64_t file_id) {
  if (!lost_blob_ids_.contains({blob.id().term(), blob.id().sequence()})) return nullptr;
  lost_blob_indexes_.emplace(file_id, report_.lost_blobs.size());
  return &report_.lost_blobs.emplace_back(LostBlob{.shard = shard_, .blob = blob, .file_id = file_id});
}

void ShardChecker::emit_blob_fact(const proto::BlobReference& blob, BlobSource source, uint64_t file_id) {
  blob_facts_.add_record(make_blob_fact_key(shard_, blob.id(), source, file_id),
                         encode_integer(blob.size(), 4) + encode_integer(blob.checksum(), 4));
}

}  // namespace hlfs::fsck
