#include "namespace/widening_triggers.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

proto::Range peek_range(Batch& rows, FileId directory_id) {
  return rows.peek<proto::Range>(make_range_key(directory_id)).value_or(proto::Range());
}

Task<> request_widening(Shard& shard, FileId directory_id) {
  ShardCall call = shard.router.make_call(kPeerTimeout);
  call.request.mutable_widen_layout()->set_directory_id(directory_id);
  if (!co_await shard.router.call_home(directory_id, call)) count_event<"widening.request_failed">();
  shard.requested_widenings.erase(directory_id);
}

void start_widening(Shard& shard, FileId directory_id) {
  if (!shard.requested_widenings.insert(directory_id).second) return;
  shard.widening_requests.spawn(request_widening(shard, directory_id));
}

}  // namespace

Status check_narrow_entry_limit(Shard& shard, Batch& rows, FileId directory_id) {
  const proto::Range range = peek_range(rows, directory_id);
  if (!range.is_narrow() || range.entry_count() < shard.options.widening_entry_count) return {};
  start_widening(shard, directory_id);
  if (range.entry_count() < 2 * shard.options.widening_entry_count) return {};
  count_event<"widening.new_entry_refused">();
  return make_error(ErrorCode::kConflict, "directory_id={} takes no new entry until its layout is widened",
                    directory_id);
}

void check_narrow_size_limit(Shard& shard, FileId file_id, uint64_t old_bytes, uint64_t new_bytes) {
  if (new_bytes / shard.options.widening_file_bytes <= old_bytes / shard.options.widening_file_bytes) return;
  Batch rows(shard.store);
  std::optional<FileId> directory_id;
  rows.scan_prefix(make_file_key(file_id, FileRow::kName), [&](std::string_view key, std::string_view /*value*/) {
    directory_id = parse_name_key(key).directory_id;
    return false;
  });
  if (!directory_id || !peek_range(rows, *directory_id).is_narrow()) return;
  count_event<"widening.started_by_large_file">();
  start_widening(shard, *directory_id);
}

}  // namespace hlfs
