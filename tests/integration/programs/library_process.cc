// An application for test_library_process.py. Usage: library_process SCENARIO PATH
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <thread>

#include "library/blocking_client.h"

namespace {

std::optional<hlfs::BlockingFile> global_file;

hlfs::Status run_scenario(const std::string& scenario, const std::string& path) {
  hlfs::ClientOptions options;
  if (scenario == "no_buffer") options.write_buffer_bytes = 0;
  if (scenario == "no_timeout") options.connect_timeout = options.operation_timeout = hlfs::Duration::max();
  if (scenario == "no_renewal_interval") options.handle_renewal_interval = {};
  HLFS_TRY_ASSIGN(const hlfs::BlockingClient client, hlfs::BlockingClient::connect({}, options));
  if (scenario == "no_timeout") {
    std::puts("connected");
    std::fflush(stdout);
    std::getchar();
  }
  HLFS_TRY_ASSIGN(hlfs::BlockingFile file, client.open_file(path, {.may_create = true}));
  HLFS_TRY(file.write(0, std::string(100'000, 'x')));
  if (scenario == "fork") {
    if (fork() == 0) {
      alarm(30);  // Ends a child that hangs in a call or in a destructor.
      if (!hlfs::has_error(file.truncate(0), hlfs::ErrorCode::kBadHandle)) std::_Exit(1);
      if (!hlfs::has_error(client.unlink(path), hlfs::ErrorCode::kBadHandle)) std::_Exit(1);
      return {};
    }
    int wait_status = 0;
    if (wait(&wait_status) < 0 || wait_status != 0) std::_Exit(1);
  }
  if (scenario == "exit") std::exit(0);
  if (scenario == "concurrent_close") {
    const auto close_and_exit = [&file] { std::_Exit(file.close() ? 0 : 1); };
    const std::jthread thread(close_and_exit);
    close_and_exit();
  }
  if (scenario == "global") global_file.emplace(std::move(file));
  return {};
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const hlfs::Status status = run_scenario(arguments[1], arguments[2]);
  if (!status) fmt::print(stderr, "{}\n", hlfs::describe_error(status.error()));
  return status ? 0 : 1;
}
