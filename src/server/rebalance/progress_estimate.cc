#include "rebalance/progress_estimate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "layout/layout_table.h"

namespace hlfs {
namespace {

constexpr double kTimeConstantSeconds = 60;

void scale_rates(proto::LayoutWorkRates& rates, double factor) {
  rates.set_inodes_per_second(factor * rates.inodes_per_second());
  rates.set_bytes_per_second(factor * rates.bytes_per_second());
  rates.set_directories_per_second(factor * rates.directories_per_second());
}

}  // namespace

void estimate_undiscovered_moves(ShardId shard, const proto::LayoutTable& old_table,
                                 const proto::LayoutTable& new_table, proto::ShardState& state) {
  const double lost_share = compute_lost_fraction(old_table, new_table, shard);
  // The handoffs for old_table may be unfinished.
  const auto estimate_amount = [&](int64_t total, int64_t misplaced, int64_t undiscovered) {
    const int64_t carried = state.outdated_directory_count() > 0 ? std::max<int64_t>(undiscovered, 0) : 0;
    return carried + std::llround(lost_share * static_cast<double>(total - misplaced - carried));
  };
  state.set_undiscovered_count(estimate_amount(state.file_count() + state.directory_count(),
                                               state.layout_misplaced_count(), state.undiscovered_count()));
  state.set_undiscovered_bytes(
      estimate_amount(state.data_bytes(), state.layout_misplaced_bytes(), state.undiscovered_bytes()));
}

void ProgressMeter::restart_measurement() {
  start_time_ = update_time_ = runtime_.get_time();
  rates_.Clear();
}

void ProgressMeter::decay_rates() {
  const Instant now = runtime_.get_time();
  scale_rates(rates_, std::exp(-to_seconds(now - std::exchange(update_time_, now)) / kTimeConstantSeconds));
}

double ProgressMeter::get_relative_age() const { return to_seconds(update_time_ - start_time_) / kTimeConstantSeconds; }

// The first samples count less, because the windows are still growing.
double ProgressMeter::get_sample_weight() const { return -std::expm1(-get_relative_age()) / kTimeConstantSeconds; }

void ProgressMeter::record_move(uint64_t byte_count) {
  record_bytes(byte_count);
  rates_.set_inodes_per_second(rates_.inodes_per_second() + get_sample_weight());
}

void ProgressMeter::record_bytes(uint64_t byte_count) {
  decay_rates();
  rates_.set_bytes_per_second(rates_.bytes_per_second() + static_cast<double>(byte_count) * get_sample_weight());
}

void ProgressMeter::record_updated_directory() {
  decay_rates();
  rates_.set_directories_per_second(rates_.directories_per_second() + get_sample_weight());
}

proto::LayoutWorkRates ProgressMeter::get_rates() {
  decay_rates();
  proto::LayoutWorkRates rates = rates_;
  const double age = get_relative_age();
  const double total_weight = -std::expm1(-age) - age * std::exp(-age);
  scale_rates(rates, total_weight > 0 ? 1 / total_weight : 0);
  return rates;
}

}  // namespace hlfs
