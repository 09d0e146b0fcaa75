#include "fuse/operand_predictor.h"

#include <unistd.h>

#include <algorithm>
#include <climits>
#include <iterator>
#include <utility>

#include "fuse/permissions.h"

namespace hlfs {
namespace {

// Returns the lookups of a call in the kernel's order. A rename resolves both parents first.
std::vector<NodeLookup> order_lookups(std::vector<std::vector<NodeLookup>> paths, NameChangeKind change) {
  std::vector<NodeLookup> lookups = std::move(paths[0]);
  if (paths.size() == 1) return lookups;
  const size_t source_index = lookups.size() - 1;
  std::ranges::move(paths[1], std::back_inserter(lookups));
  if (change == NameChangeKind::kRename) {
    std::rotate(lookups.begin() + source_index, lookups.begin() + source_index + 1, lookups.end() - 1);
  }
  return lookups;
}

}  // namespace

// A failed revalidation is followed by a lookup of the same name. No prediction has more than PATH_MAX lookups.
void ResolvedOperands::record_lookup(NodeLookup lookup) {
  if (linkable_source == lookup) linkable_source.reset();
  if (lookups.empty() || (lookups.size() <= PATH_MAX && lookups.back() != lookup)) lookups.push_back(std::move(lookup));
}

Task<OperandPrediction> OperandPredictor::predict_operand(const Caller& caller, const SystemCall& call,
                                                          const ResolvedOperands& resolved) {
  using enum OperandPrediction::Kind;
  const NameChangeKind change = call.get_name_change_kind();
  if (change == NameChangeKind::kUnlink && !predicts_unlinks_) co_return {};
  // The earlier lookups may belong to a call with the same registers that has failed in the kernel.
  const auto paths = co_await processes_.read_paths(caller.thread_id, call);
  if (!paths) co_return {};
  auto path_lookups =
      co_await predict_lookups(nodes_, processes_, caller.thread_id, call, *paths, resolved.lookups.front().name);
  if (path_lookups.empty()) co_return {};
  const NodeLookup source = path_lookups.front().back();
  const NodeLookup target = path_lookups.back().back();
  const std::vector<NodeLookup> lookups = order_lookups(std::move(path_lookups), change);
  // A symbolic link or a mount point in a path causes other lookups.
  const auto [unexpected, remaining] = std::ranges::mismatch(resolved.lookups, lookups);
  if (unexpected != resolved.lookups.end()) co_return {};
  if (std::ranges::count(lookups, source) != 1 || std::ranges::count(lookups, target) != 1) co_return {};

  const NodeLookup& current = resolved.lookups.back();
  const bool is_removal = change == NameChangeKind::kUnlink || change == NameChangeKind::kDirectoryRemoval;
  if (!is_removal && !is_expected_missing(caller, target, change == NameChangeKind::kRename)) co_return {};
  // Landlock checks the right to remove names from the target's directory only if the target exists.
  if (change == NameChangeKind::kRename && source.parent_id != target.parent_id &&
      caller.get_credentials().has_no_new_privileges)
    co_return {};
  if (!is_removal && current == target) {
    co_return {change != NameChangeKind::kLink || resolved.linkable_source == source ? kMissing : kUnknown};
  }
  if (current != source) co_return {};
  const Node* node = is_expected_existing(caller, source) ? nodes_.find_entry(source.parent_id, source.name) : nullptr;
  if (is_removal) {
    const bool has_expected_type = node != nullptr && node->is_directory() == (change != NameChangeKind::kUnlink);
    co_return {has_expected_type ? kExisting : kUnknown};
  }
  // The permission for a link depends on the source's mode.
  const bool is_source_known =
      change == NameChangeKind::kRename && node != nullptr && !nodes_.is_within(target.parent_id, node->id);
  co_return {is_source_known ? kExisting : kUnknown, {remaining, lookups.end()}};
}

bool OperandPredictor::is_changeable(const Caller& caller, NodeId parent_id, bool removes_name) {
  LeaseUse ignored_use;
  const DirectoryLease* lease = client_.use_lease(nodes_.get_node(parent_id).file_id, ignored_use);
  return lease != nullptr && check_access(caller, lease->attributes, W_OK | X_OK) &&
         !(removes_name && is_restricted_by_sticky_bit(caller, lease->attributes));
}

bool OperandPredictor::is_expected_missing(const Caller& caller, const NodeLookup& target, bool may_replace) {
  return nodes_.find_entry(target.parent_id, target.name) == nullptr &&
         is_changeable(caller, target.parent_id, may_replace);
}

bool OperandPredictor::is_expected_existing(const Caller& caller, const NodeLookup& source) {
  const Node* node = nodes_.find_entry(source.parent_id, source.name);
  if (node == nullptr || node->is_private || node->kernel_link_count == 0) return false;
  // After a wrong prediction, the kernel would show a false path for a held file, or fail with EBUSY.
  if (node->content.handle_count != 0 || node->may_be_held_without_handle) return false;
  // The lookup of a special file checks its permissions.
  const bool is_special =
      !node->is_directory() && node->type != proto::FILE_TYPE_REGULAR && node->type != proto::FILE_TYPE_SYMLINK;
  return !is_special && is_changeable(caller, source.parent_id, /*removes_name=*/true);
}

}  // namespace hlfs
