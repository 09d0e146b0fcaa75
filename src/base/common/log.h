#pragma once

#include <spdlog/logger.h>

namespace hlfs {

// For all code that an application can link. Returns the default logger of spdlog if the program has installed one.
// The initial default logger writes to standard output, so the result is otherwise a logger for standard error.
spdlog::logger& get_logger();

}  // namespace hlfs
