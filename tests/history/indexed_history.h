// A history whose names and files are numbered as the cells of the model's state.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "history/history.h"

namespace hlfs::history {

// One variable of the state. kNoCell is never used.
using Cell = uint32_t;
inline constexpr Cell kNoCell = 0;
// Has no value. Renames of directories conflict on it, because each reads the ancestors of its target.
inline constexpr Cell kTreeCell = 1;
inline constexpr Cell kRootCell = 2;

enum class CellKind : uint8_t {
  kOther,
  kEntry,  // Its value is the cell of a file, or kNoCell.
  kFile,
  kStep,  // 1 once the operation is linearized.
};

struct CellInfo {
  CellKind kind = CellKind::kOther;
  Cell directory = kNoCell;  // For an entry.
  std::string name;          // For an entry.
  uint64_t file_id = 0;      // For a file; 0 if no client ever saw it.
  bool may_be_directory = false;
  std::vector<Cell> entries;  // For a directory: every name that the history mentions in it.
};

struct Step {
  const Operation* operation = nullptr;
  Effect effect = Effect::kNone;
  std::optional<ErrorCode> error;  // Only with Effect::kReads.
  Cell flag = kNoCell;
  Cell name = kNoCell;
  Cell target = kNoCell;
  Cell file = kNoCell;           // The file_id of the request.
  Cell observed_file = kNoCell;  // The file of the outcome.
  // For CREATE: the identities that the new file may have. There are several only if the outcome is unknown.
  std::vector<Cell> new_files;
  std::vector<std::pair<Cell, Cell>> listed_entries;  // The entry and its file.
};

class IndexedHistory {
 public:
  // `history` must outlive this object. Leaves out the operations with Effect::kNone.
  explicit IndexedHistory(const History& history);

  const std::vector<Step>& get_steps() const { return steps_; }
  const CellInfo& get_cell(Cell cell) const { return cells_[cell]; }
  size_t get_cell_count() const { return cells_.size(); }

 private:
  Cell add_cell(CellInfo info);
  Cell index_file(uint64_t file_id);
  Cell index_entry(uint64_t directory_id, const std::string& name);
  void add_step(const Operation& operation, Effect effect);
  void add_new_file(Step& create, Cell file);
  void identify_unacknowledged_files();

  std::vector<CellInfo> cells_;
  std::vector<Step> steps_;
  boost::unordered_flat_map<uint64_t, Cell> files_;
  boost::unordered_flat_map<std::pair<uint64_t, std::string>, Cell> entries_;
};

}  // namespace hlfs::history
