#include "shard/request_pacer.h"

#include "common/event_counter.h"

namespace hlfs {

// By default 1 MiB of ShardStore::get_work_bytes(), which takes a few milliseconds.
constexpr uint64_t kWorkBytesPerBatchRow = 4 << 10;

RequestPacer::RequestPacer(Runtime& runtime, const ShardStore& store, const ShardOptions& options, Handler handler)
    : store_(store),
      budget_bytes_(options.batch_row_count * kWorkBytesPerBatchRow),
      handler_(std::move(handler)),
      timer_(runtime) {}

void RequestPacer::run_handler(proto::ShardRequest&& message, IncomingCall&& call) {
  const uint64_t initial_bytes = store_.get_work_bytes();
  handler_(std::move(message), std::move(call));
  work_bytes_ += store_.get_work_bytes() - initial_bytes;
}

void RequestPacer::start_request(proto::ShardRequest&& message, IncomingCall&& call) {
  if (waiting_requests_.empty() && has_budget()) return run_handler(std::move(message), std::move(call));
  count_event<"shard.request_postponed">();
  waiting_requests_.emplace_back(std::move(message), std::move(call));
  if (!timer_.is_running()) timer_.start(0s, [this] { start_waiting_requests(); });
}

void RequestPacer::start_waiting_requests() {
  for (work_bytes_ = 0; !waiting_requests_.empty() && has_budget(); waiting_requests_.pop_front())
    run_handler(std::move(waiting_requests_.front().first), std::move(waiting_requests_.front().second));
  if (!waiting_requests_.empty()) timer_.start(0s, [this] { start_waiting_requests(); });
}

}  // namespace hlfs
