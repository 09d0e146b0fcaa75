// The blobs that snapshots keep after their block rows have dropped them.
//
// A blob is deleted once it has neither a live block row nor a RetainedBlob row. That row names an interval of
// snapshots and outlives none of them, whichever shard has their saved rows.
#pragma once

#include "shard/request.h"
#include "snapshot/saved_rows.h"

namespace hlfs {

// The order of an item in Queue::kRetainedBlobs.
enum RelocationReason : uint8_t {
  kFileMoved = 0,  // The file's new home may have equal blobs.
  kNewTable = 1,   // The blobs belong on another shard in any case.
};

// Whether the row alone keeps a blob of this shard.
inline bool owns_blob(const proto::RetainedBlob& row) { return !row.is_live() && !row.has_forward(); }

// Replaces the row of `blob_id`, or erases it, and updates the counters. Deletes the blob if the row stops owning it.
void store_retained_blob(Shard& shard, Batch& rows, FileId file_id, const proto::BlobId& blob_id,
                         const proto::RetainedBlob* row);
// Makes the row of `retained.blob` cover the snapshots of `retained` too, and gives it the other fields.
void extend_retention(Shard& shard, Batch& rows, FileId file_id, proto::RetainedBlob retained);

// Replaces each deletion of a blob in `rows` by a RetainedBlob row if a snapshot still needs that blob.
void retain_deleted_blobs(Shard& shard, const SavedRows& saved_rows, Batch& rows);

// Like Leadership::read_blob(), and follows RetainedBlob.forward. Fails with kConflict instead of kNotFound.
Task<Result<Buffer>> read_retained_blob(Shard& shard, FileId file_id, proto::BlobReference blob, uint32_t offset,
                                        uint32_t length);
Task<Status> handle_read_retained_blob(Shard& shard, Request& request);

}  // namespace hlfs
