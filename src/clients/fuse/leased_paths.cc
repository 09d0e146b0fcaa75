#include "fuse/leased_paths.h"

#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include "common/event_counter.h"
#include "fuse/path_arguments.h"
#include "fuse/permissions.h"

namespace hlfs {
namespace {

constexpr Duration kCleanupInterval = 10s;
// A walk keeps unconfirmed steps if its thread was killed, or has entered another file system.
constexpr Duration kUnconfirmedWalkLifetime = 1h;
// All helper threads may be waiting for a lock that the caller holds.
constexpr Duration kPathReadTimeout = 250ms;
constexpr size_t kMaximumPathCount = 2;
constexpr size_t kMaximumSymlinkCount = 40 * kMaximumPathCount;

// The occurrences of one name in the paths of a call.
struct Occurrences {
  void add_path(std::string_view path, std::string_view name) {
    bool follows_name = false;
    bool is_parent = false;
    for (const std::string_view component : split_path(path)) {
      if (follows_name) ++(component == ".." ? final_count : intermediate_count);
      is_parent = std::exchange(follows_name, component == name);
    }
    parent_count += is_parent;
    final_count += follows_name;
  }

  int intermediate_count = 0;  // A lookup of the next component follows.
  int parent_count = 0;        // Only the last component follows.
  int final_count = 0;
};

// The kernel discards these attributes, unless it has just evicted the inode.
Attributes make_predicted_file(const Node& node) {
  Attributes file;
  file.set_file_id(node.file_id);
  file.set_type(node.type);
  file.set_user_id(node.user_id);
  file.set_link_count(node.kernel_link_count);
  file.set_size(node.content.size_bounds.get_exact_size().value_or(0));
  return file;
}

}  // namespace

LeasedPaths::Step::Step(EntryName entry_name, const Attributes& directory)
    : name(std::move(entry_name)),
      directory_id(get_file_id(directory)),
      mode(directory.mode()),
      user_id(directory.user_id()),
      group_id(directory.group_id()) {}

bool LeasedPaths::Step::matches(const Attributes& directory) const {
  return directory.file_id() == directory_id && directory.mode() == mode && directory.user_id() == user_id &&
         directory.group_id() == group_id;
}

void LeasedPaths::Walk::add_confirmed_directory(Attributes directory) {
  if (confirmed_directories.size() == kMaximumPathCount) confirmed_directories.erase(confirmed_directories.begin());
  confirmed_directories.push_back(std::move(directory));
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

Task<std::shared_ptr<LeasedPaths::Walk>> LeasedPaths::continue_walk(uint32_t thread_id, const Node& directory) {
  const std::shared_ptr<Walk> walk = get_walk(thread_id);
  if (thread_id == 0) co_return walk;
  walk->resolved_file.reset();
  if (co_await is_passing_through(thread_id, *walk, directory.file_id)) co_return walk;

  walk->last_directory.reset();
  walk->leased_names.clear();
  const SystemCall call = co_await processes_.read_call(thread_id);
  if (call != walk->call) *walk = {.call = call, .request_time = walk->request_time};
  // Without unconfirmed steps, this may be another call with the same registers.
  if (walk->steps.empty()) {
    walk->paths.reset();
    walk->start_directories = processes_.find_start_directories(thread_id, call);
  }
  for (const NodeReference& start : walk->start_directories) co_await add_parent_steps(*walk, start.node_id, directory);
  co_return walk;
}

// EXDEV and EROFS end a call between the lookups of the parent and of the last component.
Task<bool> LeasedPaths::is_passing_through(uint32_t thread_id, const Walk& walk, FileId directory_id) {
  if (!walk.last_directory || walk.last_directory->file_id() != directory_id) co_return false;
  co_return !walk.is_at_last_parent || co_await processes_.read_call(thread_id) == walk.call;
}

// The kernel follows ".." without a request. The PathMonitor keeps those entries right, and relies on their leases.
Task<> LeasedPaths::add_parent_steps(Walk& walk, NodeId start_id, const Node& directory) {
  if (start_id == directory.id || !nodes_.is_within(start_id, directory.id)) co_return;
  bool has_unusable_lease = false;
  for (const Node* node : nodes_.get_path_to_root(start_id)) {
    if (node == &directory) break;
    if (const DirectoryLease* lease = client_.use_lease(node->name, walk.use)) {
      walk.steps.emplace_back(lease->name, lease->attributes);
    } else if (const auto hint = client_.find_lease(node->name, walk.request_time)) {
      walk.steps.emplace_back(hint->name, hint->attributes);
      has_unusable_lease = true;
    }
  }
  if (has_unusable_lease) co_await verify_steps(walk);
}

Task<> LeasedPaths::read_paths(uint32_t thread_id, Walk& walk) {
  if (walk.paths) co_return;
  const auto paths =
      co_await run_with_timeout(client_.get_runtime(), kPathReadTimeout, processes_.read_paths(thread_id, walk.call));
  walk.paths = paths && *paths ? **paths : std::vector<std::string>();
}

Task<bool> LeasedPaths::is_new_name(uint32_t thread_id, Walk& walk, const std::string& name) {
  if (!walk.call.creates_name()) co_return false;
  co_await read_paths(thread_id, walk);
  // Consecutive lookups can begin in the target of a symbolic link, and end in another path.
  std::vector<std::string> names = walk.symlink_targets.empty() ? walk.leased_names : std::vector<std::string>();
  names.push_back(name);
  std::vector<std::string_view> components;
  for (const auto* paths : {&walk.symlink_targets, &walk.paths.value()}) {
    for (const std::string& path : *paths) std::ranges::copy(split_path(path), std::back_inserter(components));
  }
  const auto first_match = std::ranges::search(components, names);
  co_return !walk.paths->empty() && !first_match.empty() && first_match.end() == components.end();
}

Task<bool> LeasedPaths::continues_after(const Caller& caller, Walk& walk, const std::string& name) {
  if (walk.call.is_unknown()) co_return false;
  // With default_permissions, only the path tells the GETATTR of a stat from that of a permission check.
  if (walk.call.sends_request_for_directory() && !caller.is_checked_by_kernel) co_return true;
  co_await read_paths(caller.thread_id, walk);
  Occurrences occurrences;
  for (const std::string& path : *walk.paths) occurrences.add_path(path, name);
  for (const std::string& path : walk.symlink_targets) occurrences.add_path(path, name);
  walk.is_at_last_parent = occurrences.parent_count > 0;
  co_return !walk.paths->empty() && occurrences.intermediate_count > 0 && occurrences.final_count == 0;
}

Task<bool> LeasedPaths::ends_with_name(uint32_t thread_id, Walk& walk, const std::string& name) {
  co_await read_paths(thread_id, walk);
  Occurrences occurrences;
  for (const std::string& path : *walk.paths) occurrences.add_path(path, name);
  for (const std::string& path : walk.symlink_targets) occurrences.add_path(path, name);
  co_return occurrences.intermediate_count == 0 && occurrences.final_count == 1 && walk.paths->size() == 1 &&
      ends_with_component(walk.paths->front(), name);
}

Task<bool> LeasedPaths::is_unique_component(uint32_t thread_id, Walk& walk, const std::string& name) {
  co_await read_paths(thread_id, walk);
  ptrdiff_t count = 0;
  for (const std::string& path : *walk.paths) {
    const std::vector<std::string_view> components = split_path(path);
    if (std::ranges::count(components, "..") != 0) co_return false;
    count += std::ranges::count(components, name);
  }
  co_return count == 1;
}

Task<Result<Attributes>> LeasedPaths::lookup(const Caller& caller, const Node& parent, EntryName name,
                                             LookupOptions options) {
  const bool had_entry = nodes_.find_entry(parent.id, name.name) != nullptr;
  const std::shared_ptr<Walk> walk = co_await continue_walk(caller.thread_id, parent);
  walk->last_directory.reset();
  if (walk->call.get_name_change_kind() != NameChangeKind::kNone) walk->operands.record_lookup({parent.id, name.name});
  // The kernel repeats a creation only if the request for the creation itself fails with ESTALE.
  const auto make_refusal = [&] {
    return make_error(walk->refuses_creation ? ErrorCode::kNotFound : ErrorCode::kUnexpectedFile);
  };
  if (std::exchange(walk->refused_name, {}) == name) co_return make_refusal();
  walk->refuses_creation = false;
  std::erase_if(walk->confirmed_directories,
                [&](const Attributes& other) { return other.file_id() == parent.file_id; });

  co_await prefetcher_.wait_for_lease(name);
  if (!walk->call.is_unknown() && prefetcher_.should_prefetch(parent, name.name)) {
    co_await read_paths(caller.thread_id, *walk);
    for (const std::string& path : walk->paths.value()) prefetcher_.start_prefetch(parent, name.name, path);
  }
  Result<Attributes> file = make_error(ErrorCode::kLeaseUnconfirmed);
  if (!walk->is_outdated) file = co_await lookup_with_leases(caller, *walk, name, options);
  if (has_error(file, ErrorCode::kLeaseUnconfirmed)) {
    // The search permission is checked again below.
    if (!walk->steps.empty() && walk->steps.back().name.name.empty() &&
        walk->steps.back().directory_id == parent.file_id)
      walk->steps.pop_back();
    co_await verify_steps(*walk);
    // A refusal would drop a directory's entry, which may have mounts or working directories below it.
    const bool is_intermediate = walk->is_outdated && co_await continues_after(caller, *walk, name.name);
    if (!walk->is_outdated || is_intermediate) {
      const Status permission = co_await authorize_search_at_server(caller, parent.file_id, nullptr);
      file = permission.map([] { return Attributes(); });
      if (permission) file = co_await client_.lookup(name, options);
    }
    const Node* revalidated = nodes_.find_entry(parent.id, name.name);
    const bool is_directory_entry = revalidated != nullptr && revalidated->is_directory();
    if (walk->is_outdated && !(is_intermediate && (is_directory_entry || (file && is_directory(*file))))) {
      walk->is_outdated = false;
      walk->operands = {};
      // Another thread can remove the entry from the node table after the kernel has begun to revalidate it.
      const bool may_repeat_lookup =
          had_entry || revalidated != nullptr || co_await is_unique_component(caller.thread_id, *walk, name.name);
      if (may_repeat_lookup) walk->refused_name = name;
      walk->refuses_creation = co_await is_new_name(caller.thread_id, *walk, name.name);
      co_return make_refusal();
    }
  }
  ResolvedOperands& operands = walk->operands;
  // The kernel would compare an existing target with a source that no server has confirmed.
  if (file && operands.pending_target && operands.pending_target == operands.lookups.back()) {
    file = make_error(ErrorCode::kUnexpectedFile);
    walk->is_repetition = true;
  }
  if (!file) operands = {.has_predicted_file = operands.has_predicted_file};
  if (!file || is_directory(*file)) co_return file;
  if (walk->call.get_name_change_kind() == NameChangeKind::kLink && is_regular_file(*file) &&
      (may_link(caller, *file) || processes_.read_protection_level("hardlinks") == 0)) {
    operands.linkable_source = {parent.id, name.name};
  }
  // After ENOTDIR, a call with the same registers can reach a known file without a lookup, as through /dev/fd.
  if ((walk->call.is_stat() || walk->call.opens_file()) &&
      (nodes_.find_file(get_file_id(*file)) == nullptr ||
       co_await ends_with_name(caller.thread_id, *walk, name.name))) {
    walk->resolved_file = *file;
  }
  if (is_symlink(*file)) {
    if (walk->symlink_targets.size() == kMaximumSymlinkCount)
      walk->symlink_targets.erase(walk->symlink_targets.begin());
    walk->symlink_targets.push_back(file->symlink_target());
  }
  co_return file;
}

const DirectoryLease* LeasedPaths::add_step(Walk& walk, FileId directory_id) {
  const DirectoryLease* lease = client_.use_lease(directory_id, walk.use);
  if (lease != nullptr && (walk.steps.empty() || !walk.steps.back().matches(lease->attributes))) {
    walk.steps.emplace_back(EntryName(), lease->attributes);
  }
  return lease;
}

const DirectoryLease* LeasedPaths::add_step(Walk& walk, const EntryName& name) {
  const DirectoryLease* lease = client_.use_lease(name, walk.use);
  if (lease != nullptr) walk.steps.emplace_back(lease->name, lease->attributes);
  return lease;
}

Task<Result<Attributes>> LeasedPaths::lookup_with_leases(const Caller& caller, Walk& walk, const EntryName& name,
                                                         LookupOptions options) {
  OperandPrediction prediction;
  if (!walk.operands.lookups.empty()) prediction = co_await predict_operand(caller, walk, name.name);
  if (auto file = apply_prediction(walk, name, prediction)) co_return std::move(*file);

  std::optional<Attributes> parent;
  if (const DirectoryLease* lease = add_step(walk, name.directory_id);
      lease != nullptr && check_access(caller, lease->attributes, X_OK)) {
    parent = lease->attributes;
  }
  Status permission;
  if (!parent) permission = co_await authorize_search_at_server(caller, name.directory_id, &walk.use);

  LeaseUse ignored_use;
  if (permission && client_.use_lease(name, ignored_use) != nullptr &&
      co_await continues_after(caller, walk, name.name)) {
    if (const DirectoryLease* lease = add_step(walk, name)) {
      count_event<"fuse.lookup_from_lease">();
      walk.leased_names.push_back(name.name);
      co_return walk.last_directory.emplace(lease->attributes);
    }
  }
  // The request for the source of a link also confirms the path of the target, which the kernel resolves afterwards.
  for (const NodeLookup& lookup : prediction.target_lookups) {
    const Node* directory = nodes_.find_node(lookup.parent_id);
    if (directory != nullptr && add_step(walk, directory->file_id) != nullptr)
      add_step(walk, {directory->file_id, lookup.name});
  }
  walk.target_steps.clear();
  Result<Attributes> file = permission.map([] { return Attributes(); });
  if (permission) file = co_await client_.lookup(name, options, &walk.use);
  if (has_error(file, ErrorCode::kLeaseUnconfirmed)) co_return file;
  HLFS_CO_TRY(co_await client_.confirm_leases(walk.use));
  if (!prediction.target_lookups.empty()) walk.target_steps = std::move(walk.steps);
  walk.steps.clear();
  if (parent) walk.add_confirmed_directory(std::move(*parent));
  co_return file;
}

Task<OperandPrediction> LeasedPaths::predict_operand(const Caller& caller, Walk& walk, const std::string& name) {
  // A wrong prediction may need the call's only repetition.
  if (caller.is_checked_by_kernel || walk.is_repetition || refused_calls_.has_refusal(caller.thread_id)) {
    walk.operands = {};
    co_return {};
  }
  co_await read_paths(caller.thread_id, walk);
  if (std::ranges::none_of(*walk.paths, [&](const auto& path) { return ends_with_component(path, name); }))
    co_return {};
  Task<OperandPrediction> task = predictor_.predict_operand(caller, walk.call, walk.operands);
  co_return (co_await run_with_timeout(client_.get_runtime(), kPathReadTimeout, std::move(task)))
      .value_or(OperandPrediction());
}

std::optional<Result<Attributes>> LeasedPaths::apply_prediction(Walk& walk, const EntryName& name,
                                                                const OperandPrediction& prediction) {
  if (prediction.kind == OperandPrediction::Kind::kUnknown) return std::nullopt;
  const DirectoryLease* parent = add_step(walk, name.directory_id);
  if (parent == nullptr) return std::nullopt;
  ResolvedOperands& operands = walk.operands;
  Result<Attributes> file = make_error(ErrorCode::kNotFound);
  const Node* node = nodes_.find_entry(operands.lookups.back().parent_id, name.name);
  if (prediction.kind == OperandPrediction::Kind::kMissing) {
    if (node != nullptr) return std::nullopt;
    const std::vector<Step> confirmed_steps = std::exchange(walk.target_steps, {});
    if (operands.linkable_source && !std::ranges::search(confirmed_steps, walk.steps).empty()) {
      walk.use = {};
      walk.steps.clear();
    }
  } else {
    if (node == nullptr) return std::nullopt;
    if (node->is_directory()) {
      const DirectoryLease* lease = add_step(walk, name);
      if (lease == nullptr || lease->attributes.file_id() != node->file_id) return std::nullopt;
      file = lease->attributes;
    } else {
      file = make_predicted_file(*node);
      operands.has_predicted_file = true;
    }
    if (!prediction.target_lookups.empty()) operands.pending_target = prediction.target_lookups.back();
  }
  count_event<"fuse.operand_predicted">();
  walk.add_confirmed_directory(parent->attributes);
  return file;
}

Task<Status> LeasedPaths::authorize_search_at_server(const Caller& caller, FileId directory_id, LeaseUse* use) {
  // The root's lease is cheaper than the credentials of every caller, and no lookup takes it.
  if (directory_id != kRootId && (caller.is_checked_by_kernel || caller.is_superuser())) co_return {};
  const Result<Attributes> directory = co_await client_.get_directory_attributes(directory_id, use);
  if (has_error(directory, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
  co_return directory.and_then([&](const Attributes& attributes) { return check_access(caller, attributes, X_OK); });
}

Task<> LeasedPaths::verify_steps(Walk& walk) {
  walk.use = {};
  const auto verify_step = [this](Step step) -> Task<bool> {
    Task<Result<Attributes>> request =
        step.name.name.empty() ? client_.get_directory_attributes(step.directory_id) : client_.lookup(step.name);
    const Result<Attributes> directory = co_await request;
    co_return directory.has_value() && step.matches(*directory);
  };
  // In parallel, because a rename whose leases have expired while it waited for the kernel's mutex now holds it.
  std::vector<Task<bool>> verifications;
  for (Step& step : std::exchange(walk.steps, {})) verifications.push_back(verify_step(std::move(step)));
  if (std::ranges::count(co_await wait_for_all(std::move(verifications)), false) == 0) co_return;
  count_event<"fuse.outdated_lease_found">();
  walk.is_outdated = walk.is_repetition = true;
  // The kernel repeats a resolution only once.
  client_.expire_leases();
  monitor_.start_checks();
  for (const NodeReference& start : walk.start_directories) co_await monitor_.wait_for_repairs(start.node_id);
}

Task<Status> LeasedPaths::confirm_path(uint32_t thread_id, const Node& directory) {
  const std::shared_ptr<Walk> walk = co_await continue_walk(thread_id, directory);
  std::optional<Attributes> attributes = std::exchange(walk->last_directory, {});
  walk->confirmed_directories.clear();
  walk->refused_name.reset();
  walk->operands = {};
  if (!co_await finish_walk(*walk, /*has_failed_check=*/false)) co_return make_error(ErrorCode::kUnexpectedFile);
  if (attributes) walk->confirmed_directories.push_back(std::move(*attributes));
  co_return {};
}

Task<Status> LeasedPaths::finish_walk(Walk& walk, bool has_failed_check) {
  if (has_failed_check || !co_await client_.confirm_leases(walk.use)) co_await verify_steps(walk);
  walk.steps.clear();
  if (std::exchange(walk.is_outdated, false)) co_return make_error(ErrorCode::kLeaseUnconfirmed);
  co_return {};
}

bool LeasedPaths::has_predicted_file(uint32_t thread_id) {
  const Walk* walk = find_walk(thread_id);
  return walk != nullptr && walk->operands.has_predicted_file;
}

bool LeasedPaths::may_hold_without_handle(uint32_t thread_id) {
  const Walk* walk = find_walk(thread_id);
  return walk == nullptr || walk->call.may_hold_without_handle();
}

Status LeasedPaths::check_creation(uint32_t thread_id) {
  Walk* walk = find_walk(thread_id);
  if (walk == nullptr || !std::exchange(walk->refuses_creation, false)) return {};
  walk->refused_name.reset();
  return make_error(ErrorCode::kUnexpectedFile);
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
  co_return is_last_request || call.is_stat() ? std::exchange(walk->resolved_file, {}) : walk->resolved_file;
}

Task<std::optional<Attributes>> LeasedPaths::find_traversed_directory(uint32_t thread_id, FileId directory_id) {
  constexpr uint32_t kSearchBits = 0111;
  if (find_walk(thread_id) == nullptr) co_return std::nullopt;
  const std::shared_ptr<const Walk> walk = walks_[thread_id];
  if (!co_await is_passing_through(thread_id, *walk, directory_id) || !walk->last_directory) co_return std::nullopt;
  const bool is_searchable = (walk->last_directory->mode() & kSearchBits) == kSearchBits;
  co_return is_searchable ? walk->last_directory : std::nullopt;
}

bool LeasedPaths::may_read_times(uint32_t thread_id) {
  const Walk* walk = find_walk(thread_id);
  return walk == nullptr || (!walk->call.get_open_flags() && !walk->call.changes_name());
}

}  // namespace hlfs
