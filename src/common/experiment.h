#pragma once

#include <cstdlib>

namespace hlfs {

inline int get_experiment(const char* name, int default_value = 0) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::atoi(value);
}

}  // namespace hlfs
