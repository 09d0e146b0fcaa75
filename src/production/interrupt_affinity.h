// A disk with one queue sends all its interrupts to one processor, and a scheduler without interrupt time accounting
// considers that processor free. An event loop that lands there runs at half speed, and a busy one never migrates.
// See journal/rebalance-latency.md.
#pragma once

#include <istream>
#include <optional>

namespace hlfs {

// Returns the processor that has handled more than half of the block interrupts. `softirqs` is /proc/softirqs.
std::optional<int> find_disk_interrupt_processor(std::istream& softirqs);

// Removes that processor from the affinity of this thread and of its later threads and child processes, if at least 16
// others remain.
void avoid_disk_interrupt_processor();

}  // namespace hlfs
