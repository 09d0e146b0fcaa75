#pragma once

#include <cstdlib>

namespace hlfs {

// Selects a variant for a comparison: the value of the environment variable `name`, or else `default_value`.
inline long read_experiment_setting(const char* name, long default_value = 0) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::atol(value);
}

}  // namespace hlfs
