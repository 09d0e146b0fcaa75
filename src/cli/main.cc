#include <sys/resource.h>

#include "cli/commands.h"
#include "cli/huge_page_switch.h"

namespace {

// A process may have a connection to every server and to thousands of clients.
void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void register_commands(hlfs::Command root) {
  // In the order of --help.
  hlfs::register_cluster_commands(root);
  hlfs::register_server_commands(root);
  hlfs::register_status_command(root);
  hlfs::register_rebalance_commands(root);
  hlfs::register_monitoring_commands(root);
  hlfs::register_mount_command(root);
  hlfs::register_fsck_commands(root);
  hlfs::register_bench_commands(root);
  hlfs::register_inspection_commands(root);
  hlfs::register_transfer_commands(root);
  hlfs::register_name_commands(root);
}

}  // namespace

int main(int argument_count, char** arguments) {
  hlfs::disable_huge_pages();
  raise_descriptor_limit();
  return hlfs::Command::run_program(argument_count, arguments, register_commands);
}
