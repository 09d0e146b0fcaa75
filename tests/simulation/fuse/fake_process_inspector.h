#pragma once

#include <string>
#include <vector>

#include "fuse/caller/process_inspector.h"

namespace hlfs {

// All threads are in the same system call, and have the same references.
class FakeProcessInspector final : public ProcessInspector {
 public:
  Task<SystemCall> read_call(uint32_t) override { co_return call; }
  Task<std::optional<SystemCall>> sample_call(uint32_t) override { co_return call; }
  Task<uint64_t> read_write_length(uint32_t, SystemCall, uint64_t) override { co_return call.arguments[2]; }
  Task<std::string> read_write_data(uint32_t, SystemCall, size_t) override { co_return std::string(); }
  Task<std::optional<std::vector<std::string>>> read_paths(uint32_t, SystemCall) override { co_return paths; }
  Task<std::vector<AioWrite>> read_aio_writes(uint32_t, SystemCall, NodeId) override { co_return {}; }
  // The file system is the root directory.
  Task<NodeId> find_first_directory(uint32_t, std::string) override { co_return kRootNodeId; }
  std::vector<NodeReference> find_start_directories(uint32_t, const SystemCall&) override { return references; }
  Task<std::vector<NodeReference>> list_all_references() override { co_return references; }
  Task<std::vector<std::vector<std::string>>> list_mount_points() override { co_return mount_points; }
  int read_protection_level(std::string_view) override { return protection_level; }
  std::optional<SchedulingState> read_scheduling_state(uint32_t) override { return scheduling_state; }
  Task<ProcessorTime> read_processor_time(uint32_t) override { co_return processor_time; }
  Task<std::vector<FileMapping>> list_writable_mappings(uint32_t) override { co_return {}; }

  std::optional<SchedulingState> scheduling_state;
  ProcessorTime processor_time;
  SystemCall call;
  std::vector<std::string> paths{".."};
  std::vector<NodeReference> references;
  std::vector<std::vector<std::string>> mount_points;
  int protection_level = 0;
};

}  // namespace hlfs
