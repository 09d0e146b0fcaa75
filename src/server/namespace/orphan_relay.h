// Tells the mounts which files have lost their last name. A kernel can hold such an inode without an open descriptor,
// and no server knows which mounts have looked a file up. See journal/held-inodes.md.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

// ListOrphans: the orphans of this shard.
Status handle_list_orphans(Shard& shard, Request& request);
Status handle_renew_orphans(NamespaceShard& shard, Request& request);

// Collects orphans while they are requested. A mount polls one relay, a relay polls one shard of each block of
// consecutive shards, and that one lists the orphans of its block. See get_orphan_block_bit_count().
class OrphanRelay {
 public:
  explicit OrphanRelay(Shard& shard) : shard_(shard) {}

  Status handle_poll_orphans(Request& request);

 private:
  // A shard whose own orphans are listed, or a block of 2^block_bit_count shards.
  struct Source {
    ShardId shard;
    uint32_t block_bit_count = 0;
    uint64_t relay_id = 0;
    uint64_t next_position = 0;
    bool is_polling = false;
  };
  // The orphans of all shards, or of this shard's block.
  struct Collection {
    uint64_t relay_id = 0;  // Identifies the sequence numbers.
    Instant last_request_time;
    std::deque<std::pair<Instant, uint64_t>> orphans;  // The file ids of the last handle_timeout, by arrival time.
    uint64_t first_sequence = 0;                       // Of orphans.front().
    TaskScope polling;
  };

  Duration get_poll_interval() const { return shard_.options.handle_timeout / 5; }
  std::vector<Source> list_sources(uint32_t block_bit_count) const;
  Task<> poll_sources(Collection& collection, uint32_t block_bit_count);
  Task<> poll_source(Collection& collection, Source& source);

  Shard& shard_;
  std::map<uint32_t, Collection> collections_;  // By PollOrphans.block_bit_count.
};

}  // namespace hlfs
