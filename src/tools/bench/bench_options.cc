#include "bench/bench_options.h"

#include <charconv>
#include <cmath>
#include <optional>

namespace hlfs::bench {
namespace {

constexpr uint64_t kMaximumFileBytes = 256 << 20;
constexpr uint32_t kMaximumWorkerCount = 100'000;

std::optional<uint64_t> parse_size(std::string_view text) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const std::string_view suffix = text.substr(end - text.data());
  if (error != std::errc() || (!suffix.empty() && suffix != "K" && suffix != "M")) return std::nullopt;
  return uint64_t{value} << (suffix == "M" ? 20 : suffix == "K" ? 10 : 0);
}

Status check_option(bool condition, std::string_view message) {
  if (!condition) return make_error(ErrorCode::kInvalidArgument, "{}", message);
  return {};
}

}  // namespace

Result<SizeRange> parse_size_range(std::string_view text) {
  const size_t separator = text.find('-');
  const std::optional<uint64_t> minimum = parse_size(text.substr(0, separator));
  const std::optional<uint64_t> maximum = separator == text.npos ? minimum : parse_size(text.substr(separator + 1));
  if (!minimum || !maximum || *minimum > *maximum || *maximum > kMaximumFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "invalid size '{}': expected MIN or MIN-MAX up to 256M, as in 1M-4M",
                      text);
  }
  return SizeRange{*minimum, *maximum};
}

Status validate_options(const BenchOptions& options) {
  HLFS_TRY(check_option(options.worker_count >= 1 && options.worker_count <= kMaximumWorkerCount,
                        "the worker count must be between 1 and 100000"));
  HLFS_TRY(check_option(options.duration >= 0s, "the duration must not be negative"));
  HLFS_TRY(check_option(options.rate == 0 || (options.rate >= 0.01 && options.rate <= 1e8),
                        "the rate must be 0, or between 0.01 and 1e8"));
  HLFS_TRY(check_option(options.burst_factor >= 1 && options.burst_factor <= 1000,
                        "the burst factor must be between 1 and 1000"));
  HLFS_TRY(check_option(options.burst_factor == 1 || options.rate > 0, "bursts need an open loop: set a rate"));
  HLFS_TRY(check_option(options.burst_period >= 1s, "the burst period must be at least 1 second"));
  return check_option(options.large_share >= 0 && options.large_share <= 1, "the large share must be between 0 and 1");
}

Duration get_scheduled_offset(const BenchOptions& options, uint64_t operation_index) {
  // Load is counted in seconds at the base rate.
  const double load = static_cast<double>(operation_index) / options.rate;
  const double steady_seconds = to_seconds(options.burst_period) - 1;
  const double period_load = steady_seconds + options.burst_factor;
  const double period_index = std::floor(load / period_load);
  const double remainder = load - period_index * period_load;
  const double seconds = period_index * (steady_seconds + 1) + std::min(remainder, steady_seconds) +
                         std::max(remainder - steady_seconds, 0.0) / options.burst_factor;
  return Duration(std::llround(seconds * 1e9));
}

}  // namespace hlfs::bench
