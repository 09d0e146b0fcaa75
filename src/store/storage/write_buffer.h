// The changes of a KeyValueStore that are not in its database yet.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/file_system.h"
#include "storage/row_map.h"

namespace hlfs {

// Appends changes, and sorts those of a table only when that table is read. So a follower, which reads almost nothing,
// leaves the sorting to the job that writes the buffer.
//
// Reads modify the object, so each thread needs its own copy. Only the original may be appended to.
class WriteBuffer {
 private:
  struct Table {
    const RowMap& index_entries();

    RowMap indexed_entries;
    std::vector<RowMap::Entry> later_entries;  // In the order of the changes.
  };
  using Tables = boost::container::flat_map<uint8_t, Table>;

 public:
  // Visits the latest change of each key from `begin` on, at least up to `end`. Invalidated by append_change().
  class Cursor {
   public:
    Cursor(const WriteBuffer& buffer, std::string_view begin, std::string_view end);

    // Returns nullptr after the last entry.
    const RowMap::Entry* get_entry() const { return rows_ ? rows_->get_entry() : nullptr; }
    void advance();

   private:
    void find_entry(std::string_view begin);

    Tables::iterator next_table_;
    Tables::iterator end_table_;
    std::optional<RowMap::Cursor> rows_;
  };

  void append_change(const RowChange& change);
  // Returns the latest change of `key`, or nullptr.
  const RowMap::Entry* find_entry(std::string_view key) const;
  // Afterwards, and until the next change, a copy takes constant time per table.
  void index_all_tables() const;

  bool empty() const { return tables_.empty(); }
  // Includes the changes that later ones have overridden.
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  std::shared_ptr<char[]> allocate_bytes(size_t size);

  mutable Tables tables_;
  std::shared_ptr<char[]> chunk_;  // Small changes share one allocation.
  std::span<char> free_chunk_bytes_;
  size_t memory_bytes_ = 0;
};

}  // namespace hlfs
