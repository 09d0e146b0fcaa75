#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>

#include "fuse/caller/process_inspector.h"
#include "fuse/caller/system_call_reader.h"
#include "fuse/session/helper_threads.h"
#include "fuse/session/inline_executor.h"

namespace hlfs {

// Reads /proc. Sees only the processes of the mount's PID namespace that it may trace.
class ProcfsInspector final : public ProcessInspector {
 public:
  explicit ProcfsInspector(EventLoop& loop) : loop_(loop), threads_(loop) {}

  // `device` is that of the mounted file system.
  void start(dev_t device) { device_ = device; }
  Task<> stop();

  Task<SystemCall> read_call(uint32_t thread_id) override;
  Task<uint64_t> read_write_length(uint32_t thread_id, SystemCall call, uint64_t offset) override;
  Task<std::string> read_write_data(uint32_t thread_id, SystemCall call, size_t length) override;
  Task<std::optional<std::vector<std::string>>> read_paths(uint32_t thread_id, SystemCall call) override;
  Task<std::vector<AioWrite>> read_aio_writes(uint32_t thread_id, SystemCall call, NodeId node_id) override;
  Task<NodeId> find_first_directory(uint32_t thread_id, std::string path) override;
  std::vector<NodeReference> find_start_directories(uint32_t thread_id, const SystemCall& call) override;
  Task<std::vector<NodeReference>> list_all_references() override;
  Task<std::vector<std::vector<std::string>>> list_mount_points() override;
  int read_protection_level(std::string_view kind) override;
  std::optional<SchedulingState> read_scheduling_state(uint32_t thread_id) override;
  Task<std::optional<SystemCall>> sample_call(uint32_t thread_id) override;
  Task<ProcessorTime> read_processor_time(uint32_t thread_id) override;
  Task<std::vector<FileMapping>> list_writable_mappings(uint32_t thread_id) override;

 private:
  EventLoop& loop_;
  dev_t device_ = 0;
  std::shared_ptr<std::atomic<size_t>> depth_hint_ = std::make_shared<std::atomic<size_t>>();  // Shared with threads.
  SystemCallReader calls_;
  HelperThreads threads_;
  InlineExecutor executor_{loop_, threads_};
};

}  // namespace hlfs
