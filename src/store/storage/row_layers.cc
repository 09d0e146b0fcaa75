#include "storage/row_layers.h"

namespace hlfs {
namespace {

// Iterates over the union of both buffers.
class BufferCursor {
 public:
  BufferCursor(const RowLayers& layers, std::string_view begin, std::string_view end)
      : active_(layers.active_buffer, begin, end), frozen_(layers.frozen_buffer, begin, end) {
    select_entry();
  }

  const RowMap::Entry* get_entry() const { return entry_; }

  void advance() {
    const std::string_view key = entry_->get_key();
    for (WriteBuffer::Cursor* cursor : {&active_, &frozen_}) {
      if (cursor->get_entry() != nullptr && cursor->get_entry()->get_key() == key) cursor->advance();
    }
    select_entry();
  }

 private:
  void select_entry() {
    const RowMap::Entry* frozen = frozen_.get_entry();
    entry_ = active_.get_entry();
    if (entry_ == nullptr || (frozen != nullptr && frozen->get_key() < entry_->get_key())) entry_ = frozen;
  }

  WriteBuffer::Cursor active_;
  WriteBuffer::Cursor frozen_;
  const RowMap::Entry* entry_ = nullptr;
};

}  // namespace

std::optional<std::string> RowLayers::get_row(const KeyValueReader& database, std::string_view key) const {
  for (const WriteBuffer* buffer : {&active_buffer, &frozen_buffer}) {
    if (const RowMap::Entry* entry = buffer->find_entry(key)) return std::optional<std::string>(entry->get_value());
  }
  return tables ? tables->get_row(database, key) : database.get(key);
}

void RowLayers::scan_rows(const KeyValueReader& database, std::string_view begin, std::string_view end,
                          const RowVisitor& visitor) const {
  BufferCursor cursor(*this, begin, end);
  const auto visit_buffered_row = [&] {
    const RowMap::Entry& entry = *cursor.get_entry();
    cursor.advance();
    return !entry.get_value() || visitor(entry.get_key(), *entry.get_value());
  };
  const auto visit_buffered_rows_before = [&](std::string_view key) {
    while (cursor.get_entry() != nullptr && cursor.get_entry()->get_key() < key) {
      if (!visit_buffered_row()) return false;
    }
    return true;
  };
  const auto visit_stored_row = [&](std::string_view key, std::string_view value) {
    if (!visit_buffered_rows_before(key)) return false;
    const bool is_overridden = cursor.get_entry() != nullptr && cursor.get_entry()->get_key() == key;
    return is_overridden ? visit_buffered_row() : visitor(key, value);
  };
  bool is_running = true;
  if (tables) {
    is_running = tables->scan_rows(database, begin, end, std::ref(visit_stored_row));
  } else if (begin < end) {
    database.scan(begin, end, [&](auto key, auto value) { return is_running = visit_stored_row(key, value); });
  }
  if (is_running) visit_buffered_rows_before(end);
}

RowLayers RowLayers::copy_range(std::string_view begin, std::string_view end) const {
  RowLayers copy;
  for (BufferCursor cursor(*this, begin, end); const RowMap::Entry* entry = cursor.get_entry(); cursor.advance()) {
    if (entry->get_key() >= end) break;
    copy.active_buffer.append_change({entry->get_key(), entry->get_value()});
  }
  return copy;
}

}  // namespace hlfs
