// Distinct integer types for the identifiers of the system.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>

namespace hlfs {

// Converts to its integer implicitly, and from an integer or another identifier only explicitly.
template <class Tag, class Integer>
struct TaggedInteger {
  Integer value = 0;

  constexpr TaggedInteger() = default;
  constexpr explicit TaggedInteger(Integer initial_value) : value(initial_value) {}
  constexpr operator Integer() const { return value; }
  friend std::size_t hash_value(TaggedInteger id) { return id.value; }
};

using ServerId = TaggedInteger<struct ServerIdTag, uint32_t>;
// Names a Raft group: an index into ClusterMap.shards, or kMapShard.
using ShardId = TaggedInteger<struct ShardIdTag, uint32_t>;
using LayoutEpoch = TaggedInteger<struct LayoutEpochTag, uint32_t>;
// The birth shard (16 bits), then the index of the log entry that created the file (48 bits).
using FileId = TaggedInteger<struct FileIdTag, uint64_t>;

using LogIndex = uint64_t;
using Term = uint64_t;

// The Raft group of the cluster map. Every other shard id is below it.
inline constexpr ShardId kMapShard{0xffff};
inline constexpr FileId kRootId{1};
inline constexpr int kFileCounterBits = 48;

constexpr FileId make_file_id(ShardId birth_shard, LogIndex index) {
  return FileId{uint64_t{birth_shard.value} << kFileCounterBits | index};
}
constexpr ShardId get_birth_shard(FileId file_id) {
  return ShardId{static_cast<uint32_t>(file_id >> kFileCounterBits)};
}

template <class Range>
bool contains_id(const Range& ids, uint32_t id) {
  return std::find(ids.begin(), ids.end(), id) != ids.end();
}

}  // namespace hlfs

template <class Tag, class Integer>
struct std::hash<hlfs::TaggedInteger<Tag, Integer>> : std::hash<Integer> {};

template <class Tag, class Integer>
struct fmt::formatter<hlfs::TaggedInteger<Tag, Integer>> : fmt::formatter<Integer> {};
