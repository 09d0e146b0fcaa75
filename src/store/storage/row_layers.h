// The read path of a KeyValueStore: two write buffers over the table cache and the database.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "storage/table_cache.h"
#include "storage/write_buffer.h"

namespace hlfs {

// Each layer overrides the following ones. A copy is a snapshot, if it is read with a snapshot of the database.
struct RowLayers {
  WriteBuffer active_buffer;
  // Is being written to the database, which therefore has either none or all of its changes.
  WriteBuffer frozen_buffer;
  // Describes the database without `frozen_buffer`. If it is null, reads go to the database.
  std::shared_ptr<const TableCache> tables;

  std::optional<std::string> get_row(const KeyValueReader& database, std::string_view key) const;
  void scan_rows(const KeyValueReader& database, std::string_view begin, std::string_view end,
                 const RowVisitor& visitor) const;
  // Returns a snapshot of begin <= key < end that shares no memory with these layers.
  RowLayers copy_range(std::string_view begin, std::string_view end) const;
};

}  // namespace hlfs
