#include "production/process_status.h"

#include <csignal>
#include <cstdint>
#include <fstream>
#include <string>

namespace hlfs {

bool is_being_killed(pid_t thread_id) {
  std::ifstream status("/proc/" + std::to_string(thread_id) + "/status");
  for (std::string word; status >> word;) {
    if (word != "SigPnd:" && word != "ShdPnd:") continue;
    if (uint64_t pending = 0; status >> std::hex >> pending && (pending >> (SIGKILL - 1) & 1) != 0) return true;
  }
  return false;
}

}  // namespace hlfs
