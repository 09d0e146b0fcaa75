#include "fuse/caller/caller.h"

#include <fmt/format.h>
#include <linux/capability.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

#include "event_loop/process_status.h"

namespace hlfs {
namespace {

constexpr uint64_t to_mask(int capability) { return uint64_t{1} << capability; }

constexpr uint64_t kSuperuserCapabilities =
    to_mask(CAP_CHOWN) | to_mask(CAP_DAC_OVERRIDE) | to_mask(CAP_FOWNER) | to_mask(CAP_FSETID);

IdMap read_id_map(const std::string& path) {
  IdMap map;
  std::ifstream file(path);
  for (uint64_t inner_id = 0, first_id = 0, id_count = 0; file >> inner_id >> first_id >> id_count;) {
    map.ranges.push_back({first_id, id_count});
    if (inner_id == 0) map.root_id = first_id;
  }
  return map;
}

std::optional<UserNamespace> read_user_namespace(uint32_t thread_id) {
  std::error_code error;
  static const std::filesystem::path kOwnName = std::filesystem::read_symlink("/proc/self/ns/user", error);
  const std::string directory = fmt::format("/proc/{}/", thread_id);
  if (std::filesystem::read_symlink(directory + "ns/user", error) == kOwnName) return std::nullopt;
  UserNamespace scope{read_id_map(directory + "uid_map"), read_id_map(directory + "gid_map")};
  // The link requires the permission to trace the thread. The initial namespace maps every id.
  if (error && scope.user_ids.root_id == 0U && scope.user_ids.contains(UINT32_MAX - 1)) return std::nullopt;
  return scope;
}

}  // namespace

bool IdMap::contains(uint32_t id) const {
  return std::ranges::any_of(
      ranges, [id](const Range& range) { return range.first_id <= id && id < range.first_id + range.id_count; });
}

Credentials get_default_credentials(const Caller& caller) {
  return {.capabilities = caller.user_id == 0 ? ~uint64_t{0} : 0};
}

Credentials read_credentials(const Caller& caller) {
  const ProcessStatus status(caller.thread_id);
  // /proc does not show the credentials with which access(2) and overlayfs override those of the thread.
  const std::vector<uint32_t> user_ids = status.get_numbers("Uid");
  const bool is_overridden = user_ids.empty() || user_ids.back() != caller.user_id;
  Credentials credentials = get_default_credentials(caller);
  credentials.group_ids = status.get_numbers("Groups");
  if (is_overridden) return credentials;
  credentials.capabilities = status.get_mask("CapEff");
  if (credentials.capabilities != 0) credentials.user_namespace = read_user_namespace(caller.thread_id);
  return credentials;
}

const Credentials& Caller::get_credentials() const {
  if (!credentials) credentials = credential_reader(*this);
  return *credentials;
}

bool Caller::is_in_group(uint32_t group) const {
  return group == group_id || std::ranges::count(get_credentials().group_ids, group) != 0;
}

bool Caller::has_capability(int capability) const {
  return (get_credentials().capabilities & to_mask(capability)) != 0 && !get_credentials().user_namespace;
}

bool Caller::has_capability(int capability, const Attributes& file) const {
  const std::optional<UserNamespace>& scope = get_credentials().user_namespace;
  return (get_credentials().capabilities & to_mask(capability)) != 0 &&
         (!scope || (scope->user_ids.contains(file.user_id()) && scope->group_ids.contains(file.group_id())));
}

bool Caller::may_act_as_owner(const Attributes& file) const {
  if (user_id == file.user_id()) return true;
  const std::optional<UserNamespace>& scope = get_credentials().user_namespace;
  return (get_credentials().capabilities & to_mask(CAP_FOWNER)) != 0 &&
         (!scope || scope->user_ids.contains(file.user_id()));
}

Caller Caller::without_kernel_checks() const {
  Caller caller = *this;
  caller.is_checked_by_kernel = false;
  return caller;
}

Caller Caller::with_groups(std::vector<uint32_t> group_ids) const {
  Caller caller = *this;
  caller.credentials.emplace(get_credentials()).group_ids = std::move(group_ids);
  return caller;
}

bool Caller::is_superuser() const {
  return user_id == 0 && (get_credentials().capabilities & kSuperuserCapabilities) == kSuperuserCapabilities &&
         !get_credentials().user_namespace;
}

}  // namespace hlfs
