#include "replication/row_scrubber.h"

#include <spdlog/spdlog.h>

namespace hlfs {

RowScrubber::RowScrubber(const ReplicaContext& context, ShardId shard, const StateMachine& state)
    : context_(context), shard_(shard), state_(state) {
  tasks_.spawn(scrub_periodically());
}

Task<Status> RowScrubber::run_pass(bool is_paced) {
  const bool was_damaged = state_.get_store().get_damage().has_value();
  const std::vector<std::string> names = co_await state_.get_store().list_table_files();
  for (const std::string& name : names) {
    const Result<uint64_t> byte_count = co_await state_.get_store().verify_table_file(name);
    if (!byte_count) {
      spdlog::error("shard {}: cannot verify the rows: {}", shard_, describe_error(byte_count.error()));
      co_return Failure(byte_count.error());
    }
    if (!is_paced) continue;
    const double seconds = static_cast<double>(*byte_count * context_.totals->replica_count) /
                           static_cast<double>(context_.options.minimum_scrub_bytes_per_second);
    co_await sleep_for(context_.runtime, std::chrono::duration_cast<Duration>(1s * seconds));
  }
  if (const Status status = co_await state_.get_store().verify_manifest(); !status) {
    spdlog::error("shard {}: cannot verify the rows: {}", shard_, describe_error(status.error()));
    co_return status;
  }
  // An operator has restored the file, or the device can read it again.
  if (was_damaged) state_.get_store().clear_damage();
  co_return Status{};
}

Task<> RowScrubber::report_pass(Future<Status> result) {
  const ScopeGuard on_cancel([result] { result.set_value(make_error(ErrorCode::kCanceled)); });
  result.set_value(co_await run_pass(/*is_paced=*/false));
}

Task<Status> RowScrubber::verify_rows() {
  const Future<Status> result;
  tasks_.spawn(report_pass(result));
  return result.take_value();
}

Task<> RowScrubber::scrub_periodically() {
  for (Duration delay = state_.get_store().get_damage() ? 0s : context_.options.scrub_start_delay;;) {
    co_await sleep_for(context_.runtime, context_.runtime.add_jitter(delay));
    const Status status = co_await run_pass(/*is_paced=*/true);
    delay = status ? context_.options.scrub_interval : context_.options.scrub_start_delay;
  }
}

}  // namespace hlfs
