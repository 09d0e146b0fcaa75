#include "snapshot/retained_blob_import.h"

#include "namespace/content.h"
#include "snapshot/retained_blobs.h"

namespace hlfs {

bool is_retained_blob_import(const proto::ImportRows& message) {
  return message.rows_size() == 1 && message.rows(0).key().starts_with(kRetainedBlobPrefix);
}

Task<Status> handle_retained_blob_import(Shard& shard, Request& request) {
  if (request.call.get_role() < Role::kAdministrator)
    co_return make_error(ErrorCode::kUnauthenticated, "ImportRows needs the administrator key");
  const FileId file_id{request.message.import_rows().file_id()};
  const proto::RowWrite& write = request.message.import_rows().rows(0);
  const Buffer content = request.call.get_payload();
  proto::RetainedBlob row;
  if (!row.ParseFromString(write.value()) || !row.has_forward() || content.size() != row.blob().size() ||
      content.empty() || content.size() > kBlockBytes ||
      write.key() != make_retained_blob_key(file_id, row.blob().id()))
    co_return make_error(ErrorCode::kInvalidArgument, "the import of file_id={} is malformed", file_id);
  HLFS_CO_TRY(check_free_space(shard));
  HLFS_CO_TRY_ASSIGN(const Upload upload, co_await shard.leadership.upload_blob(content, /*is_move=*/false));
  if (upload.blob.checksum() != row.blob().checksum()) {
    co_return make_error(ErrorCode::kCorruption, "the imported blob of file_id={} has checksum={:#x}, expected {:#x}",
                         file_id, upload.blob.checksum(), row.blob().checksum());
  }
  Batch& rows = request.rows;
  if (rows.get_bytes(write.key()) != write.value()) co_return Status{};

  proto::RetainedBlob copy = row;
  copy.clear_forward();
  *copy.mutable_blob() = upload.blob;
  rows.add_blob(upload.blob);
  store_retained_blob(shard, rows, file_id, upload.blob.id(), &copy);
  row.mutable_forward()->set_shard(shard.id);
  *row.mutable_forward()->mutable_blob() = upload.blob;
  store_retained_blob(shard, rows, file_id, row.blob().id(), &row);
  rows.enqueue(Queue::kRetainedBlobs, {kNewTable, file_id});  // Repeats the lost relocation.
  rows.propose_writes();
  co_return Status{};
}

}  // namespace hlfs
