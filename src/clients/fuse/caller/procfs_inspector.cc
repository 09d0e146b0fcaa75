#include "fuse/caller/procfs_inspector.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iterator>
#include <memory>
#include <set>
#include <utility>

#include "fuse/content/aio_writes.h"
#include "fuse/names/mount_paths.h"
#include "fuse/session/mount_table.h"

namespace hlfs {
namespace {

using Path = std::filesystem::path;

// A caller blocks microseconds after its request, unless it has no processor.
constexpr Duration kMinimumPollInterval = 20us;
constexpr int kAgePerPollInterval = 8;
constexpr Duration kCallerTimeout = 5s;

std::string get_directory_link(uint32_t thread_id, int descriptor) {
  if (descriptor == AT_FDCWD) return fmt::format("/proc/{}/cwd", thread_id);
  return fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
}

// Calls `visit` with the descriptor of the directory `path` and each numeric name in it. A process can exit at any
// time, so errors only end the listing.
void visit_numbered_entries(const std::string& path, const std::function<void(int, const char*)>& visit) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(path.c_str()), closedir);
  if (!directory) return;
  while (const dirent* entry = readdir(directory.get())) {
    if (std::isdigit(entry->d_name[0]) != 0) visit(dirfd(directory.get()), entry->d_name);
  }
}

std::vector<std::string> list_process_directories() {
  std::vector<std::string> paths;
  visit_numbered_entries("/proc", [&paths](int, const char* name) { paths.push_back(fmt::format("/proc/{}/", name)); });
  return paths;
}

void add_references(dev_t device, const std::string& process, std::vector<NodeReference>& references) {
  const auto add_reference = [&](int directory, const char* link, ReferenceLevel level = ReferenceLevel::kHeld) {
    if (const NodeId node_id = find_node_id(device, directory, link); node_id != 0)
      references.push_back({node_id, level});
  };
  add_reference(AT_FDCWD, (process + "cwd").c_str(), ReferenceLevel::kWorkingDirectory);
  add_reference(AT_FDCWD, (process + "root").c_str());
  visit_numbered_entries(process + "fd", add_reference);
}

}  // namespace

Task<> ProcfsInspector::stop() {
  co_await executor_.stop();
  co_await threads_.stop();
}

Task<SystemCall> ProcfsInspector::read_call(uint32_t thread_id) {
  const Instant start_time = loop_.get_time();
  for (Duration age{}; age < kCallerTimeout; age = loop_.get_time() - start_time) {
    if (const std::optional<SystemCall> call = calls_.read_call(thread_id)) co_return *call;
    co_await sleep_for(loop_, kMinimumPollInterval + age / kAgePerPollInterval);
  }
  co_return SystemCall();
}

Task<uint64_t> ProcfsInspector::read_write_length(uint32_t thread_id, SystemCall call, uint64_t offset) {
  return executor_.run([=] { return hlfs::read_write_length(thread_id, call, offset); });
}

Task<std::string> ProcfsInspector::read_write_data(uint32_t thread_id, SystemCall call, size_t length) {
  return executor_.run([=] { return hlfs::read_write_data(thread_id, call, length); });
}

std::optional<SchedulingState> ProcfsInspector::read_scheduling_state(uint32_t thread_id) {
  const ProcessStatus status(thread_id);
  const std::string switch_count(status.get_value("voluntary_ctxt_switches"));
  if (switch_count.empty()) return std::nullopt;
  return SchedulingState{status.get_value("State").starts_with('R'), std::stoull(switch_count), status.is_in_execve()};
}

Task<std::optional<SystemCall>> ProcfsInspector::sample_call(uint32_t thread_id) {
  return threads_.run([thread_id] { return SystemCallReader().read_call(thread_id); });
}

Task<ProcessorTime> ProcfsInspector::read_processor_time(uint32_t thread_id) {
  return threads_.run([thread_id] { return hlfs::read_processor_time(thread_id); });
}

Task<std::vector<FileMapping>> ProcfsInspector::list_writable_mappings(uint32_t thread_id) {
  return threads_.run([thread_id, device = device_] { return read_writable_mappings(thread_id, device); });
}

Task<std::optional<std::vector<std::string>>> ProcfsInspector::read_paths(uint32_t thread_id, SystemCall call) {
  return executor_.run([thread_id, call] { return read_path_arguments(thread_id, call); });
}

Task<std::vector<AioWrite>> ProcfsInspector::read_aio_writes(uint32_t thread_id, SystemCall call, NodeId node_id) {
  return executor_.run([device = device_, thread_id, call, node_id] {
    std::vector<AioWrite> writes = hlfs::read_aio_writes(thread_id, call);
    if (std::ranges::adjacent_find(writes, std::not_equal_to(), &AioWrite::flags) == writes.end()) return writes;
    std::erase_if(writes, [&](const AioWrite& write) {
      return find_node_id(device, AT_FDCWD, get_directory_link(thread_id, write.call.arguments[0]).c_str()) != node_id;
    });
    return writes;
  });
}

Task<NodeId> ProcfsInspector::find_first_directory(uint32_t thread_id, std::string path) {
  return executor_.run([device = device_, depth_hint = depth_hint_, thread_id, path = std::move(path)] {
    return find_first_node_id(device, fmt::format("/proc/{}/root", thread_id), path, *depth_hint);
  });
}

std::vector<NodeReference> ProcfsInspector::find_start_directories(uint32_t thread_id, const SystemCall& call) {
  std::vector<NodeReference> references;
  std::vector<int> descriptors = call.get_directory_descriptors();
  descriptors.erase(std::unique(descriptors.begin(), descriptors.end()), descriptors.end());
  for (const int descriptor : descriptors) {
    const NodeId node_id = find_node_id(device_, AT_FDCWD, get_directory_link(thread_id, descriptor).c_str());
    if (node_id != 0) references.push_back({node_id});
  }
  return references;
}

Task<std::vector<NodeReference>> ProcfsInspector::list_all_references() {
  return threads_.run([device = device_] {
    std::vector<NodeReference> references;
    for (const std::string& process : list_process_directories()) add_references(device, process, references);
    return references;
  });
}

Task<std::vector<std::vector<std::string>>> ProcfsInspector::list_mount_points() {
  return threads_.run([device = device_] {
    std::vector<std::vector<std::string>> mount_points;
    std::set<std::pair<Path, Path>> tables;  // A process sees the mounts of its namespace below its root.
    for (const std::string& process : list_process_directories()) {
      std::error_code error;
      const auto read_link = [&](const char* name) { return std::filesystem::read_symlink(process + name, error); };
      if (!tables.emplace(read_link("ns/mnt"), read_link("root")).second) continue;
      std::ifstream table(process + "mountinfo");
      std::ranges::move(find_mount_points(table, device), std::back_inserter(mount_points));
    }
    return mount_points;
  });
}

int ProcfsInspector::read_protection_level(std::string_view kind) {
  int level = 0;
  std::ifstream(fmt::format("/proc/sys/fs/protected_{}", kind)) >> level;
  return level;
}

}  // namespace hlfs
