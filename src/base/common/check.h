// Assertions for programmer errors. They stay enabled in release builds; invalid input returns an Error instead.
#pragma once

#include <fmt/core.h>

#include <string>

namespace hlfs {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        const std::string& message = {});

}  // namespace hlfs

// Aborts unless `condition` holds. Optional further arguments are a format string and its values.
#define HLFS_CHECK(condition, ...) \
  ((condition) ? void()            \
               : ::hlfs::abort_on_failed_check(__FILE__, __LINE__, #condition __VA_OPT__(, fmt::format(__VA_ARGS__))))
