#include "history/checker.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <limits>
#include <set>

#include "history/conflicts.h"
#include "history/directory_times.h"

namespace hlfs::history {
namespace {

using Row = std::vector<Value>;

constexpr uint32_t kNoColumn = std::numeric_limits<uint32_t>::max();
constexpr size_t kPrintedOperationCount = 40;
constexpr size_t kPrintedStateCount = 4;

// Follows the history in time order. When an operation returns, it is linearized in every possible state, after each
// sequence of the pending operations that conflict with it.
class Checker : private State {
 public:
  Checker(const History& history, CheckOptions options)
      : options_(options),
        history_(history),
        model_(history_),
        states_(history_.get_cell_count()),
        conflict_finder_(history_, model_, states_),
        columns_(history_.get_cell_count(), kNoColumn),
        reference_counts_(history_.get_cell_count()) {
    states_.set_value(kRootCell, model_.get_initial_root_value());
    for (const Step& step : history_.get_steps()) add_references(step, 1);
  }

  CheckResult check_steps() {
    for (const auto& [time, is_return, step] : sort_events()) {
      if (!is_return) pending_.push_back(step);
      if (is_return && !is_linearized(*step)) linearize_step(*step);
      if (is_return) add_references(*step, -1);
      if (result_.verdict != Verdict::kLinearizable) break;
    }
    return std::move(result_);
  }

 private:
  Value get_value(Cell cell) const override {
    return columns_[cell] == kNoColumn ? states_.get_value(cell) : (*row_)[columns_[cell]];
  }
  void set_value(Cell cell, Value value) override { row_->at(columns_[cell]) = value; }

  std::vector<std::tuple<int64_t, bool, const Step*>> sort_events() const {
    std::vector<std::tuple<int64_t, bool, const Step*>> events;
    for (const Step& step : history_.get_steps()) {
      events.emplace_back(step.operation->invoke_time(), false, &step);
      if (step.effect == Effect::kMayWrite) continue;
      const int64_t return_time = std::max(step.operation->invoke_time(), step.operation->return_time());
      events.emplace_back(return_time + options_.clock_error.count(), true, &step);
    }
    std::ranges::sort(events);
    return events;
  }

  void add_references(const Step& step, int64_t count) {
    reference_counts_[step.file] += count;
    for (const Cell file : step.new_files) reference_counts_[file] += count;
  }

  bool is_linearized(const Step& step) const {
    return states_.is_certain(step.flag) && states_.get_value(step.flag) == 1;
  }

  void linearize_step(const Step& step) {
    const Conflicts conflicts = conflict_finder_.find_conflicts(step, pending_);
    Alternatives alternatives = take_alternatives(conflicts);
    std::vector<Row> rows = search_orders(conflicts.steps, alternatives.rows);
    if (rows.empty()) {
      if (result_.verdict == Verdict::kLinearizable) result_.verdict = Verdict::kNotLinearizable;
      result_.counterexample = describe_failure(conflicts, alternatives);
      return;
    }
    alternatives.rows = std::move(rows);
    forget_deleted_files(alternatives);
    remove_dominated_rows(alternatives);
    for (const Cell cell : alternatives.cells) columns_[cell] = kNoColumn;
    states_.add_group(alternatives);
    std::erase_if(pending_, [this](const Step* other) { return is_linearized(*other); });
  }

  // Returns the possible values of the cells that the search can change or that are uncertain, and sets columns_.
  Alternatives take_alternatives(const Conflicts& conflicts) {
    Alternatives alternatives{.rows = {Row()}};
    states_.take_groups(conflicts.read_cells, alternatives);
    states_.take_groups(conflicts.written_cells, alternatives);
    for (size_t column = 0; column < alternatives.cells.size(); ++column) columns_[alternatives.cells[column]] = column;
    for (const Cell cell : conflicts.written_cells) {
      if (columns_[cell] != kNoColumn) continue;
      columns_[cell] = alternatives.cells.size();
      alternatives.cells.push_back(cell);
      for (Row& row : alternatives.rows) row.push_back(states_.get_value(cell));
    }
    return alternatives;
  }

  bool apply_step(const Step& step, Cell new_file, Row& row) {
    row_ = &row;
    if (!model_.apply_step(step, new_file, *this)) return false;
    set_value(step.flag, 1);
    return true;
  }

  // Returns the states that result from applying any of `steps` and then steps[0]. A read changes nothing, so it is
  // linearized as soon as it matches, and only mutations branch.
  std::vector<Row> search_orders(const std::vector<const Step*>& steps, std::vector<Row> stack) {
    const auto is_applied = [this](const Step* step, const Row& row) { return row[columns_[step->flag]] == 1; };
    const std::vector<Cell> no_new_file{kNoCell};
    boost::unordered_flat_set<Row> visited;
    std::vector<Row> results;
    while (!stack.empty()) {
      Row row = std::move(stack.back());
      stack.pop_back();
      for (const Step* step : steps) {
        if (step->effect == Effect::kReads && !is_applied(step, row)) apply_step(*step, kNoCell, row);
      }
      if (!visited.insert(row).second) continue;
      ++result_.visited_state_count;
      if (visited.size() > options_.maximum_state_count) {
        result_.verdict = Verdict::kTooManyStates;
        return {};
      }
      if (is_applied(steps[0], row)) {
        results.push_back(std::move(row));
        continue;
      }
      Row next;
      for (const Step* step : steps) {
        if (step->effect == Effect::kReads || is_applied(step, row)) continue;
        for (const Cell new_file : step->new_files.empty() ? no_new_file : step->new_files) {
          next = row;
          if (apply_step(*step, new_file, next)) stack.push_back(next);
        }
      }
    }
    return results;
  }

