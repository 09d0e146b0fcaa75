// Answers the SurplusCopyRemover of another server, on a blob holder.
#pragma once

#include "replication/blob_scrubber.h"

namespace hlfs {

class CopyVerifier {
 public:
  CopyVerifier(const ReplicaContext& context, const StateMachine& state, ReplicaBlobs& blobs,
               const BlobSweeper& sweeper, BlobScrubber& scrubber)
      : context_(context), state_(state), blobs_(blobs), sweeper_(sweeper), scrubber_(scrubber) {}

  // The rows must include an entry of the current leader.
  Task<> serve_check(proto::CheckCopiesRequest request, IncomingCall call);

 private:
  Task<proto::CheckCopiesResponse::Copy> check_copy(proto::BlobId id, bool verifies_content);

  const ReplicaContext& context_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  const BlobSweeper& sweeper_;
  BlobScrubber& scrubber_;
};

}  // namespace hlfs
