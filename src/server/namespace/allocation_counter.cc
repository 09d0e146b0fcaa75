#include "namespace/allocation_counter.h"

#include "common/event_counter.h"
#include "namespace/extents.h"

namespace hlfs {
namespace {

constexpr Duration kIdleTimeout = 10s;

uint64_t count_row_bytes(std::string_view value) { return count_allocated_bytes(parse_row<proto::Block>(value)); }

}  // namespace

std::optional<uint64_t> AllocationCounter::count_bytes(Batch& rows, FileId file_id, uint64_t begin_index,
                                                       uint64_t end_index) {
  const std::string begin = make_block_key(file_id, begin_index);
  const std::string end = make_block_key(file_id, end_index);
  const auto [entry, is_new] = counts_.try_emplace({file_id, begin_index, end_index}, runtime_);
  Count& count = entry->second;
  if (is_new) count.cursor = begin;
  if (!count.cursor.empty()) {
    rows.scan_page(count.cursor, end, [&count](std::string_view /*key*/, std::string_view value) {
      count.byte_count += count_row_bytes(value);
      return true;
    });
  }
  const std::optional<uint64_t> result = count.cursor.empty() ? std::optional(count.byte_count) : std::nullopt;
  if (is_new && result) {
    counts_.erase(entry);
    return result;
  }
  if (is_new) {
    count_event<"content.allocation_counted_in_steps">();
    const auto follow_write = [this, &count, begin, end](const std::string& key,
                                                         const std::optional<std::string>& value) {
      if (key < begin || key >= (count.cursor.empty() ? end : count.cursor)) return;
      count.byte_count += count_row_bytes(value.value_or(""));
      count.byte_count -= count_row_bytes(Batch(store_).get_bytes(key).value_or(""));
    };
    count.observation = store_.observe_file_writes(file_id, follow_write);
  }
  count.expiry_timer.start(kIdleTimeout, [this, key = entry->first] { counts_.erase(key); });
  return result;
}

}  // namespace hlfs
