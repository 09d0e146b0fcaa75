#pragma once

#include <memory>

#include "simulator/simulated_file_system.h"
#include "storage/file_system.h"

namespace hlfs {

// Returns a database that starts with the flushed rows of `inode`, and loses its unflushed writes when it is destroyed.
std::unique_ptr<Database> open_memory_database(SimulatedFileSystem& files, SimulatedInode::Pointer inode);

}  // namespace hlfs
