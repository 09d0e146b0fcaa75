// Each function adds one group of commands, and is defined in the file of that group.
#pragma once

#include "cli/command.h"

namespace hlfs {

void register_bench_commands(Command root);
void register_fsck_commands(Command root);
void register_mount_command(Command root);
void register_inspection_commands(Command root);
void register_transfer_commands(Command root);
void register_name_commands(Command root);

}  // namespace hlfs
