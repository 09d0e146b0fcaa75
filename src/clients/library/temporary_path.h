#pragma once

#include <string>

namespace hlfs {

// Returns a random path .NAME.XXXXXX beside `final_path`. It has the hash key of NAME, so a file that is created there
// is born on the server of its final name, and the rename involves one shard and moves no data. A NAME of more than
// 247 bytes is truncated, and loses that property. Thread-safe, also across fork().
std::string make_temporary_path(const std::string& final_path);

}  // namespace hlfs
