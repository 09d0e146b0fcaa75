// Checks the times that GET_ATTRIBUTES returns for directories. The model leaves them out, because they would make all
// operations in one directory conflict.
#pragma once

#include <string>

#include "common/time.h"
#include "history/history.h"

namespace hlfs::history {

// Compares each reading of a directory's times with the preceding reading or setting. They must be equal if no change
// can lie between the two, and differ if one must. Returns the first violation, or an empty string.
std::string find_wrong_directory_time(const History& history, Duration clock_error);

}  // namespace hlfs::history
