#pragma once

#include <cstdlib>

inline double get_switch(const char* name, double default_value) {
  const char* value = getenv(name);
  return value != nullptr ? atof(value) : default_value;
}
