#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "fuse/caller/process_inspector.h"
#include "runtime/synchronization.h"

namespace hlfs {

struct FileHandle;

// The threads that may be reading the last page of one file. filemap_read takes that page before it reads the size, and
// keeps it if it is dropped in between. A higher size would then turn the zeros at its end into content.
class PageReaders {
 public:
  PageReaders(Runtime& runtime, ProcessInspector& processes) : runtime_(runtime), processes_(processes) {}

  // For a request that can precede such a read, and during which the thread holds no dropped page.
  void add_thread(uint32_t thread_id, const FileHandle& handle);
  void remove_handle(const FileHandle& handle);
  // Includes 0 if a reader is outside the mount's PID namespace.
  std::vector<uint32_t> list_thread_ids() const;
  // Returns once no thread, apart from the caller of the current request, can combine a page that was dropped before
  // this call with a later size.
  Task<> wait_for_threads(uint32_t caller_thread_id = 0);
  // Returns once a thread has left `call`, a read that now waits for a reply. For one thread at a time. Returns true.
  Task<bool> wait_for_end_of_call(uint32_t thread_id, SystemCall call);
  // For a request that is the first one of its call, whose arguments may equal those of the previous call.
  void record_new_call(uint32_t thread_id);

 private:
  struct Reader {
    const FileHandle* handle = nullptr;
    uint64_t sequence = 0;                      // Of its latest add_thread().
    std::optional<Duration> initial_user_time;  // The first sample since then.
  };

  bool is_latest_request(uint32_t thread_id, uint64_t sequence) const;
  Task<> wait_for_thread(uint32_t thread_id, uint64_t sequence);

  Runtime& runtime_;
  ProcessInspector& processes_;
  boost::unordered_flat_map<uint32_t, Reader> readers_;
  uint64_t sequence_ = 0;
  bool has_anonymous_reader_ = false;
  std::optional<uint32_t> awaited_thread_id_;  // Of wait_for_end_of_call().
  size_t cleanup_threshold_ = 64;              // Exited threads are removed when `readers_` has this size.
};

}  // namespace hlfs
