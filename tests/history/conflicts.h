// Finds the pending operations whose order relative to one operation can matter.
#pragma once

#include <cstdint>
#include <vector>

#include "history/possible_states.h"

namespace hlfs::history {

struct Conflicts {
  std::vector<const Step*> steps;  // The operation itself, then the others.
  // The cells that these operations can access in any order and in any possible state, with duplicates.
  std::vector<Cell> read_cells;
  std::vector<Cell> written_cells;
};

class ConflictFinder {
 public:
  ConflictFinder(const IndexedHistory& history, const Model& model, const PossibleStates& states);

  // Returns the transitive closure of the conflicts of `step` among `pending`, which contains it. Every other pending
  // operation commutes with all of these.
  Conflicts find_conflicts(const Step& step, const std::vector<const Step*>& pending);

 private:
  // kWrite conflicts with kRead and with itself. On a directory, kReadEntries conflicts with kWriteOneEntry.
  enum Mode : uint8_t { kRead, kWrite, kReadEntries, kWriteOneEntry };
  struct Footprint {
    const Step* step = nullptr;
    std::vector<Cell> files;     // Those that the operation can act on.
    std::vector<Cell> replaced;  // Those that its target can name.
    std::vector<std::pair<Cell, Mode>> accesses;
  };

  void find_files();
  void find_accesses(Footprint& footprint) const;
  void add_ancestors(Footprint& footprint) const;
  bool has_conflict(const Footprint& footprint) const;
  void add_to_conflicts(const Footprint& footprint, Conflicts& conflicts);

  const IndexedHistory& history_;
  const Model& model_;
  const PossibleStates& states_;
  std::vector<Footprint> footprints_;
  std::vector<uint8_t> modes_;  // For each cell, a bit for each Mode of the closure so far.
};

}  // namespace hlfs::history
