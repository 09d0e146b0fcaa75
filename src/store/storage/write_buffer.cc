#include "storage/write_buffer.h"

#include <utility>

namespace hlfs {
namespace {

constexpr size_t kChunkBytes = 8 << 10;
constexpr size_t kMaximumSharedBytes = kChunkBytes / 8;

}  // namespace

const RowMap& WriteBuffer::Table::index_entries() {
  for (RowMap::Entry& entry : later_entries) indexed_entries.put_entry(std::move(entry));
  later_entries.clear();
  return indexed_entries;
}

WriteBuffer::Cursor::Cursor(const WriteBuffer& buffer, std::string_view begin, std::string_view end)
    : next_table_(buffer.tables_.lower_bound(get_table_id(begin))),
      end_table_(end.size() > 1 ? buffer.tables_.upper_bound(get_table_id(end))
                                : buffer.tables_.lower_bound(get_table_id(end))) {
  find_entry(begin);
}

void WriteBuffer::Cursor::advance() {
  rows_->advance();
  find_entry({});
}

void WriteBuffer::Cursor::find_entry(std::string_view begin) {
  while (get_entry() == nullptr && next_table_ < end_table_)
    rows_.emplace((next_table_++)->second.index_entries(), begin);
}

std::shared_ptr<char[]> WriteBuffer::allocate_bytes(size_t size) {
  if (size > kMaximumSharedBytes) return std::make_shared_for_overwrite<char[]>(size);
  if (size > free_chunk_bytes_.size()) {
    chunk_ = std::make_shared_for_overwrite<char[]>(kChunkBytes);
    free_chunk_bytes_ = {chunk_.get(), kChunkBytes};
  }
  return {chunk_, std::exchange(free_chunk_bytes_, free_chunk_bytes_.subspan(size)).data()};
}

void WriteBuffer::append_change(const RowChange& change) {
  const size_t size = change.key.size() + change.value.value_or("").size();
  tables_[get_table_id(change.key)].later_entries.emplace_back(change.key, change.value, allocate_bytes(size));
  memory_bytes_ += size + sizeof(RowMap::Entry);
}

const RowMap::Entry* WriteBuffer::find_entry(std::string_view key) const {
  const auto table = tables_.find(get_table_id(key));
  return table == tables_.end() ? nullptr : table->second.index_entries().find_entry(key);
}

void WriteBuffer::index_all_tables() const {
  for (auto& [table_id, table] : tables_) table.index_entries();
}

}  // namespace hlfs
