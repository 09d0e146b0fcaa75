#include "cli/admin_session.h"

namespace hlfs {

void set_admin_action(Command command, std::function<Status(AdminSession&)> action) {
  command.set_action([command, action = std::move(action)]() -> Status {
    HLFS_TRY_ASSIGN(const Config config, read_client_config(command.get_config_path()));
    AdminSession session(config);
    return action(session);
  });
}

Result<Duration> convert_seconds(double seconds, const std::string& option) {
  if (seconds >= 0 && seconds <= to_seconds(std::chrono::years(10))) {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }
  return make_error(ErrorCode::kInvalidArgument, "{} {} is not between 0 seconds and ten years", option, seconds);
}

}  // namespace hlfs
