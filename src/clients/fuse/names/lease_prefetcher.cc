#include "fuse/names/lease_prefetcher.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/event_counter.h"
#include "fuse/caller/path_arguments.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumPendingCount = 256;
// Afterwards a lookup sends its own request.
constexpr Duration kWaitTimeout = 250ms;

}  // namespace

// While the client gets no leases, the condition on `parent` keeps each further component from repeating the requests.
bool LeasePrefetcher::should_prefetch(const Node& parent, const std::string& name) {
  const Node* node = nodes_.find_entry(parent.id, name);
  LeaseUse ignored_use;
  return node != nullptr && node->is_directory() && client_.use_lease(node->file_id, ignored_use) == nullptr &&
         nodes_.has_subdirectory(node->id) && client_.use_lease(parent.file_id, ignored_use) != nullptr;
}

void LeasePrefetcher::start_prefetch(const Node& parent, const std::string& name, std::string_view path) {
  const std::vector<std::string_view> components = split_path(path);
  const Node* directory = nodes_.find_entry(parent.id, name);
  for (size_t index = std::ranges::find(components, name) - components.begin() + 1;
       index + 1 < components.size() && components[index] != ".." && directory != nullptr && directory->is_directory();
       ++index) {
    EntryName entry{directory->file_id, std::string(components[index])};
    directory = nodes_.find_entry(directory->id, entry.name);
    LeaseUse ignored_use;
    if (client_.use_lease(entry, ignored_use) == nullptr && !pending_requests_.contains(entry) &&
        pending_requests_.size() < kMaximumPendingCount) {
      tasks_.spawn(request_lease(std::move(entry)));
    }
  }
}

Task<> LeasePrefetcher::request_lease(EntryName name) {
  count_event<"fuse.lease_prefetched">();
  const auto finished = pending_requests_[name] = std::make_shared<Notifier>();
  std::ignore = co_await client_.lookup(name);
  pending_requests_.erase(name);
  finished->notify_all();
}

Task<> LeasePrefetcher::wait_for_lease(const EntryName& name) {
  const auto found = pending_requests_.find(name);
  if (found == pending_requests_.end()) co_return;
  const std::shared_ptr<Notifier> finished = found->second;
  co_await wait_with_timeout(client_.get_runtime(), *finished, kWaitTimeout);
}

}  // namespace hlfs
