// The background processes of a local cluster.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"
#include "event_loop/file_descriptor.h"

namespace hlfs {

// A process that runs this program and outlives it. A pidfd refers to it, so a signal never reaches another process
// that has reused its id.
class DaemonProcess {
 public:
  struct Identity {
    std::filesystem::path pid_file;
    std::filesystem::path log_file;
    std::string last_argument;  // Distinguishes the process from every other one.
  };

  // Runs this program with `arguments` and identity.last_argument, in a new session.
  static Result<DaemonProcess> launch(const Identity& identity, std::vector<std::string> arguments);
  // Returns the process that the pid file names, unless it has ended or is another one.
  static std::optional<DaemonProcess> find(const Identity& identity);

  // Sends SIGTERM, and SIGCONT in case it is stopped.
  void request_exit() const;
  // Sends SIGKILL once `timeout` has elapsed.
  Status finish_exit(Duration timeout) const;
  // Fails with the last line of the log if the process has ended.
  Status check_running() const;

 private:
  DaemonProcess(Identity identity, pid_t pid);

  bool wait_for_exit(Duration timeout) const;
  void send_signal(int signal_number) const;

  Identity identity_;
  FileDescriptor descriptor_;
};

// Runs a program from $PATH to its end. Fails unless its exit status is 0.
Status run_program(std::vector<std::string> arguments);

}  // namespace hlfs
