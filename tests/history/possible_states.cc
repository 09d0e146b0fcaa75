#include "history/possible_states.h"

#include <algorithm>

namespace hlfs::history {

void PossibleStates::append_values(Cell cell, std::vector<Value>& values) const {
  if (is_certain(cell)) {
    values.push_back(values_[cell]);
    return;
  }
  const Alternatives& group = groups_.at(group_ids_[cell]);
  const size_t column = std::ranges::find(group.cells, cell) - group.cells.begin();
  for (const std::vector<Value>& row : group.rows) values.push_back(row[column]);
}

void PossibleStates::take_groups(std::span<const Cell> cells, Alternatives& product) {
  for (const Cell cell : cells) {
    if (is_certain(cell)) continue;
    const Alternatives group = std::move(groups_.extract(group_ids_[cell]).mapped());
    for (const Cell member : group.cells) group_ids_[member] = 0;
    product.cells.insert(product.cells.end(), group.cells.begin(), group.cells.end());
    std::vector<std::vector<Value>> rows;
    for (const std::vector<Value>& left : product.rows) {
      for (const std::vector<Value>& right : group.rows) {
        std::vector<Value>& row = rows.emplace_back(left);
        row.insert(row.end(), right.begin(), right.end());
      }
    }
    product.rows = std::move(rows);
  }
}

void PossibleStates::add_group(const Alternatives& alternatives) {
  const std::vector<std::vector<Value>>& rows = alternatives.rows;
  Alternatives group;
  group.rows.resize(rows.size());
  for (size_t column = 0; column < alternatives.cells.size(); ++column) {
    const Cell cell = alternatives.cells[column];
    values_[cell] = rows[0][column];
    if (std::ranges::all_of(rows, [&](const auto& row) { return row[column] == values_[cell]; })) continue;
    group_ids_[cell] = next_group_id_;
    group.cells.push_back(cell);
    for (size_t index = 0; index < rows.size(); ++index) group.rows[index].push_back(rows[index][column]);
  }
  if (!group.cells.empty()) groups_.emplace(next_group_id_++, std::move(group));
}

}  // namespace hlfs::history
