#include "shard/request_pacer.h"

#include "common/event_counter.h"

namespace hlfs {

// By default 1 MiB of ShardStore::get_work_bytes(), which takes a few milliseconds.
constexpr uint64_t kWorkBytesPerBatchRow = 4 << 10;

RequestPacer::RequestPacer(Runtime& runtime, const ShardStore& store, const ShardOptions& options, Handler handler)
    : runtime_(runtime),
      store_(store),
      budget_bytes_(options.batch_row_count * kWorkBytesPerBatchRow),
      handler_(std::move(handler)) {}

void RequestPacer::run_handler(proto::ShardRequest&& message, IncomingCall&& call) {
  const uint64_t initial_bytes = store_.get_work_bytes();
  handler_(std::move(message), std::move(call));
  work_bytes_ += store_.get_work_bytes() - initial_bytes;
}

void RequestPacer::start_request(proto::ShardRequest&& message, IncomingCall&& call) {
  if (waiting_requests_.empty() && has_budget()) return run_handler(std::move(message), std::move(call));
  count_event<"shard.request_postponed">();
  waiting_requests_.spawn(start_later(std::move(message), std::move(call)));
}

// Each request has its own coroutine, so that none starts between a failed read of rows and the end of the service.
Task<> RequestPacer::start_later(proto::ShardRequest message, IncomingCall call) {
  const ScopeGuard permit = co_await queue_.acquire();
  if (!has_budget()) {
    co_await sleep_for(runtime_, 0s);
    work_bytes_ = 0;
  }
  run_handler(std::move(message), std::move(call));
}

}  // namespace hlfs
