// Tells a restore which blobs a suspended replica references, and which ones its server stores.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "proto/restore.pb.h"
#include "replication/replica_context.h"
#include "replication/state_machine.h"

namespace hlfs {

// The blob rows after the replica's whole log, committed or not. `rows` must outlive it.
class LoggedBlobRows {
 public:
  LoggedBlobRows(const StateMachine& rows, const RaftLog& log, ServerId self);

  // Whether the replica has confirmed that the blob's file, if it has one, is not that of an interrupted upload.
  bool is_confirmed(const proto::BlobId& id) const { return has_confirmed_files_ && rows_.has_blob_row(id); }
  // Appends a page of the blobs from the key `begin` on. Returns the first key of the next page, or an empty one.
  std::string list_blobs(const std::string& begin, std::vector<proto::BlobReference>& blobs) const;
  // Whether the replica removes the blob's file once it runs.
  bool is_released(const proto::BlobId& id) const;

 private:
  const StateMachine& rows_;
  const bool has_confirmed_files_;
  std::map<std::string, std::optional<proto::BlobReference>> changes_;  // By key; nullopt is a deletion.
};

// `rows` is absent if the server has no open replica of the shard. It is not used after the call has returned.
Task<Result<proto::BlobQueryReply>> answer_blob_query(const DiskSet& disks, const proto::BlobQuery& query,
                                                      const std::optional<LoggedBlobRows>& rows);

}  // namespace hlfs
