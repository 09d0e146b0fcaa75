#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <exception>
#include <system_error>

#include "cli/commands.h"
#include "cli/output.h"

// jemalloc's options. A thread's cache holds the allocations of a whole batch of messages, and the background thread
// returns unused memory. Huge pages (MALLOC_CONF=thp:always in the environment) save a tenth of a saturated server's
// user time, but raise its p99 and its idle memory: use them only for throughput (journal/cpu-per-operation.md).
extern "C" const char* const malloc_conf =
    "background_thread:true,max_background_threads:1,"
    "tcache_nslots_small_min:64,tcache_nslots_small_max:2048,lg_tcache_nslots_mul:3,tcache_gc_incr_bytes:1048576";

namespace {

constexpr rlim_t kReservedDescriptorCount = 16384;  // 8 bytes of kernel memory each.

// A process may have a connection to every server and to thousands of clients. The kernel doubles the descriptor table
// on demand, and once a process has threads, each doubling blocks accept() and open() for an RCU grace period of about
// 25 ms (journal/rebalance-pacing.md). So this also enlarges the table, which never shrinks.
void reserve_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  close(fcntl(STDERR_FILENO, F_DUPFD, static_cast<int>(std::min(limit.rlim_cur, kReservedDescriptorCount) - 1)));
}

// Otherwise the next file or socket would get the number of a closed stream. Reading the input or writing the output
// still fails with EBADF.
void occupy_standard_descriptors() {
  for (int descriptor = STDIN_FILENO; const int flags : {O_WRONLY, O_RDONLY, O_WRONLY}) {
    if (fcntl(descriptor++, F_GETFD) < 0) open("/dev/null", flags);
  }
}

// The constructors of threads and event loops throw without resources, on any thread and in coroutines.
void handle_termination() {
  try {
    if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::resource_unavailable_try_again) {
      hlfs::print_text(stderr, "hlfs: cannot start a thread: {}; raise `ulimit -u` or pids.max\n", error.what());
      std::_Exit(EXIT_FAILURE);
    }
  } catch (...) {
    __gnu_cxx::__verbose_terminate_handler();
  }
  __gnu_cxx::__verbose_terminate_handler();
}

void register_commands(hlfs::Command root) {
  // In the order of --help.
  hlfs::register_cluster_commands(root);
  hlfs::register_server_commands(root);
  hlfs::register_status_command(root);
  hlfs::register_rebalance_commands(root);
  hlfs::register_snapshot_commands(root);
  hlfs::register_monitoring_commands(root);
  hlfs::register_mount_command(root);
  hlfs::register_fsck_commands(root);
  hlfs::register_bench_commands(root);
  hlfs::register_inspection_commands(root);
  hlfs::register_disk_usage_command(root);
  hlfs::register_transfer_commands(root);
  hlfs::register_sync_command(root);
  hlfs::register_name_commands(root);
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::set_terminate(handle_termination);
  occupy_standard_descriptors();
  reserve_descriptors();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("hlfs"));
  return hlfs::Command::run_program(argument_count, arguments, register_commands);
}
