#include "fuse/names/leased_paths.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include "common/event_counter.h"
#include "fuse/nodes/permissions.h"

namespace hlfs {
namespace {

constexpr Duration kCleanupInterval = 10s;
// A walk keeps unconfirmed steps if its thread was killed, or has entered another file system.
constexpr Duration kUnconfirmedWalkLifetime = 1h;
// All helper threads may be waiting for a lock that the caller holds.
constexpr Duration kPathReadTimeout = 250ms;
constexpr size_t kMaximumPathCount = 2;
constexpr size_t kMaximumSymlinkCount = 40 * kMaximumPathCount;
// A rename checks both parents and both operands.
constexpr size_t kMaximumDirectoryCount = 2 * kMaximumPathCount;

size_t count_relative_starts(const std::vector<std::string>& paths, const std::vector<int>& descriptors) {
  std::set<int> used_descriptors;
  for (size_t index = 0; index < std::min(paths.size(), descriptors.size()); ++index) {
    if (!paths[index].starts_with('/')) used_descriptors.insert(descriptors[index]);
  }
  return used_descriptors.size();
}

bool is_readable_rename(const SystemCall& call) { return call.changes_name() && call.may_rename(); }

}  // namespace

void LeasedPaths::Walk::begin_request() {
  resolved_file.reset();
  checked_file.reset();
  found_symlink_id = {};
}

void LeasedPaths::Walk::add_confirmed_directory(Attributes directory) {
  std::erase_if(confirmed_directories, [&](const Attributes& other) { return other.file_id() == directory.file_id(); });
  if (confirmed_directories.size() == kMaximumDirectoryCount)
    confirmed_directories.erase(confirmed_directories.begin());
  confirmed_directories.push_back(std::move(directory));
}

Occurrences LeasedPaths::Walk::count_occurrences(std::string_view name) const {
  Occurrences occurrences;
  for (const std::string& path : paths.value()) occurrences.add_path(path, name);
  for (const std::string& path : symlink_targets) occurrences.add_path(path, name);
  return occurrences;
}

std::vector<std::string> LeasedPaths::Walk::list_all_paths() const {
  std::vector<std::string> all_paths = paths.value();
  std::ranges::copy(symlink_targets, std::back_inserter(all_paths));
  return all_paths;
}

bool LeasedPaths::Walk::may_follow_parent() const { return !has_all_paths || count_occurrences("..").get_total() != 0; }

bool LeasedPaths::Walk::ends_in_procfs_link() const {
  return paths && paths->size() == 1 && is_procfs_link(paths->front());
}

LeasedPaths::Walk* LeasedPaths::find_walk(uint32_t thread_id) {
  const auto found = walks_.find(thread_id);
  return found == walks_.end() ? nullptr : found->second.get();
}

std::shared_ptr<LeasedPaths::Walk> LeasedPaths::get_walk(uint32_t thread_id) {
  if (thread_id == 0) return std::make_shared<Walk>();
  const Instant now = client_.get_runtime().get_time();
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    erase_if(walks_, [now](const auto& item) {
      const bool is_confirmed = item.second->steps.empty() && !item.second->is_outdated;
      return now >= item.second->request_time + (is_confirmed ? kCleanupInterval : kUnconfirmedWalkLifetime);
    });
  }
  std::shared_ptr<Walk>& walk = walks_[thread_id];
  if (!walk) walk = std::make_shared<Walk>();
  walk->request_time = now;
  return walk;
}

Task<> LeasedPaths::identify_call(uint32_t thread_id, Walk& walk) {
  if (thread_id == 0) co_return;
  const SystemCall call = co_await processes_.read_call(thread_id);
  if (call != walk.call) walk = {.call = call, .request_time = walk.request_time};
  walk.is_repetition = call.changes_name() && refused_calls_.has_refusal(thread_id);
  // This may be another call with the same registers.
  walk.paths.reset();
  walk.walked_names.clear();
  walk.descent_ids.clear();
}

Task<> LeasedPaths::read_paths(uint32_t thread_id, Walk& walk) {
  if (walk.paths) co_return;
  std::optional<std::vector<std::string>> paths;
  if (walk.call.has_path_arguments()) {
    const auto result =
        co_await run_with_timeout(client_.get_runtime(), kPathReadTimeout, processes_.read_paths(thread_id, walk.call));
    if (result) paths = *result;
  }
  walk.has_all_paths = paths || walk.call.resolves_no_path();
  walk.paths = std::move(paths).value_or(std::vector<std::string>());
}

