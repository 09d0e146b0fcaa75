#include "namespace/widening_triggers.h"

#include "common/event_counter.h"
#include "layout/narrow_layout.h"
#include "namespace/interim_holder.h"

namespace hlfs {
namespace {

constexpr size_t kAddedEntryFactor = 8;
// A file counts in steps of this fraction of widening_bytes, so that small writes do not change the range.
constexpr uint64_t kByteStepCount = 256;
constexpr Duration kLoadPeriod = 10s;
// A file that is created and renamed adds two entries.
constexpr uint64_t kMinimumRenamedBytesPerEntry = 128 << 10;
// With such renames, the first two multiply their limits, and each entry adds the third to the limit on requests.
constexpr size_t kRenamingEntryFactor = 16;
constexpr uint64_t kRenamingByteFactor = 8;
constexpr size_t kRenamingRequestsPerEntry = 16;

proto::Range peek_range(Batch& rows, FileId directory_id) {
  return rows.peek<proto::Range>(make_range_key(directory_id)).value_or(proto::Range());
}

bool has_large_renames(const proto::Range& range) {
  return range.renamed_bytes() > kMinimumRenamedBytesPerEntry * range.added_entry_count();
}

uint64_t round_to_step(const Shard& shard, uint64_t byte_count) {
  return byte_count - byte_count % std::max<uint64_t>(shard.options.widening_bytes / kByteStepCount, 1);
}

void add_written_bytes(Batch& rows, FileId directory_id, uint64_t byte_count) {
  proto::Range range = peek_range(rows, directory_id);
  if (!range.is_narrow()) return;
  range.set_written_bytes(range.written_bytes() + byte_count);
  rows.put(make_range_key(directory_id), range);
}

Task<bool> call_widen_layout(Shard& shard, FileId directory_id, bool moves_entries) {
  ShardCall call = shard.router.make_call(kPeerTimeout);
  call.request.mutable_widen_layout()->set_directory_id(directory_id);
  call.request.mutable_widen_layout()->set_moves_entries(moves_entries);
  const ShardResult reply = co_await shard.router.call_home(directory_id, call);
  if (!reply) count_event<"widening.request_failed">();
  co_return reply.has_value();
}

}  // namespace

Task<> WideningTriggers::request_widening(FileId directory_id, bool moves_entries) {
  const bool has_widened = co_await call_widen_layout(shard_, directory_id, /*moves_entries=*/false);
  if (has_widened && moves_entries) co_await call_widen_layout(shard_, directory_id, /*moves_entries=*/true);
  requested_ids_.erase(directory_id);
}

bool WideningTriggers::start_widening(FileId directory_id, bool moves_entries) {
  if (!requested_ids_.insert(directory_id).second) return false;
  requests_.spawn(request_widening(directory_id, moves_entries));
  return true;
}

Status WideningTriggers::check_entry_limit(Batch& rows, FileId directory_id) {
  const proto::Range range = peek_range(rows, directory_id);
  if (!range.is_narrow()) return {};
  const auto exceeds_limit = [&](size_t limit) {
    return range.entry_count() >= limit || range.added_entry_count() >= kAddedEntryFactor * limit;
  };
  size_t limit = shard_.options.widening_entry_count;
  if (!exceeds_limit(limit)) return {};
  if (has_large_renames(range) || would_widen_to_full_shards(shard_)) limit *= kRenamingEntryFactor;
  if (exceeds_limit(limit)) start_widening(directory_id);
  if (range.entry_count() < 2 * limit) return {};
  count_event<"widening.new_entry_refused">();
  return make_error(ErrorCode::kConflict, "directory_id={} takes no new entry until its layout is widened",
                    directory_id);
}

void count_created_bytes(const Shard& shard, Batch& rows, FileId directory_id, uint64_t byte_count) {
  if (const uint64_t added_bytes = round_to_step(shard, byte_count)) add_written_bytes(rows, directory_id, added_bytes);
}

void count_written_bytes(const Shard& shard, Batch& rows, FileId file_id, uint64_t old_bytes, uint64_t new_bytes) {
  if (round_to_step(shard, new_bytes) <= old_bytes) return;
  rows.scan_prefix(make_file_key(file_id, FileRow::kName), [&](std::string_view key, std::string_view /*value*/) {
    add_written_bytes(rows, parse_name_key(key).directory_id,
                      round_to_step(shard, new_bytes) - round_to_step(shard, old_bytes));
    return false;
  });
}

void count_renamed_bytes(Batch& rows, const proto::NameReference& source, const proto::NameReference& target,
                         uint64_t byte_count) {
  const FileId directory_id{source.directory_id()};
  if (byte_count < kMinimumRenamedBytesPerEntry || target.directory_id() != directory_id ||
      hash_name(directory_id, source.name()) == hash_name(directory_id, target.name())) {
    return;
  }
  proto::Range range = peek_range(rows, directory_id);
  if (!range.is_narrow()) return;
  range.set_renamed_bytes(range.renamed_bytes() + byte_count);
  rows.put(make_range_key(directory_id), range);
}

void WideningTriggers::check_byte_limit(Batch& rows, FileId directory_id) {
  const proto::Range range = peek_range(rows, directory_id);
  const uint64_t limit = shard_.options.widening_bytes * (has_large_renames(range) ? kRenamingByteFactor : 1);
  if (range.is_narrow() && range.written_bytes() >= limit && !would_widen_to_full_shards(shard_) &&
      start_widening(directory_id))
    count_event<"widening.started_by_bytes">();
}

void WideningTriggers::count_request(FileId directory_id, NameHash hash) {
  // Any other bucket that this shard holds is narrow, or awaits a handoff. The home ignores a request for the latter.
  const MapCache& maps = shard_.router.get_maps();
  const proto::LayoutTable* table = maps.find_table(maps.get_newest_epoch());
  if (table == nullptr || find_wide_owner(*table, directory_id, get_bucket(hash)) == shard_.id) return;
  const Instant now = shard_.runtime.get_time();
  NarrowLoad* load = loads_.find(directory_id);
  if (load == nullptr || now >= load->end_time) load = &loads_.insert(directory_id, {now + kLoadPeriod});
  if (++load->request_count < shard_.options.hot_request_count) return;
  Batch rows(shard_.store);
  if (const proto::Range range = peek_range(rows, directory_id);
      has_large_renames(range) &&
      load->request_count - shard_.options.hot_request_count < kRenamingRequestsPerEntry * range.entry_count()) {
    return;
  }
  if (would_widen_to_full_shards(shard_)) {
    loads_.erase(directory_id);
    return;
  }
  if (!start_widening(directory_id, /*moves_entries=*/true)) return;
  count_event<"widening.started_by_load">();
  loads_.erase(directory_id);
}

}  // namespace hlfs
