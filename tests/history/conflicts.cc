#include "history/conflicts.h"

#include <algorithm>

namespace hlfs::history {
namespace {

void remove_duplicates(std::vector<Cell>& cells) {
  std::erase(cells, kNoCell);
  std::ranges::sort(cells);
  cells.erase(std::unique(cells.begin(), cells.end()), cells.end());
}

// Returns whether `cells` grew.
bool add_cells(std::vector<Cell>& cells, const std::vector<Cell>& additions) {
  const size_t old_size = cells.size();
  for (const Cell cell : additions) {
    if (std::ranges::count(cells, cell) == 0) cells.push_back(cell);
  }
  return cells.size() > old_size;
}

}  // namespace

ConflictFinder::ConflictFinder(const IndexedHistory& history, const Model& model, const PossibleStates& states)
    : history_(history), model_(model), states_(states), modes_(history.get_cell_count()) {}

Conflicts ConflictFinder::find_conflicts(const Step& step, const std::vector<const Step*>& pending) {
  footprints_.resize(pending.size());
  for (size_t index = 0; index < pending.size(); ++index) footprints_[index].step = pending[index];
  find_files();
  for (Footprint& footprint : footprints_) find_accesses(footprint);

  std::swap(footprints_.front(), *std::ranges::find(footprints_, &step, &Footprint::step));
  Conflicts conflicts;
  auto closure_end = footprints_.begin();
  for (auto candidate = closure_end; candidate != footprints_.end();) {
    std::swap(*closure_end, *candidate);
    add_to_conflicts(*closure_end++, conflicts);
    candidate = std::find_if(closure_end, footprints_.end(), [this](const auto& other) { return has_conflict(other); });
  }
  for (auto member = footprints_.begin(); member != closure_end; ++member) {
    for (const auto& [cell, mode] : member->accesses) modes_[cell] = 0;
  }
  return conflicts;
}

// A name can refer to a file that it refers to in some possible state, or that pending operations give it.
void ConflictFinder::find_files() {
  const auto is_file_known = [](const Step& step) {
    return step.name == kNoCell || step.observed_file != kNoCell || !step.new_files.empty();
  };
  for (Footprint& footprint : footprints_) {
    const Step& step = *footprint.step;
    footprint.files = step.new_files;
    footprint.files.insert(footprint.files.end(), {step.file, step.observed_file});
    if (!is_file_known(step)) states_.append_values(step.name, footprint.files);
    footprint.replaced.clear();
    if (step.operation->kind() == RENAME) states_.append_values(step.target, footprint.replaced);
    remove_duplicates(footprint.files);
    remove_duplicates(footprint.replaced);
  }
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (const Footprint& writer : footprints_) {
      const Cell entry = writer.step->new_files.empty() ? writer.step->target : writer.step->name;
      if (writer.step->effect == Effect::kReads || entry == kNoCell) continue;
      for (Footprint& other : footprints_) {
        const Step& step = *other.step;
        if (&other == &writer) continue;
        if (step.name == entry && !is_file_known(step)) has_grown |= add_cells(other.files, writer.files);
        if (step.target == entry && step.operation->kind() == RENAME) add_cells(other.replaced, writer.files);
      }
    }
  }
}

void ConflictFinder::find_accesses(Footprint& footprint) const {
  const Step& step = *footprint.step;
  const Kind kind = step.operation->kind();
  const Mode mode = step.effect == Effect::kReads ? kRead : kWrite;
  footprint.accesses.clear();
  for (const Cell entry : {step.name, step.target}) {
    if (entry == kNoCell) continue;
    const bool is_written = mode == kWrite && (kind != LINK || entry == step.target);
    const Cell directory = history_.get_cell(entry).directory;
    footprint.accesses.emplace_back(entry, is_written ? kWrite : kRead);
    if (is_written) footprint.accesses.emplace_back(directory, kWriteOneEntry);
    if (kind == CREATE || entry == step.target) footprint.accesses.emplace_back(directory, kRead);
  }
  for (const Cell file : footprint.files) {
    footprint.accesses.emplace_back(file, mode);
    if (kind == LIST || kind == REMOVE_DIRECTORY) footprint.accesses.emplace_back(file, kReadEntries);
  }
  for (const Cell file : footprint.replaced) {
    footprint.accesses.insert(footprint.accesses.end(), {{file, mode}, {file, kReadEntries}});
  }
  const auto may_be_directory = [this](Cell file) { return history_.get_cell(file).may_be_directory; };
  if (kind == RENAME && std::ranges::any_of(footprint.files, may_be_directory)) add_ancestors(footprint);
}

// An ancestor that a pending rename adds is in the footprint of that rename, which conflicts on kTreeCell.
void ConflictFinder::add_ancestors(Footprint& footprint) const {
  footprint.accesses.emplace_back(kTreeCell, footprint.step->effect == Effect::kReads ? kRead : kWrite);
  std::vector<Cell> ancestors{history_.get_cell(footprint.step->target).directory};
  for (size_t index = 0; index < ancestors.size(); ++index) {
    const Cell ancestor = ancestors[index];
    footprint.accesses.emplace_back(ancestor, kRead);
    std::vector<Cell> parents;
    states_.append_values(ancestor, parents);
    for (Cell& parent : parents) parent = model_.get_file_state(parent).parent;
    for (const Footprint& other : footprints_) {
      if (std::ranges::count(other.step->new_files, ancestor) == 0) continue;
      parents.push_back(history_.get_cell(other.step->name).directory);
    }
    remove_duplicates(parents);
    add_cells(ancestors, parents);
  }
}

bool ConflictFinder::has_conflict(const Footprint& footprint) const {
  static constexpr uint8_t kConflictingModes[] = {1 << kWrite, (1 << kRead) | (1 << kWrite), 1 << kWriteOneEntry,
                                                  1 << kReadEntries};
  return std::ranges::any_of(footprint.accesses, [this](const auto& access) {
    return (modes_[access.first] & kConflictingModes[access.second]) != 0;
  });
}

void ConflictFinder::add_to_conflicts(const Footprint& footprint, Conflicts& conflicts) {
  conflicts.steps.push_back(footprint.step);
  conflicts.written_cells.push_back(footprint.step->flag);
  for (const auto& [cell, mode] : footprint.accesses) {
    const bool is_new = (modes_[cell] & (1 << mode)) == 0;
    modes_[cell] |= 1 << mode;
    if (!is_new) continue;
    if (mode == kRead) conflicts.read_cells.push_back(cell);
    if (mode == kWrite) conflicts.written_cells.push_back(cell);
    if (mode != kReadEntries) continue;
    const std::vector<Cell>& entries = history_.get_cell(cell).entries;
    conflicts.read_cells.insert(conflicts.read_cells.end(), entries.begin(), entries.end());
  }
}

}  // namespace hlfs::history
