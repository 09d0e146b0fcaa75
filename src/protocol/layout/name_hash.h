// The hash that places a name. It is part of the disk format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"

namespace hlfs {

using NameHash = uint64_t;
using Bucket = uint32_t;

inline constexpr Bucket kBucketCount = 1 << 16;
inline constexpr int kBucketShift = 48;
inline constexpr size_t kMaximumNameBytes = 255;

// Whether `name` has rsync's form .NAME.XXXXXX. Only such names give one hash key an unbounded number of names.
bool has_random_suffix(std::string_view name);

// Returns `name` without its temporary affixes (NAME.tmp, NAME.part, .NAME.XXXXXX and others), so that a rename to the
// final name stays on one shard.
std::string_view get_hash_key(std::string_view name);

// XXH3-64 of the hash key, seeded with the directory's id.
NameHash hash_name(FileId directory_id, std::string_view name);

constexpr Bucket get_bucket(NameHash hash) { return static_cast<Bucket>(hash >> kBucketShift); }

// Fails with kNameTooLong, or with kInvalidArgument for an empty name, ".", "..", or a name with '/' or NUL.
Status validate_name(std::string_view name);

}  // namespace hlfs
