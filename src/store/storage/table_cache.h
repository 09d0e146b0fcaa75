// What a KeyValueStore knows in memory about the rows in its database.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/file_system.h"
#include "storage/row_map.h"
#include "storage/write_buffer.h"

namespace hlfs {

// Keys from this one on belong to the store itself, and to no table.
inline constexpr std::string_view kFirstReservedKey = "\xff";

// Holds small tables completely. Each `database` parameter has the content that the cache describes, except for rows
// that the caller overrides. Copies are cheap and independent.
class TableCache {
 public:
  TableCache(const KeyValueReader& database, size_t resident_table_bytes);

  std::optional<std::string> get_row(const KeyValueReader& database, std::string_view key) const;
  // Returns false if `visitor` did.
  bool scan_rows(const KeyValueReader& database, std::string_view begin, std::string_view end,
                 const RowVisitor& visitor) const;

  // Returns the changes of `buffer` without most deletions of absent rows. They point into `buffer`.
  std::vector<RowChange> collect_changes(const KeyValueReader& database, const WriteBuffer& buffer) const;
  // Updates the cache after `changes` were written to `database`.
  void record_changes(const KeyValueReader& database, std::span<const RowChange> changes);

 private:
  struct Table {
    bool is_resident = true;
    RowMap rows;  // If resident.
    // If not resident: the number of deletions after which the table may have become small enough.
    int64_t deletions_until_reload = 0;
  };

  Table load_table(const KeyValueReader& database, uint8_t table_id) const;
  const Table* find_table(std::string_view key) const;
  bool may_contain(const KeyValueReader& database, std::string_view key) const;

  size_t resident_table_bytes_;
  std::map<uint8_t, Table> tables_;  // A missing table is empty.
};

}  // namespace hlfs
