#include "replication/copy_verifier.h"

#include <optional>
#include <string>

#include "replication/blob_rows.h"

namespace hlfs {

Task<proto::CheckCopiesResponse::Copy> CopyVerifier::check_copy(proto::BlobId id, bool verifies_content) {
  using Response = proto::CheckCopiesResponse;
  Response::Copy copy;
  const std::optional<std::string> row = state_.get_store().get(encode_blob_key(id));
  if (!row) {
    if (BlobKey(id) < state_.get_watermark()) copy.set_status(Response::COPY_UNREFERENCED);
    co_return copy;
  }
  const proto::BlobReference blob = decode_blob_row(*row).value();
  BlobStore& store = blobs_.get_store();
  const bool is_lost = sweeper_.is_lost(id);
  const bool may_be_fetching = sweeper_.may_lack_blobs() && !is_lost;
  bool is_stored = !verifies_content && !may_be_fetching && !is_lost;
  // This also makes the name durable.
  if (!is_stored) is_stored = (co_await store.contains_blob(blob, /*was_durable=*/true)).value_or(false);
  if (!is_stored && may_be_fetching) co_return copy;
  if (is_stored && verifies_content) is_stored = (co_await store.verify_blob(blob)).has_value();
  if (is_stored) {
    copy.set_status(Response::COPY_STORED);
    co_return copy;
  }
  // The requester's copy may be corrupt too.
  if (!is_lost) scrubber_.request_repair(blob);
  // A full holder would refuse the blob after its transfer.
  if (context_.disks.is_full(kDiskBlockBytes + blob.size())) co_return copy;
  copy.set_status(Response::COPY_DAMAGED);
  *copy.mutable_blob() = blob;
  co_return copy;
}

Task<> CopyVerifier::serve_check(proto::CheckCopiesRequest request, IncomingCall call) {
  const Instant deadline = context_.runtime.get_time() + context_.options.bulk_timeout / 8;
  const uint64_t placement_version = blobs_.get_placement().version;
  const uint64_t generation = context_.disks.get_generation();
  const auto may_answer = [&] {
    return blobs_.is_holder() && blobs_.get_placement().is_blob_holder(context_.self) &&
           blobs_.get_placement().version == placement_version && context_.disks.get_generation() == generation;
  };
  proto::CheckCopiesResponse response;
  for (const proto::BlobId& id : request.ids()) {
    if (!may_answer()) break;
    *response.add_copies() = co_await check_copy(id, request.verifies_content());
    if (context_.runtime.get_time() >= deadline) break;
  }
  if (!may_answer()) co_return call.send_error({ErrorCode::kBusy, "it is no blob holder, or its disks have changed"});
  call.send_reply(response);
}

}  // namespace hlfs
