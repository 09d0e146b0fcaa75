// Keeps the late write of a client from replacing bytes that another client has changed after that write.
// See journal/write-fence.md.
#pragma once

#include <string>

#include "namespace/inode.h"
#include "routing/hybrid_clock.h"

namespace hlfs {

// Whether `clock` has observed times from before a step back. Its timestamps then do not show the order of writes.
bool leads_wall_time(HybridClock& clock);

// Fails with kWriteFenced if the Write of `request` is late, and one of the bytes that it would store in
// [offset, offset + length) has a later change of another client. While the sender's delegation has not expired, a
// change that certainly follows the write only supersedes its bytes. The result is then the mask of the other bytes,
// and otherwise empty.
Result<std::string> apply_write_fence(Batch& rows, const Inode& inode, const proto::ShardRequest& request,
                                      uint64_t offset, size_t length, HybridClock& clock);

}  // namespace hlfs
