// Compares the checker with a search over all orders, on random concurrent histories.
#include <gtest/gtest.h>

#include <random>

#include "history/checker.h"
#include "history/model.h"

namespace hlfs::history {
namespace {

struct VectorState : State {
  Value get_value(Cell cell) const override { return values[cell]; }
  void set_value(Cell cell, Value value) override { values[cell] = value; }

  std::vector<Value> values;
};

bool search_all_orders(const std::vector<Step>& steps, Model& model, const VectorState& state) {
  int64_t first_return_time = std::numeric_limits<int64_t>::max();
  for (const Step& step : steps) {
    if (state.get_value(step.flag) == 1 || step.effect == Effect::kMayWrite) continue;
    first_return_time = std::min(first_return_time, step.operation->return_time());
  }
  if (first_return_time == std::numeric_limits<int64_t>::max()) return true;
  for (const Step& step : steps) {
    if (state.get_value(step.flag) == 1 || step.operation->invoke_time() > first_return_time) continue;
    for (const Cell new_file : step.new_files.empty() ? std::vector{kNoCell} : step.new_files) {
      VectorState next = state;
      next.set_value(step.flag, 1);
      if (model.apply_step(step, new_file, next) && search_all_orders(steps, model, next)) return true;
    }
  }
  return false;
}

bool has_valid_order(const History& history) {
  const IndexedHistory indexed_history(history);
  Model model(indexed_history);
  VectorState state;
  state.values.resize(indexed_history.get_cell_count());
  state.set_value(kRootCell, model.get_initial_root_value());
  return search_all_orders(indexed_history.get_steps(), model, state);
}

// File ids 2 to 4 are directories, and 5 to 7 are regular files. The outcome is arbitrary.
Operation generate_operation(std::mt19937& random, int64_t time) {
  static constexpr ErrorCode kErrors[] = {ErrorCode::kNotFound, ErrorCode::kExists, ErrorCode::kNotEmpty,
                                          ErrorCode::kInvalidArgument, ErrorCode::kIsDirectory};
  const auto generate_name = [&](Name& name) {
    name.set_directory_id(random() % 2 == 0 ? 1 : 2 + random() % 3);
    name.set_name(random() % 2 == 0 ? "a" : "b");
  };
  Operation operation;
  operation.set_invoke_time(time - static_cast<int64_t>(random() % 4));
  operation.set_return_time(time + static_cast<int64_t>(random() % 4));
  const auto kind = static_cast<Kind>(random() % (GET_ATTRIBUTES + 1));
  const uint64_t file_id = 2 + random() % 6;
  operation.set_kind(kind);
  if (kind < LIST) generate_name(*operation.mutable_name());
  if (kind >= LIST) operation.set_file_id(kind == LIST ? 1 + random() % 4 : file_id);
  if (kind == LINK || kind == RENAME) generate_name(*operation.mutable_target());
  if (kind == CREATE && file_id <= 4) operation.set_type(proto::FILE_TYPE_DIRECTORY);
  if (random() % 100 == 0) return operation;
  Outcome& outcome = *operation.mutable_outcome();
  if (random() % 8 == 0) {
    outcome.set_error(std::string(get_error_name(kErrors[random() % std::size(kErrors)])));
  } else if (kind == LIST) {
    for (const char* name : {"a", "b"}) {
      if (random() % 2 == 0) continue;
      outcome.add_entries()->set_name(name);
      outcome.mutable_entries()->rbegin()->set_file_id(2 + random() % 6);
    }
  } else if (kind != UNLINK && kind != REMOVE_DIRECTORY) {
    outcome.mutable_file()->set_file_id(file_id);
    outcome.mutable_file()->set_link_count(random() % 3);
  }
  return operation;
}

TEST(RandomHistoryTest, VerdictEqualsExhaustiveSearch) {
  size_t accepted_count = 0;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    History history;
    for (int attempt = 0; attempt < 600 && history.size() < 14; ++attempt) {
      history.push_back(generate_operation(random, static_cast<int64_t>(history.size())));
      const bool is_valid = has_valid_order(history);
      ASSERT_EQ(check_history(history).verdict, is_valid ? Verdict::kLinearizable : Verdict::kNotLinearizable)
          << "seed=" << seed << " attempt=" << attempt;
      accepted_count += is_valid;
      const bool is_read = get_effect(history.back()) == Effect::kReads;
      if (!is_valid || (is_read && random() % 8 != 0)) history.pop_back();
    }
  }
  EXPECT_GT(accepted_count, 1000);
}

}  // namespace
}  // namespace hlfs::history
