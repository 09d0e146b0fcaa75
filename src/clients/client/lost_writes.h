#pragma once

#include <string_view>

#include "common/hint_cache.h"
#include "common/ids.h"
#include "common/result.h"
#include "proto/shard.pb.h"

namespace hlfs {

// The writes that a mount has answered and could not store. Their errors outlast the descriptors of their files,
// because nobody receives the result of the close in an exit.
class LostWrites {
 public:
  // Logs the loss, unless an earlier one of the file is still unreported.
  void record_loss(FileId file_id, std::string_view path, const Error& error);
  // After a truncation to 0 bytes, the lost bytes would be gone anyway.
  void observe_change(const proto::ShardRequest& request);
  // Fails once after each loss in the file.
  Status take_unreported_error(FileId file_id);
  // Fails with the first loss in any file, reported or not.
  const Status& get_status() const { return status_; }

 private:
  HintCache<FileId, Error> unreported_errors_{1 << 16};
  Status status_;
};

}  // namespace hlfs
