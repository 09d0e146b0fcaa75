#include "fuse/names/early_operand_lookup.h"

#include <algorithm>
#include <span>
#include <utility>

#include "common/event_counter.h"
#include "fuse/caller/path_arguments.h"

namespace hlfs {
namespace {

// Below the first directory. With fewer, the gain is less than the cost of the prediction and its checks.
constexpr ptrdiff_t kMinimumDirectoryCount = 2;

// Appends a step for each of `names` below `directory`. Returns the last node, or null if a lease is missing.
const Node* add_leased_steps(Client& client, NodeTable& nodes, const Node* directory,
                             std::span<const std::string_view> names, std::vector<PathStep>& steps, LeaseUse& use) {
  for (const std::string_view component : names) {
    EntryName name{directory->file_id, std::string(component)};
    const DirectoryLease* lease = client.use_lease(name, use);
    directory = nodes.find_entry(directory->id, name.name);
    if (lease == nullptr || directory == nullptr || lease->attributes.file_id() != directory->file_id) return nullptr;
    steps.emplace_back(std::move(name), lease->attributes);
  }
  return directory;
}

}  // namespace

std::shared_ptr<EarlyOperandLookup> EarlyOperandLookup::start_lookup(Client& client, NodeTable& nodes,
                                                                     const Node& directory, const SystemCall& call,
                                                                     const std::vector<std::string>& paths,
                                                                     const std::vector<PathStep>& steps, LeaseUse use,
                                                                     LookupOptions options) {
  // A rename resolves the parent of its source, then that of its target, and then the two names.
  const auto is_lookup = [](const PathStep& step) { return !step.name.name.empty(); };
  const bool is_second_path = paths.size() == 2 && call.may_rename() && std::ranges::count_if(steps, is_lookup) > 1;
  if (paths.size() != 1 && !is_second_path) return nullptr;
  const std::vector<std::string_view> components = split_path(paths.back());
  const auto first = std::ranges::find(components, steps.back().name.name);
  if (components.end() - first < kMinimumDirectoryCount + 2) return nullptr;

  auto lookup = std::make_shared<EarlyOperandLookup>(client, nodes);
  lookup->steps_.reserve(steps.size() + components.size());
  lookup->steps_ = steps;
  const Node* parent =
      add_leased_steps(client, nodes, &directory, {first + 1, components.end() - 1}, lookup->steps_, use);
  const std::string name = paths[0].substr(paths[0].find_last_of('/') + 1);
  if (parent == nullptr || name.empty() || name == "." || name == "..") return nullptr;
  if (is_second_path) parent = find_other_parent(nodes, *parent, components, split_path(paths[0]));
  if (parent == nullptr) return nullptr;
  const Node* entry = nodes.find_entry(parent->id, name);
  if (entry != nullptr && entry->is_directory()) return nullptr;

  lookup->parent_id_ = parent->id;
  lookup->name_ = {parent->file_id, name};
  lookup->paths_ = paths;
  lookup->expiry_ = use.expiry;
  lookup->entry_id_ = lookup->find_entry_id();
  lookup->removal_count_ = nodes.get_removal_count();
  lookup->target_lookup_ = EarlyTargetLookup::start_lookup(client, nodes, *parent, name, call, paths, use);
  options.expects_create = parent->expects_create;
  lookup->request_.spawn(lookup->send_lookup(options, use));
  return lookup;
}

Task<> EarlyOperandLookup::send_lookup(LookupOptions options, LeaseUse use) {
  Result<Attributes> file = co_await client_.lookup(name_, options, &use);
  if (!has_error(file, ErrorCode::kLeaseUnconfirmed)) {
    if (Status status = co_await client_.confirm_leases(use); !status) file = Failure(std::move(status.error()));
  }
  result_.set_value(std::move(file));
}

bool EarlyOperandLookup::matches(const Node& parent, const std::string& name,
                                 const std::vector<PathStep>& steps) const {
  return parent.id == parent_id_ && name == name_.name && steps == steps_ && client_.get_runtime().get_time() < expiry_;
}

Task<std::optional<Result<Attributes>>> EarlyOperandLookup::take_result() {
  Result<Attributes> file = co_await result_.take_value();
  if (has_error(file, ErrorCode::kLeaseUnconfirmed) || (file && is_directory(*file))) co_return std::nullopt;
  if (find_entry_id() != entry_id_ || (file && nodes_.may_be_overtaken(*file, removal_count_))) {
    count_event<"fuse.early_operand_overtaken">();
    co_return std::nullopt;
  }
  count_event<"fuse.operand_looked_up_early">();
  co_return std::move(file);
}

std::shared_ptr<EarlyTargetLookup> EarlyOperandLookup::take_target_lookup() {
  // The kernel had not locked the target's directory at the time of the request.
  if (target_lookup_ && nodes_.find_entry(target_lookup_->get_parent_id(), target_lookup_->get_name().name) != nullptr)
    return nullptr;
  return std::move(target_lookup_);
}

NodeId EarlyOperandLookup::find_entry_id() const {
  const Node* node = nodes_.find_entry(parent_id_, name_.name);
  return node == nullptr ? 0 : node->id;
}

}  // namespace hlfs
