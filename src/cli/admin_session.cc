#include "cli/admin_session.h"

namespace hlfs {

void set_admin_action(Command command, std::function<Status(AdminSession&)> action) {
  command.set_action([command, action = std::move(action)]() -> Status {
    HLFS_TRY_ASSIGN(const Config config, read_client_config(command.get_config_path()));
    AdminSession session(config);
    return action(session);
  });
}

}  // namespace hlfs