  // The state of a file without names no longer matters once no operation refers to its id.
  void forget_deleted_files(Alternatives& alternatives) const {
    for (size_t column = 0; column < alternatives.cells.size(); ++column) {
      const Cell cell = alternatives.cells[column];
      if (history_.get_cell(cell).kind != CellKind::kFile || reference_counts_[cell] > 0) continue;
      for (Row& row : alternatives.rows) {
        if (model_.get_file_state(row[column]).link_count == 0) row[column] = 0;
      }
    }
  }

  // Of two rows with the same file system, one is redundant if the other has linearized all of its reads and only
  // some of its operations with an unknown outcome.
  void remove_dominated_rows(Alternatives& alternatives) const {
    if (alternatives.rows.size() == 1) return;
    std::vector<std::pair<uint32_t, Value>> preferred_flags;
    for (const Step* step : pending_) {
      if (step->effect == Effect::kWrites || columns_[step->flag] == kNoColumn) continue;
      preferred_flags.emplace_back(columns_[step->flag], step->effect == Effect::kReads);
    }
    const auto dominates = [&](const Row& left, const Row& right) {
      return std::ranges::all_of(preferred_flags, [&](const auto& flag) {
        return left[flag.first] == flag.second || right[flag.first] != flag.second;
      });
    };
    boost::unordered_flat_map<Row, std::vector<Row>> classes;
    for (Row& row : alternatives.rows) {
      Row key = row;
      for (const auto& [column, value] : preferred_flags) key[column] = 0;
      std::vector<Row>& kept = classes[std::move(key)];
      if (std::ranges::any_of(kept, [&](const Row& other) { return dominates(other, row); })) continue;
      std::erase_if(kept, [&](const Row& other) { return dominates(row, other); });
      kept.push_back(std::move(row));
    }
    alternatives.rows.clear();
    for (auto& [key, kept] : classes) std::ranges::move(kept, std::back_inserter(alternatives.rows));
  }

  std::string describe_failure(const Conflicts& conflicts, Alternatives& alternatives) {
    const Step& failed = *conflicts.steps[0];
    std::string text = result_.verdict == Verdict::kTooManyStates ? "the search exceeds maximum_state_count at:\n"
                                                                  : "no order of the operations explains:\n";
    text += fmt::format("  {}\n", format_operation(*failed.operation));
    std::set<Cell> cells{failed.name, failed.target, failed.file, failed.observed_file};
    for (size_t index = 0; index < std::min(kPrintedStateCount, alternatives.rows.size()); ++index) {
      row_ = &alternatives.rows[index];
      text += fmt::format("possible state {} of {}:\n", index + 1, alternatives.rows.size());
      if (failed.operation->kind() == LIST) add_wrongly_listed_entries(failed, cells);
      cells.insert({get_value(failed.name), get_value(failed.target)});
      cells.erase(kNoCell);
      for (const Cell cell : cells) text += fmt::format("  {}\n", model_.describe_cell(cell, get_value(cell)));
    }
    text += "pending operations that conflict with it:\n";
    for (size_t index = 1; index < conflicts.steps.size(); ++index) {
      text += fmt::format("  {}\n", format_operation(*conflicts.steps[index]->operation));
    }
    return text + "the last operations on these names and files:\n" + describe_earlier_steps(failed, cells);
  }

  void add_wrongly_listed_entries(const Step& listing, std::set<Cell>& cells) const {
    const std::map<Cell, Cell> listed(listing.listed_entries.begin(), listing.listed_entries.end());
    for (const Cell entry : history_.get_cell(listing.file).entries) {
      if (get_value(entry) != (listed.contains(entry) ? listed.at(entry) : kNoCell)) cells.insert(entry);
    }
  }

  std::string describe_earlier_steps(const Step& failed, const std::set<Cell>& cells) const {
    std::multimap<int64_t, const Operation*> operations;
    for (const Step& step : history_.get_steps()) {
      if (&step == &failed || step.operation->invoke_time() > failed.operation->return_time()) continue;
      const auto is_involved = [&](Cell cell) { return cells.contains(cell); };
      if (std::ranges::none_of(std::array{step.name, step.target, step.file, step.observed_file}, is_involved))
        continue;
      operations.emplace(step.operation->invoke_time(), step.operation);
      if (operations.size() > kPrintedOperationCount) operations.erase(operations.begin());
    }
    std::string text;
    for (const auto& [time, operation] : operations) text += fmt::format("  {}\n", format_operation(*operation));
    return text;
  }

  CheckOptions options_;
  IndexedHistory history_;
  Model model_;
  PossibleStates states_;
  ConflictFinder conflict_finder_;
  std::vector<const Step*> pending_;       // Invoked, and not linearized in every possible state.
  std::vector<uint32_t> columns_;          // For each cell, its index in the rows of the current search.
  std::vector<int64_t> reference_counts_;  // For each file, the operations by its id that have not returned.
  Row* row_ = nullptr;
  CheckResult result_;
};

}  // namespace

CheckResult check_history(const History& history, CheckOptions options) {
  CheckResult result = Checker(history, options).check_steps();
  if (result.verdict != Verdict::kLinearizable) return result;
  result.counterexample = find_wrong_directory_time(history, options.clock_error);
  if (!result.counterexample.empty()) result.verdict = Verdict::kNotLinearizable;
  return result;
}

}  // namespace hlfs::history
