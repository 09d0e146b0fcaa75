#pragma once

#include <thread>

namespace hlfs {

// Call it first in main(): the allocator asks for huge pages, which only a HugePageSwitch grants.
void disable_huge_pages();

// Lets the heap use transparent huge pages while the process is busy. They save TLB misses, but would enlarge an idle
// process (journal/cpu-per-operation.md). Create it after any fork().
class HugePageSwitch {
 public:
  HugePageSwitch();

 private:
  std::jthread thread_;
};

}  // namespace hlfs