SystemCall LeasedPaths::get_call(uint32_t thread_id) {
  const Walk* walk = find_walk(thread_id);
  return walk == nullptr ? SystemCall() : walk->call;
}

bool LeasedPaths::has_found_link_target(uint32_t thread_id) {
  const Walk* walk = find_walk(thread_id);
  return walk != nullptr && walk->has_found_link_target;
}

Task<std::vector<std::string>> LeasedPaths::read_call_paths(uint32_t thread_id) {
  const std::shared_ptr<Walk> walk = get_walk(thread_id);
  co_await read_paths(thread_id, *walk);
  co_return walk->paths.value();
}

Task<bool> LeasedPaths::is_new_name(uint32_t thread_id, Walk& walk, const std::string& name) {
  if (!walk.call.creates_name()) co_return false;
  co_await read_paths(thread_id, walk);
  // Consecutive lookups can begin in the target of a symbolic link, and end in another path.
  std::vector<std::string> names = walk.symlink_targets.empty() ? walk.walked_names : std::vector<std::string>();
  names.push_back(name);
  std::vector<std::string_view> components;
  for (const auto* paths : {&walk.symlink_targets, &walk.paths.value()}) {
    for (const std::string& path : *paths) std::ranges::copy(split_path(path), std::back_inserter(components));
  }
  const auto first_match = std::ranges::search(components, names);
  co_return !walk.paths->empty() && !first_match.empty() && first_match.end() == components.end();
}

Task<bool> LeasedPaths::is_intermediate_name(uint32_t thread_id, Walk& walk, const std::string& name) {
  co_await read_paths(thread_id, walk);
  const Occurrences occurrences = walk.count_occurrences(name);
  co_return occurrences.intermediate_count > 0 && occurrences.final_count == 0;
}

Task<bool> LeasedPaths::ends_with_name(uint32_t thread_id, Walk& walk, const std::string& name) {
  co_await read_paths(thread_id, walk);
  co_return walk.count_occurrences(name).get_total() == 1 && walk.paths->size() == 1 &&
      ends_with_component(walk.paths->front(), name);
}

bool LeasedPaths::is_start_directory(uint32_t thread_id, const Walk& walk, NodeId node_id) {
  return std::ranges::count(processes_.find_start_directories(thread_id, walk.call), node_id,
                            &NodeReference::node_id) != 0;
}

Task<std::optional<std::set<NodeId>>> LeasedPaths::find_start_ids(uint32_t thread_id, const Walk& walk) {
  std::set<NodeId> start_ids = walk.symlink_directory_ids;
  if (std::ranges::any_of(walk.paths.value(), [](const std::string& path) { return !path.starts_with('/'); })) {
    const std::vector<NodeReference> starts = processes_.find_start_directories(thread_id, walk.call);
    const std::vector<int> descriptors = walk.call.get_directory_descriptors();
    if (starts.size() < count_relative_starts(*walk.paths, descriptors)) co_return std::nullopt;
    for (const NodeReference& start : starts) start_ids.insert(start.node_id);
  }
  for (const std::string& path : walk.list_all_paths()) {
    if (!path.starts_with('/')) continue;
    const std::optional<NodeId> start_id = co_await run_with_timeout(client_.get_runtime(), kPathReadTimeout,
                                                                     processes_.find_first_directory(thread_id, path));
    if (!start_id || *start_id == 0) co_return std::nullopt;
    start_ids.insert(*start_id);
  }
  co_return start_ids;
}

// If all paths only descend, none ends in the directory where one of them starts.
Task<bool> LeasedPaths::is_search_check(uint32_t thread_id, Walk& walk, const Node& directory) {
  co_await read_paths(thread_id, walk);
  if (walk.may_have_crossed_mount || walk.may_follow_parent() || walk.paths->empty()) co_return false;
  if (std::ranges::any_of(walk.list_all_paths(), [](const auto& path) { return split_path(path).empty(); }))
    co_return false;
  // These calls also check the permission to write the directory of a lookup.
  if (walk.call.changes_name() || walk.call.may_create_file()) co_return true;
  const std::optional<std::set<NodeId>> start_ids = co_await find_start_ids(thread_id, walk);
  co_return start_ids.has_value() && start_ids->contains(directory.id);
}

