// With LD_PRELOAD, makes files resemble those of NFSv4: they have no POSIX ACL, and their extended attribute
// user.mock_nfs4a appears as system.nfs4_acl.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>

namespace {

constexpr std::string_view kShownName = "system.nfs4_acl";
constexpr std::string_view kStoredName = "user.mock_nfs4a";
static_assert(kShownName.size() == kStoredName.size());

template <class File>
ssize_t read_value(int call_number, File file, const char* name, void* value, size_t size) {
  if (std::string_view(name).starts_with("system.posix_acl_")) {
    errno = EOPNOTSUPP;
    return -1;
  }
  return syscall(call_number, file, name == kShownName ? kStoredName.data() : name, value, size);
}

}  // namespace

extern "C" ssize_t getxattr(const char* path, const char* name, void* value, size_t size) {
  return read_value(SYS_getxattr, path, name, value, size);
}

extern "C" ssize_t fgetxattr(int descriptor, const char* name, void* value, size_t size) {
  return read_value(SYS_fgetxattr, descriptor, name, value, size);
}

extern "C" ssize_t listxattr(const char* path, char* names, size_t size) {
  const ssize_t length = syscall(SYS_listxattr, path, names, size);
  if (length <= 0 || size == 0) return length;
  const size_t offset = std::string_view(names, length).find(kStoredName);
  if (offset != std::string_view::npos) kShownName.copy(names + offset, kShownName.size());
  return length;
}
