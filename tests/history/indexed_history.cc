#include "history/indexed_history.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/ids.h"

namespace hlfs::history {

IndexedHistory::IndexedHistory(const History& history) : cells_(kRootCell) {
  cells_[index_file(kRootId)].may_be_directory = true;
  for (const Operation& operation : history) {
    if (const Effect effect = get_effect(operation); effect != Effect::kNone) add_step(operation, effect);
  }
  identify_unacknowledged_files();
}

Cell IndexedHistory::add_cell(CellInfo info) {
  cells_.push_back(std::move(info));
  return cells_.size() - 1;
}

Cell IndexedHistory::index_file(uint64_t file_id) {
  Cell& cell = files_[file_id];
  if (cell == kNoCell) cell = add_cell({.kind = CellKind::kFile, .file_id = file_id});
  return cell;
}

Cell IndexedHistory::index_entry(uint64_t directory_id, const std::string& name) {
  Cell& cell = entries_[{directory_id, name}];
  if (cell == kNoCell) {
    const Cell directory = index_file(directory_id);
    cell = add_cell({.kind = CellKind::kEntry, .directory = directory, .name = name});
    cells_[directory].entries.push_back(cell);
  }
  return cell;
}

void IndexedHistory::add_step(const Operation& operation, Effect effect) {
  Step step{.operation = &operation, .effect = effect, .flag = add_cell({.kind = CellKind::kStep})};
  const Outcome& outcome = operation.outcome();
  if (effect == Effect::kReads) step.error = find_error_code(outcome);
  if (operation.has_name()) step.name = index_entry(operation.name().directory_id(), operation.name().name());
  if (operation.has_target()) step.target = index_entry(operation.target().directory_id(), operation.target().name());
  if (operation.file_id() != 0) step.file = index_file(operation.file_id());
  if (outcome.has_file()) step.observed_file = index_file(outcome.file().file_id());
  for (const ListedEntry& entry : outcome.entries()) {
    step.listed_entries.emplace_back(index_entry(operation.file_id(), entry.name()), index_file(entry.file_id()));
  }
  std::ranges::sort(step.listed_entries);
  if (operation.kind() == CREATE && effect == Effect::kWrites) add_new_file(step, step.observed_file);
  steps_.push_back(std::move(step));
}

void IndexedHistory::add_new_file(Step& create, Cell file) {
  create.new_files.push_back(file);
  if (create.operation->type() != proto::FILE_TYPE_DIRECTORY) return;
  cells_[file].may_be_directory = true;
}

// A file id that no acknowledged create returned belongs to a create with an unknown outcome. The first operation
// that saw the file found it under a name that renames and links without a reply lead to from that create's name.
void IndexedHistory::identify_unacknowledged_files() {
  std::vector<bool> is_acknowledged(cells_.size());
  for (const Step& step : steps_) {
    for (const Cell file : step.new_files) is_acknowledged[file] = true;
  }
  std::multimap<Cell, Cell> unobserved_moves;
  std::map<Cell, std::set<Cell>> files_by_entry;
  for (const Step& step : steps_) {
    if (step.effect != Effect::kReads && step.target != kNoCell && step.observed_file == kNoCell) {
      unobserved_moves.emplace(step.name, step.target);
    }
    if (step.name != kNoCell && step.observed_file != kNoCell && !is_acknowledged[step.observed_file]) {
      files_by_entry[step.name].insert(step.observed_file);
    }
    for (const auto& [entry, file] : step.listed_entries) {
      if (!is_acknowledged[file]) files_by_entry[entry].insert(file);
    }
  }
  for (Step& step : steps_) {
    if (step.operation->kind() != CREATE || step.effect != Effect::kMayWrite) continue;
    std::set<Cell> files{add_cell({.kind = CellKind::kFile})};
    std::vector<Cell> entries{step.name};
    for (size_t index = 0; index < entries.size(); ++index) {
      files.insert(files_by_entry[entries[index]].begin(), files_by_entry[entries[index]].end());
      for (auto [move, end] = unobserved_moves.equal_range(entries[index]); move != end; ++move) {
        if (std::ranges::count(entries, move->second) == 0) entries.push_back(move->second);
      }
    }
    for (const Cell file : files) add_new_file(step, file);
  }
}

}  // namespace hlfs::history
