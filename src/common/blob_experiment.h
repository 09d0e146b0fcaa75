// The switches of the blob experiments, read from the environment. journal/blob-store.md has the results.
#pragma once

#include <cstdlib>

namespace hlfs {

inline size_t read_blob_switch(const char* name, size_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoull(text, nullptr, 10) : default_value;
}

}  // namespace hlfs
