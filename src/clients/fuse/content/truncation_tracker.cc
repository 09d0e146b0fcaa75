#include "fuse/content/truncation_tracker.h"

#include <algorithm>

namespace hlfs {
namespace {

// A recall that is running at two consecutive polls counts as blocked.
constexpr Duration kRecallPollInterval = 20ms;

ScopeGuard insert_scoped(std::multiset<FileId>& file_ids, FileId file_id) {
  return ScopeGuard([&file_ids, entry = file_ids.insert(file_id)] { file_ids.erase(entry); });
}

}  // namespace

ScopeGuard TruncationTracker::register_truncation(FileId file_id, uint64_t size) {
  const auto entry = truncation_sizes_.emplace(file_id, size);
  changed_.notify_all();
  return ScopeGuard([this, entry] { truncation_sizes_.erase(entry); });
}

ScopeGuard TruncationTracker::register_recall(FileId file_id) { return insert_scoped(recalled_ids_, file_id); }

bool TruncationTracker::discards_pages(FileId file_id, uint64_t offset) const {
  const auto [first, last] = truncation_sizes_.equal_range(file_id);
  return std::any_of(first, last, [offset](const auto& entry) { return entry.second <= offset; });
}

Task<> TruncationTracker::collect_stores(FileId file_id, uint64_t offset, Task<> collection) {
  if (discards_pages(file_id, offset)) co_return;
  const ScopeGuard recall = register_recall(file_id);
  bool is_finished = false;
  TaskScope scope;
  scope.spawn([](Task<> task, bool& is_finished, Notifier& changed) -> Task<> {
    co_await task;
    is_finished = true;
    changed.notify_all();
  }(std::move(collection), is_finished, changed_));
  while (!is_finished && !discards_pages(file_id, offset)) co_await changed_.wait();
}

Task<> TruncationTracker::run_recall(Attributes file, Future<Status> result) {
  result.set_value(co_await client_.recall_outdated_pages(std::move(file)));
}

Task<Status> TruncationTracker::recall_outdated_pages(Attributes file) {
  const FileId file_id = get_file_id(file);
  const ScopeGuard delay = insert_scoped(delayed_ids_, file_id);
  const Future<Status> result;
  recalls_.spawn(run_recall(std::move(file), result));
  for (int blocked_count = 0; blocked_count < 2;) {
    if (auto status = co_await run_with_timeout(client_.get_runtime(), kRecallPollInterval, result.get_value()))
      co_return std::move(*status);
    blocked_count = recalled_ids_.contains(file_id) ? blocked_count + 1 : 0;
  }
  co_return {};
}

}  // namespace hlfs
