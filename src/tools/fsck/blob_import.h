// Recreates a lost blob from equal bytes elsewhere: a copy on a server from which the shard fetches nothing, or the
// blob from which or to which a move or the relocation of a retained blob has copied it.
#pragma once

#include <optional>
#include <vector>

#include "admin/admin_client.h"
#include "fsck/fsck_report.h"

namespace hlfs::fsck {

// A blob file that a server may have.
struct BlobOrigin {
  std::optional<ServerId> server;  // Absent: any one with a replica of the shard.
  ShardId shard;
  proto::BlobReference blob;
};

// Returns the content of the extents of `block` that are not inline, concatenated.
Task<Result<Buffer>> read_blob_extents(RpcEndpoint& rpc, Address address, ShardId shard, const proto::Block& block);

// Stores `lost` on the voters of its shard, or as the new target of its forward. It tries the blob itself, its original
// and then `origins`, except those with another size or checksum. Fails with kNotFound if none is readable.
Task<Status> import_blob(AdminClient& admin, const ClusterSnapshot& snapshot, const LostBlob& lost,
                         const std::vector<BlobOrigin>& origins);

}  // namespace hlfs::fsck
