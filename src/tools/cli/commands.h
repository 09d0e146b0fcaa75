// Each function adds one group of commands, and is defined in the file of that group.
#pragma once

#include "cli/command.h"

namespace hlfs {

void register_bench_commands(Command root);
void register_cluster_commands(Command root);
void register_disk_usage_command(Command root);
void register_fsck_commands(Command root);
void register_inspection_commands(Command root);
void register_maintenance_commands(Command server);
void register_monitoring_commands(Command root);
void register_mount_command(Command root);
void register_name_commands(Command root);
void register_rebalance_commands(Command root);
void register_restore_command(Command cluster);
void register_server_commands(Command root);
void register_snapshot_commands(Command root);
void register_status_command(Command root);
void register_sync_command(Command root);
void register_transfer_commands(Command root);

}  // namespace hlfs
