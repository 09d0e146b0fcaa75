// What the mount reads about the processes of its machine, apart from their credentials. docs/operating/security.md
// lists it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "event_loop/process_status.h"
#include "fuse/caller/file_mappings.h"
#include "fuse/caller/system_call.h"
#include "fuse/content/aio_writes.h"
#include "fuse/nodes/node_table.h"
#include "runtime/task.h"

namespace hlfs {

// A descriptor, a root directory or a working directory.
struct NodeReference {
  NodeId node_id = 0;
  ReferenceLevel level = ReferenceLevel::kHeld;
};

struct SchedulingState {
  bool operator==(const SchedulingState&) const = default;

  bool is_runnable = false;
  uint64_t voluntary_switch_count = 0;
  bool is_in_execve = false;
};

// A `thread_id` is that of a caller whose request, other than FLUSH, has no reply yet. Any other thread may be in
// execve, which holds a lock of its entries in /proc while it waits for the mount to close its files.
class ProcessInspector {
 public:
  virtual ~ProcessInspector() = default;

  virtual Task<SystemCall> read_call(uint32_t thread_id) = 0;
  // Returns the number of bytes that `call` writes if it starts at `offset`, or 0 if that is unknown.
  virtual Task<uint64_t> read_write_length(uint32_t thread_id, SystemCall call, uint64_t offset) = 0;
  // Returns the first `length` of those bytes, up to an unreadable address.
  virtual Task<std::string> read_write_data(uint32_t thread_id, SystemCall call, size_t length) = 0;
  // Returns the paths that `call` resolves, or nothing if they cannot be read.
  virtual Task<std::optional<std::vector<std::string>>> read_paths(uint32_t thread_id, SystemCall call) = 0;
  // For an io_submit: returns its writes to a node, or to all files if they have the same flags.
  virtual Task<std::vector<AioWrite>> read_aio_writes(uint32_t thread_id, SystemCall call, NodeId node_id) = 0;
  // Returns the directory at which the thread's absolute `path` enters this file system, if a component follows and
  // the kernel's cached entries lead there. Returns 0 otherwise.
  virtual Task<NodeId> find_first_directory(uint32_t thread_id, std::string path) = 0;
  // Returns the directories at which the relative paths of `call` start.
  virtual std::vector<NodeReference> find_start_directories(uint32_t thread_id, const SystemCall& call) = 0;
  virtual Task<std::vector<NodeReference>> list_all_references() = 0;
  // Returns the names from the root to each file on which any mount namespace has a mount.
  virtual Task<std::vector<std::vector<std::string>>> list_mount_points() = 0;
  // Returns the value of the sysctl fs.protected_`kind`.
  virtual int read_protection_level(std::string_view kind) = 0;

  // ---- For any thread ----

  // Returns nothing if the thread does not exist.
  virtual std::optional<SchedulingState> read_scheduling_state(uint32_t thread_id) = 0;
  // These three may wait for a FLUSH of the thread's process. The first returns nothing if the thread is not blocked.
  virtual Task<std::optional<SystemCall>> sample_call(uint32_t thread_id) = 0;
  virtual Task<ProcessorTime> read_processor_time(uint32_t thread_id) = 0;
  virtual Task<std::vector<FileMapping>> list_writable_mappings(uint32_t thread_id) = 0;
};

}  // namespace hlfs
