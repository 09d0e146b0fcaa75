#include "storage/table_cache.h"

#include <algorithm>

#include "common/event_counter.h"
#include "storage/read_failure.h"

namespace hlfs {
namespace {

std::string get_table_begin(uint8_t table_id) { return {static_cast<char>(table_id)}; }
std::string get_table_end(uint8_t table_id) { return {static_cast<char>(table_id + 1)}; }

std::optional<std::string> find_first_key(const KeyValueReader& database, std::string_view begin,
                                          std::string_view end) {
  std::optional<std::string> first_key;
  database.scan(begin, end, [&](std::string_view key, std::string_view) {
    first_key = key;
    return false;
  });
  return first_key;
}

}  // namespace

TableCache::TableCache(const KeyValueReader& database, size_t resident_table_bytes)
    : resident_table_bytes_(resident_table_bytes) {
  std::string begin;
  while (const std::optional<std::string> first_key = find_first_key(database, begin, kFirstReservedKey)) {
    tables_[get_table_id(*first_key)] = load_table(database, get_table_id(*first_key));
    begin = get_table_end(get_table_id(*first_key));
  }
}

TableCache::Table TableCache::load_table(const KeyValueReader& database, uint8_t table_id) const {
  RowMap rows;
  int64_t row_count = 0;
  database.scan(get_table_begin(table_id), get_table_end(table_id), [&](std::string_view key, std::string_view value) {
    rows.put_entry({key, value});
    ++row_count;
    return rows.get_memory_bytes() <= resident_table_bytes_;
  });
  if (rows.get_memory_bytes() <= resident_table_bytes_) return {.rows = std::move(rows)};
  // Reloading then costs at most one row read per deletion, and happens at the latest when the table is empty.
  return {.is_resident = false, .deletions_until_reload = row_count};
}

const TableCache::Table* TableCache::find_table(std::string_view key) const {
  const auto found = tables_.find(get_table_id(key));
  return found == tables_.end() ? nullptr : &found->second;
}

std::optional<std::string> TableCache::get_row(const KeyValueReader& database, std::string_view key) const {
  const Table* table = find_table(key);
  if (table == nullptr) return std::nullopt;
  return table->is_resident ? table->rows.get_row(key) : database.get(key);
}

bool TableCache::may_contain(const KeyValueReader& database, std::string_view key) const {
  const Table* table = find_table(key);
  if (table == nullptr) return false;
  return table->is_resident ? table->rows.find_entry(key) != nullptr : database.may_contain(key);
}

bool TableCache::scan_rows(const KeyValueReader& database, std::string_view begin, std::string_view end,
                           const RowVisitor& visitor) const {
  bool should_continue = true;
  for (auto found = tables_.lower_bound(get_table_id(begin)); should_continue && found != tables_.end(); ++found) {
    const auto& [table_id, table] = *found;
    if (table_id > get_table_id(end)) break;
    if (table.is_resident) {
      should_continue = table.rows.scan_rows(begin, end, visitor);
      continue;
    }
    const std::string table_begin = get_table_begin(table_id);
    const std::string table_end = get_table_end(table_id);
    const std::string_view lower_bound = std::max<std::string_view>(begin, table_begin);
    const std::string_view upper_bound = std::min<std::string_view>(end, table_end);
    if (lower_bound >= upper_bound) continue;
    database.scan(lower_bound, upper_bound, [&](std::string_view key, std::string_view value) {
      should_continue = visitor(key, value);
      return should_continue;
    });
  }
  return should_continue;
}

std::vector<RowChange> TableCache::collect_changes(const KeyValueReader& database, const WriteBuffer& buffer) const {
  std::vector<RowChange> changes;
  for (WriteBuffer::Cursor cursor(buffer, {}, kFirstReservedKey); const RowMap::Entry* entry = cursor.get_entry();
       cursor.advance()) {
    // The Bloom filter check costs less than a tombstone that scans pass and compactions copy.
    if (entry->get_value() || may_contain(database, entry->get_key())) {
      changes.push_back({entry->get_key(), entry->get_value()});
    }
  }
  return changes;
}

void TableCache::record_changes(const KeyValueReader& database, std::span<const RowChange> changes) {
  for (const RowChange& change : changes) {
    if (change.key >= kFirstReservedKey) continue;
    Table& table = tables_[get_table_id(change.key)];
    if (table.is_resident) {
      table.rows.apply_entry({change.key, change.value});
    } else if (!change.value) {
      --table.deletions_until_reload;
    }
  }
  for (auto& [table_id, table] : tables_) {
    if (table.is_resident && table.rows.get_memory_bytes() > resident_table_bytes_) {
      count_event<"store.table_evicted">();
    } else if (!table.is_resident && table.deletions_until_reload <= 0) {
      count_event<"store.table_reloaded">();
    } else {
      continue;
    }
    try {
      table = load_table(database, table_id);
    } catch (const RowReadError&) {  // The database reports the damage, and the store must remain able to flush.
      table = {.is_resident = false, .deletions_until_reload = INT64_MAX};
    }
  }
}

}  // namespace hlfs
