// Switches of the latency experiments.
#pragma once
#include <cstdlib>
namespace hlfs {
inline long read_switch(const char* name, long value) {
  const char* text = std::getenv(name);
  return text ? std::atol(text) : value;
}
}  // namespace hlfs