Task<Result<Attributes>> LeasedPaths::lookup(uint32_t thread_id, const Node& parent, EntryName name,
                                             LookupOptions options) {
  const bool had_entry = nodes_.find_entry(parent.id, name.name) != nullptr;
  const std::shared_ptr<Walk> walk = get_walk(thread_id);
  walk->begin_request();
  walk->found_directory_id = {};
  walk->pending_search_count = 0;
  if (std::exchange(walk->searched_directory_id, {}) != parent.file_id) co_await identify_call(thread_id, *walk);
  // The kernel repeats a creation only if the request for the creation itself fails with ESTALE.
  const auto make_refusal = [&] {
    return make_error(walk->refuses_creation ? ErrorCode::kNotFound : ErrorCode::kUnexpectedFile);
  };
  if (std::exchange(walk->refused_name, {}) == name) co_return make_refusal();
  walk->refuses_creation = false;
  if (is_readable_rename(walk->call)) walk->rename_parents.record_lookup(name.name);
  walk->has_found_link_target = walk->call.is_link() && co_await is_new_name(thread_id, *walk, name.name);
  options.shows_link_count = walk->call.is_stat();  // See take_resolved_file.

  co_await prefetcher_.wait_for_lease(name);
  if (prefetcher_.should_prefetch(parent, name.name)) {
    co_await read_paths(thread_id, *walk);
    for (const std::string& path : walk->paths.value()) prefetcher_.start_prefetch(parent, name.name, path);
  }
  Result<Attributes> file = make_error(ErrorCode::kLeaseUnconfirmed);
  if (!walk->is_outdated) file = co_await lookup_with_leases(thread_id, *walk, parent, name, options);
  if (has_error(file, ErrorCode::kLeaseUnconfirmed)) {
    co_await verify_steps(*walk);
    // A refusal would drop a directory's entry, which may have mounts or working directories below it.
    const bool is_intermediate = walk->is_outdated && (walk->call.sends_request_for_directory() ||
                                                       co_await is_intermediate_name(thread_id, *walk, name.name));
    if (!walk->is_outdated || is_intermediate) file = co_await client_.lookup(name, options);
    const Node* revalidated = nodes_.find_entry(parent.id, name.name);
    const bool is_directory_entry = revalidated != nullptr && revalidated->is_directory();
    if (walk->is_outdated && !(is_intermediate && (is_directory_entry || (file && is_directory(*file))))) {
      walk->is_outdated = false;
      walk->refused_name = name;
      // Another thread can remove the entry from the node table after the kernel has begun to revalidate it.
      walk->expects_creation_check =
          walk->call.may_create_file() && (had_entry || !is_start_directory(thread_id, *walk, parent.id));
      walk->refuses_creation = co_await is_new_name(thread_id, *walk, name.name);
      co_return make_refusal();
    }
  }
  if (!file) co_return file;
  if (is_directory(*file)) {
    walk->found_directory_id = get_file_id(*file);
    walk->walked_names.push_back(name.name);
    if (co_await is_intermediate_name(thread_id, *walk, name.name)) walk->searched_directory_id = get_file_id(*file);
    co_return file;
  }
  // After ENOTDIR, a call with the same registers can reach a known file without a lookup, as through /dev/fd.
  if ((walk->call.is_stat() || walk->call.opens_file()) &&
      (nodes_.find_file(get_file_id(*file)) == nullptr || co_await ends_with_name(thread_id, *walk, name.name))) {
    walk->resolved_file = *file;
  }
  if (is_symlink(*file)) {
    walk->found_symlink_id = get_file_id(*file);
    std::erase(walk->symlink_targets, file->symlink_target());
    if (walk->symlink_targets.size() == kMaximumSymlinkCount)
      walk->symlink_targets.erase(walk->symlink_targets.begin());
    if (walk->symlink_directory_ids.size() == kMaximumSymlinkCount) walk->symlink_directory_ids.clear();
    walk->symlink_targets.push_back(file->symlink_target());
    walk->symlink_directory_ids.insert(parent.id);
  }
  co_return file;
}

