// The set of states that a prefix of a history permits, stored as a product of independent groups.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "history/model.h"

namespace hlfs::history {

// The values that some cells can have together: each alternative has one value for each cell.
struct Alternatives {
  std::vector<Cell> cells;
  std::vector<std::vector<Value>> rows;
};

class PossibleStates {
 public:
  explicit PossibleStates(size_t cell_count) : values_(cell_count), group_ids_(cell_count) {}

  bool is_certain(Cell cell) const { return group_ids_[cell] == 0; }
  // Requires is_certain(cell).
  Value get_value(Cell cell) const { return values_[cell]; }
  void set_value(Cell cell, Value value) { values_[cell] = value; }
  // Appends every value that `cell` can have to `values`, with duplicates.
  void append_values(Cell cell, std::vector<Value>& values) const;

  // Removes the groups that contain any of `cells`, and multiplies them into `product`.
  void take_groups(std::span<const Cell> cells, Alternatives& product);
  // Stores the cells on which all rows agree as certain, and the others as a new group.
  void add_group(const Alternatives& alternatives);

 private:
  std::vector<Value> values_;
  std::vector<uint32_t> group_ids_;  // 0 for a certain cell.
  std::map<uint32_t, Alternatives> groups_;
  uint32_t next_group_id_ = 1;
};

}  // namespace hlfs::history
