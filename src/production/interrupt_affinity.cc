#include "production/interrupt_affinity.h"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <iterator>
#include <numeric>
#include <string>
#include <vector>

namespace hlfs {

constexpr int kMinimumRemainingProcessorCount = 16;

std::optional<int> find_disk_interrupt_processor(std::istream& softirqs) {
  for (std::string word; softirqs >> word && word != "BLOCK:";) continue;
  // One column for each possible processor, up to the name of the next row.
  const std::vector<uint64_t> counts(std::istream_iterator<uint64_t>(softirqs), {});
  const auto maximum = std::ranges::max_element(counts);
  if (maximum == counts.end() || *maximum <= std::reduce(counts.begin(), counts.end()) / 2) return std::nullopt;
  return static_cast<int>(maximum - counts.begin());
}

void avoid_disk_interrupt_processor() {
  std::ifstream softirqs("/proc/softirqs");
  const std::optional<int> processor = find_disk_interrupt_processor(softirqs);
  cpu_set_t processors;
  if (!processor || sched_getaffinity(0, sizeof(processors), &processors) != 0) return;
  CPU_CLR(*processor, &processors);
  // A failure only costs latency.
  if (CPU_COUNT(&processors) >= kMinimumRemainingProcessorCount) sched_setaffinity(0, sizeof(processors), &processors);
}

}  // namespace hlfs