Task<bool> LeasedPaths::is_missing_target(uint32_t thread_id, Walk& walk, const EntryName& name) {
  const std::shared_ptr<EarlyTargetLookup> target = std::exchange(walk.target_lookup, {});
  if (!target || target->get_name() != name || (walk.call.is_link() && !walk.has_found_link_target)) co_return false;
  // A resolution that has restarted, in this call or in a later one, does not only descend.
  const std::vector<DirectoryLease>& leases = target->get_leases();
  auto lease = leases.begin();
  for (const PathStep& step : walk.steps) {
    const bool is_lookup = !step.name.name.empty();
    lease = std::find_if(lease, leases.end(), [&](const DirectoryLease& candidate) {
      return step.matches(candidate.attributes) && (!is_lookup || step.name == candidate.name);
    });
    if (lease == leases.end()) co_return false;
    ++lease;
  }
  co_await read_paths(thread_id, walk);
  co_return walk.paths == target->get_paths() && co_await target->is_missing();
}

Task<Result<Attributes>> LeasedPaths::lookup_with_leases(uint32_t thread_id, Walk& walk, const Node& parent,
                                                         const EntryName& name, LookupOptions options) {
  if (auto operand = walk.rename_operands ? walk.rename_operands->take_result(parent, name.name) : std::nullopt)
    co_return std::move(*operand);
  LeaseUse ignored_use;
  if (!walk.is_repetition && client_.use_lease(name, ignored_use) != nullptr &&
      (walk.call.sends_request_for_directory() || co_await is_intermediate_name(thread_id, walk, name.name))) {
    if (const DirectoryLease* lease = client_.use_lease(name, walk.use)) {
      count_event<"fuse.lookup_from_lease">();
      walk.steps.emplace_back(lease->name, lease->attributes);
      co_return lease->attributes;
    }
  }
  if (co_await is_missing_target(thread_id, walk, name)) {
    count_event<"fuse.target_looked_up_early">();
    walk.use = {};
    walk.steps.clear();
    walk.checked_file = std::exchange(walk.link_source, {});
    co_return make_error(ErrorCode::kNotFound);
  }
  std::shared_ptr<EarlyTargetLookup> target;
  if (walk.call.changes_name()) {
    co_await read_paths(thread_id, walk);
    target = EarlyTargetLookup::start_lookup(client_, nodes_, parent, name.name, walk.call, *walk.paths, walk.use);
  }
  const uint64_t removal_count = nodes_.get_removal_count();
  Result<Attributes> file = co_await client_.lookup(name, options, &walk.use);
  if (has_error(file, ErrorCode::kLeaseUnconfirmed)) co_return file;
  HLFS_CO_TRY(co_await client_.confirm_leases(walk.use));
  walk.steps.clear();
  walk.link_source.reset();
  if (file && target && walk.call.is_link()) walk.link_source = {walk.call, *file, removal_count};
  if (file) walk.target_lookup = std::move(target);
  co_return file;
}

