#include "fuse/names/rename_operands.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kLeaseUseInterval = 250ms;
// The call may have ended in the kernel, without a request.
constexpr Duration kMaximumRenewalDuration = 10s;

}  // namespace

RenameOperands::RenameOperands(Client& client, NodeTable& nodes, const Node& source_parent, std::string source_name,
                               const Node& target_parent, std::string target_name)
    : client_(client),
      nodes_(nodes),
      source_{source_parent.id,
              {source_parent.file_id, std::move(source_name)},
              {.expects_create = source_parent.expects_create}},
      target_{target_parent.id,
              {target_parent.file_id, std::move(target_name)},
              {.expects_create = target_parent.expects_create}} {}

Task<bool> RenameOperands::send_lookups(LeaseUse& use) {
  target_entry_id_ = find_entry_id(target_);
  removal_count_ = nodes_.get_removal_count();
  std::optional<Result<Attributes>> target;
  TaskScope target_lookup;
  if (target_entry_id_ == 0 && target_.name != source_.name)
    target_lookup.spawn(store_result(client_.lookup(target_.name, target_.options), target));
  Result<Attributes> source = co_await client_.lookup(source_.name, source_.options, &use);
  if (has_error(source, ErrorCode::kLeaseUnconfirmed) || !co_await client_.confirm_leases(use)) co_return false;
  source_.result = std::move(source);
  if (!*source_.result) co_return true;
  const FileId source_id = is_directory(**source_.result) ? get_file_id(**source_.result) : FileId();
  for (const FileId directory_id : {source_.name.directory_id, target_.name.directory_id, source_id}) {
    if (const auto lease = client_.find_lease(directory_id, client_.get_runtime().get_time()))
      checked_directories_.emplace_back(EntryName(), lease->attributes);
  }
  renewal_.spawn(renew_leases());
  co_await target_lookup.wait_until_empty();
  if (target && !*target) target_.result = std::move(target);
  co_return true;
}

Task<> RenameOperands::renew_leases() {
  for (Duration elapsed{}; elapsed < kMaximumRenewalDuration; elapsed += kLeaseUseInterval) {
    co_await sleep_for(client_.get_runtime(), kLeaseUseInterval);
    LeaseUse ignored_use;
    for (const PathStep& directory : checked_directories_) client_.use_lease(directory.directory_id, ignored_use);
  }
}

// Otherwise the kernel could report an error that combines earlier operands with later permissions.
bool RenameOperands::has_same_permissions() const {
  return std::ranges::all_of(checked_directories_, [this](const PathStep& directory) {
    const auto lease = client_.find_lease(directory.directory_id, client_.get_runtime().get_time());
    return lease && directory.matches(lease->attributes);
  });
}

NodeId RenameOperands::find_entry_id(const Operand& operand) const {
  const Node* node = nodes_.find_entry(operand.parent_id, operand.name.name);
  return node == nullptr ? 0 : node->id;
}

// The reply must not drop, move or duplicate an entry of the kernel, nor replace newer attributes.
bool RenameOperands::is_source_current(const Result<Attributes>& file) const {
  const Node* node = nodes_.find_entry(source_.parent_id, source_.name.name);
  if (!file) return node == nullptr || !has_error(file, ErrorCode::kNotFound);
  if (!has_same_permissions()) return false;
  // A refusal for an operand's owner or mode must not combine this source with a later lookup of the target.
  const auto has_plain_parent = [this](const Operand& operand) {
    return std::ranges::any_of(checked_directories_, [&operand](const PathStep& directory) {
      return directory.directory_id == operand.name.directory_id && (directory.mode & S_ISVTX) == 0;
    });
  };
  if (!has_plain_parent(source_) || !has_plain_parent(target_) || (!target_.result && is_directory(*file)))
    return false;
  // should_hide_rename_target() assumes that an entry of the target precedes the source's lookup.
  if (const NodeId entry_id = find_entry_id(target_); entry_id != 0 && entry_id != target_entry_id_) return false;
  if (node == nullptr) return nodes_.find_nodes(get_file_id(*file)).empty();
  if (node->file_id != get_file_id(*file) || node->is_private) return false;
  return node->is_directory() ? node->permissions.has_reported_values(*file)
                              : !nodes_.may_be_overtaken(*file, removal_count_);
}

std::optional<Result<Attributes>> RenameOperands::take_result(const Node& parent, const std::string& name) {
  const bool is_source = source_.result.has_value();
  Operand& operand = is_source ? source_ : target_;
  std::optional<Result<Attributes>> file = std::exchange(operand.result, {});
  if (file && parent.id == operand.parent_id && name == operand.name.name) {
    if (is_source ? is_source_current(*file) : find_entry_id(target_) == 0) {
      count_event<"fuse.rename_operand_looked_up_early">();
      return file;
    }
    count_event<"fuse.rename_operand_overtaken">();
  }
  target_.result.reset();
  return std::nullopt;
}

}  // namespace hlfs
