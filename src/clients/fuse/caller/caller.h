// The identity and the privileges of the thread that made a system call.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/types.h"

namespace hlfs {

// The ids that a user namespace maps, as the mount's namespace numbers them.
struct IdMap {
  struct Range {
    uint64_t first_id = 0;
    uint64_t id_count = 0;
  };

  bool contains(uint32_t id) const;

  std::vector<Range> ranges;
  std::optional<uint32_t> root_id;  // What id 0 maps to.
};

struct UserNamespace {
  IdMap user_ids;
  IdMap group_ids;
};

// What a request does not say about its caller.
struct Credentials {
  std::vector<uint32_t> group_ids;
  uint64_t capabilities = 0;                    // The effective set, with one bit for each CAP_ constant.
  std::optional<UserNamespace> user_namespace;  // Empty for that of the mount.
};

struct Caller;

// For a thread that cannot be inspected: user 0 has every capability, and no other user has any.
Credentials get_default_credentials(const Caller& caller);
// Reads /proc, which takes about 15 microseconds.
Credentials read_credentials(const Caller& caller);

// The methods read the credentials only if the answer depends on them. Each names its counterpart in the kernel.
struct Caller {
  const Credentials& get_credentials() const;
  // in_group_p
  bool is_in_group(uint32_t group) const;
  // capable
  bool has_capability(int capability) const;
  // capable_wrt_inode_uidgid
  bool has_capability(int capability, const Attributes& file) const;
  // inode_owner_or_capable
  bool may_act_as_owner(const Attributes& file) const;
  // Whether no mode or owner denies a search or a change, so that they need not be fetched.
  bool is_superuser() const;
  // For a file whose mode and owner the kernel may not have seen.
  Caller without_kernel_checks() const;
  // Shows whether a result depends on the supplementary groups of thread id 0, which only the kernel knows.
  Caller with_groups(std::vector<uint32_t> group_ids) const;

  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t thread_id = 0;             // 0 if the thread is outside the mount's PID namespace.
  bool is_checked_by_kernel = false;  // The kernel has applied the right mode and owner.
  Credentials (*credential_reader)(const Caller&) = get_default_credentials;
  std::optional<bool> has_fsetid;  // capable(CAP_FSETID), which a WRITE request tells.
  mutable std::optional<Credentials> credentials;
};

}  // namespace hlfs