Task<Result<Attributes>> LeasedPaths::get_directory_attributes(const Caller& caller, Node& directory) {
  const std::shared_ptr<Walk> walk = get_walk(caller.thread_id);
  walk->begin_request();
  if (walk->refused_name && !(walk->expects_creation_check && walk->refused_name->directory_id == directory.file_id)) {
    walk->refused_name.reset();
  }
  if (!walk->call.is_link()) walk->target_lookup.reset();  // No GETATTR separates the lookups of a rename.
  walk->rename_operands.reset();
  const FileId found_id = std::exchange(walk->found_directory_id, {});
  bool is_search = std::exchange(walk->searched_directory_id, {}) == directory.file_id && found_id == directory.file_id;
  const size_t search_count = std::exchange(walk->pending_search_count, 0);
  const bool is_ascent = search_count > 0 && walk->descent_ids.back() == directory.id &&
                         co_await processes_.read_call(caller.thread_id) == walk->call;
  is_search |= is_ascent;
  if (!is_search) {
    walk->may_have_crossed_mount |= found_id != 0 && found_id != directory.file_id && !walk->call.changes_name();
    co_await identify_call(caller.thread_id, *walk);
    co_await read_paths(caller.thread_id, *walk);
    if (found_id != directory.file_id) is_search = co_await is_search_check(caller.thread_id, *walk, directory);
  }
  const bool may_use_lease = is_search && !walk->is_outdated && !walk->is_repetition;
  const DirectoryLease* lease = may_use_lease ? client_.use_lease(directory.file_id, walk->use) : nullptr;
  Attributes attributes;
  // A denial would end the call without a confirmation.
  if (lease != nullptr && check_access(caller.without_kernel_checks(), lease->attributes, X_OK)) {
    attributes = lease->attributes;
    if (walk->steps.empty() || !walk->steps.back().matches(attributes))
      walk->steps.emplace_back(EntryName(), attributes);
  } else {
    const bool needs_times = !is_search && walk->call.may_read_times();
    Result<Attributes> current = co_await read_confirmed_directory(*walk, directory.file_id, needs_times);
    // A removed directory has no names, also after its inode has been reclaimed.
    if (is_search && has_error(current, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
    HLFS_CO_TRY_ASSIGN(attributes, std::move(current));
    // may_create reports a removed directory before a missing write permission, but the kernel may not know of it yet.
    if (is_search && attributes.link_count() == 0 && (walk->call.changes_name() || walk->call.may_create_file()) &&
        check_access(caller.without_kernel_checks(), attributes, X_OK) &&
        !check_access(caller.without_kernel_checks(), attributes, W_OK)) {
      co_return make_error(ErrorCode::kNotFound);
    }
  }
  // A path that enters the mount in an unknown way may have ".." in a symbolic link of another file system.
  if (directory.id != kRootNodeId && attributes.parent_id() != directory.name.directory_id &&
      !(is_search && found_id == directory.file_id) && !walk->ends_in_procfs_link() &&
      (walk->may_follow_parent() || !co_await find_start_ids(caller.thread_id, *walk))) {
    HLFS_CO_TRY(co_await monitor_.confirm_parent(directory, attributes));
  }
  if (is_search) {
    walk->searched_directory_id = directory.file_id;
    if (!is_ascent) {
      walk->descent_ids.push_back(directory.id);
    } else if (search_count > 1 && check_access(caller.without_kernel_checks(), attributes, X_OK)) {
      count_event<"fuse.ascent_predicted">();
      walk->descent_ids.pop_back();
      walk->pending_search_count = search_count - 1;
    }
  } else {
    if (walk->call.changes_directory()) co_await monitor_.enter_directory(directory);
    if (walk->call.is_unreadable()) monitor_.mark_held(directory);
  }
  if (walk->call.may_leave_hidden_reference()) monitor_.mark_possible(directory);
  walk->add_confirmed_directory(attributes);
  if (is_readable_rename(walk->call) && check_access(caller.without_kernel_checks(), attributes, X_OK))
    co_await lookup_rename_operands(*walk, directory);
  co_return attributes;
}

Task<> LeasedPaths::lookup_rename_operands(Walk& walk, const Node& directory) {
  // A repetition cannot be refused, so its lookups must be as recent as possible.
  if (!walk.paths || walk.is_repetition) co_return;
  const std::vector<std::string>& paths = *walk.paths;
  const Node* source_parent = nodes_.find_node(walk.rename_parents.record_search(paths, directory.id));
  if (source_parent == nullptr || walk.is_outdated) co_return;
  const auto get_name = [](const std::string& path) { return std::string(split_path(path).back()); };
  auto operands = std::make_shared<RenameOperands>(client_, nodes_, *source_parent, get_name(paths[0]), directory,
                                                   get_name(paths[1]));
  while (!co_await operands->send_lookups(walk.use)) {
    co_await verify_steps(walk);
    if (walk.is_outdated) co_return;  // The source's LOOKUP is refused.
  }
  walk.steps.clear();
  walk.rename_operands = std::move(operands);
}

Task<Result<Attributes>> LeasedPaths::read_confirmed_directory(Walk& walk, FileId directory_id, bool needs_times) {
  walk.target_lookup.reset();
  std::optional<Attributes> leased;
  if (const DirectoryLease* lease = needs_times ? nullptr : client_.use_lease(directory_id, walk.use))
    leased = lease->attributes;
  const bool is_confirmed = (co_await client_.confirm_leases(walk.use)).has_value();
  if (!is_confirmed) co_await verify_steps(walk);
  walk.steps.clear();
  if (walk.is_outdated && !std::exchange(walk.has_refused_search, true)) {
    // The kernel now repeats only this path. The refusal of an operand's lookup repeats both.
    walk.is_outdated = walk.call.may_rename();
    co_return make_error(ErrorCode::kUnexpectedFile);
  }
  if (needs_times) co_return co_await client_.get_attributes(directory_id);
  if (leased && is_confirmed) co_return std::move(*leased);
  Result<Attributes> directory = co_await client_.get_directory_attributes(directory_id);
  // The check of the write permission must not find this lease.
  if (leased && directory && !PathStep({}, *leased).matches(*directory)) client_.expire_leases();
  co_return directory;
}

Task<> LeasedPaths::verify_steps(Walk& walk) {
  walk.target_lookup.reset();
  walk.use = {};
  const auto verify_step = [this](PathStep step) -> Task<bool> {
    Task<Result<Attributes>> request =
        step.name.name.empty() ? client_.get_directory_attributes(step.directory_id) : client_.lookup(step.name);
    const Result<Attributes> directory = co_await request;
    co_return directory.has_value() && step.matches(*directory);
  };
  // In parallel, because the caller may hold the kernel's rename mutex.
  std::vector<Task<bool>> verifications;
  for (PathStep& step : std::exchange(walk.steps, {})) verifications.push_back(verify_step(std::move(step)));
  if (std::ranges::count(co_await wait_for_all(std::move(verifications)), false) == 0) co_return;
  count_event<"fuse.outdated_lease_found">();
  walk.is_outdated = true;
  walk.has_refused_search = false;
  // The kernel repeats a resolution only once.
  client_.expire_leases();
  monitor_.start_checks();
}

// The kernel searches the directory of each component, also of "..". The call has confirmed the directories through
// which it has descended, and has found no mount point among them.
void LeasedPaths::follow_symlink(uint32_t thread_id, const Node& symlink) {
  Walk* walk = find_walk(thread_id);
  if (walk == nullptr || std::exchange(walk->found_symlink_id, {}) != symlink.file_id) return;
  if (!walk->call.is_stat() && !walk->call.opens_file()) return;
  size_t parent_count = 0;
  std::string_view rest = symlink.symlink_target;
  for (; rest.starts_with("../"); rest.remove_prefix(3)) ++parent_count;
  const std::string_view name = rest.substr(0, rest.find('/'));
  if (parent_count > 0 && parent_count < walk->descent_ids.size() && !name.empty() && name != "." && name != "..") {
    walk->pending_search_count = parent_count + 1;
  }
}

void LeasedPaths::expect_permission_check(uint32_t thread_id, CheckedFile file) {
  if (file.call.may_create_file()) get_walk(thread_id)->checked_file = std::move(file);
}

Task<std::optional<Attributes>> LeasedPaths::take_checked_file(uint32_t thread_id, FileId file_id) {
  Walk* walk = find_walk(thread_id);
  if (walk == nullptr) co_return std::nullopt;
  std::optional<CheckedFile> file = std::exchange(walk->checked_file, {});
  if (!file || file->attributes.file_id() != file_id || co_await processes_.read_call(thread_id) != file->call ||
      nodes_.may_be_overtaken(file->attributes, file->removal_count)) {
    co_return std::nullopt;
  }
  count_event<"fuse.permission_check_answered">();
  co_return std::move(file->attributes);
}

Status LeasedPaths::admit_change(uint32_t thread_id) {
  Walk* walk = find_walk(thread_id);
  if (walk == nullptr) return {};
  const bool is_refused = walk->refuses_creation;
  // The remaining steps are checks of the write permission, whose leases are no older than the confirmed ones.
  *walk = {.confirmed_directories = std::move(walk->confirmed_directories), .request_time = walk->request_time};
  if (is_refused) return make_error(ErrorCode::kUnexpectedFile);
  return {};
}

std::optional<Attributes> LeasedPaths::find_confirmed_directory(uint32_t thread_id, FileId directory_id) {
  const Walk* walk = find_walk(thread_id);
  if (walk == nullptr) return std::nullopt;
  const auto found = std::ranges::find(walk->confirmed_directories, directory_id, get_file_id);
  return found == walk->confirmed_directories.end() ? std::nullopt : std::optional(*found);
}

Task<std::optional<Attributes>> LeasedPaths::take_resolved_file(uint32_t thread_id, FileId file_id,
                                                                bool is_last_request) {
  Walk* walk = find_walk(thread_id);
  if (walk == nullptr || !walk->resolved_file || walk->resolved_file->file_id() != file_id) co_return std::nullopt;
  // The call of the lookup may have failed in the kernel.
  const SystemCall call = co_await processes_.read_call(thread_id);
  walk = find_walk(thread_id);
  if (walk == nullptr || call != walk->call) co_return std::nullopt;
  count_event<"fuse.lookup_reused">();
  if (!is_last_request && !call.is_stat()) co_return walk->resolved_file;
  co_return std::exchange(*walk, {.request_time = walk->request_time}).resolved_file;
}

}  // namespace hlfs
