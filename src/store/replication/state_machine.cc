#include "replication/state_machine.h"

#include <optional>
#include <string>
#include <utility>

#include "common/check.h"
#include "replication/blob_rows.h"

namespace hlfs {

proto::BlobId BlobKey::to_id() const {
  proto::BlobId id;
  id.set_term(term);
  id.set_sequence(sequence);
  return id;
}

Result<StateMachine> StateMachine::create(std::shared_ptr<KeyValueStore> store) {
  StateMachine machine;
  machine.state_.set_format_version(kReplicaFormatVersion);
  if (store->get_applied_index() > 0) {
    const std::optional<std::string> row = store->get(kReplicaStateKey);
    if (!row || !machine.state_.ParseFromString(*row)) {
      return make_error(ErrorCode::kCorruption, "the replica's state row is missing or malformed");
    }
  }
  if (machine.state_.format_version() != kReplicaFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion, "the replica has format version {}, expected {}",
                      machine.state_.format_version(), kReplicaFormatVersion);
  }
  machine.store_ = std::move(store);
  return machine;
}

// Returns whether the state has changed.
bool StateMachine::update_state(const proto::LogEntry& entry) {
  const bool starts_term = entry.term() != state_.applied_term();
  if (starts_term) {
    // Only the leader of a term adds its uploads, so the first entry of a later term abandons the others.
    state_.set_applied_term(entry.term());
    *state_.mutable_upload_watermark() = BlobKey(entry.term(), 0).to_id();
  }
  if (command_.has_upload_watermark()) *state_.mutable_upload_watermark() = command_.upload_watermark();
  if (entry.has_configuration()) *state_.mutable_configuration() = entry.configuration();
  return starts_term || command_.has_upload_watermark() || entry.has_configuration();
}

const proto::Command& StateMachine::apply_entry(const proto::LogEntry& entry) {
  const LogIndex index = store_->get_applied_index() + 1;
  HLFS_CHECK(command_.ParseFromString(entry.command()), "the command at index={} is malformed", index);
  changes_.clear();
  for (const proto::RowWrite& write : command_.writes()) {
    changes_.push_back(
        {write.key(), write.has_value() ? std::optional<std::string_view>(write.value()) : std::nullopt});
  }
  // Owns the bytes of the remaining changes. The reservation keeps their addresses stable.
  std::vector<std::string> strings;
  const bool changes_state = update_state(entry);
  strings.reserve(2 * command_.added_blobs_size() + command_.deleted_blobs_size() + (changes_state ? 1 : 0));
  for (const proto::BlobReference& blob : command_.added_blobs()) {
    changes_.push_back(
        {strings.emplace_back(encode_blob_key(blob.id())), strings.emplace_back(blob.SerializeAsString())});
  }
  for (const proto::BlobId& id : command_.deleted_blobs())
    changes_.push_back({strings.emplace_back(encode_blob_key(id))});
  if (changes_state) changes_.push_back({kReplicaStateKey, strings.emplace_back(state_.SerializeAsString())});
  store_->apply(changes_, index);
  return command_;
}

bool StateMachine::has_blob_row(const proto::BlobId& id) const { return store_->get(encode_blob_key(id)).has_value(); }

std::shared_ptr<const KeyValueReader> StateMachine::pin_rows() const {
  struct Pin {
    std::shared_ptr<KeyValueStore> store;
    std::unique_ptr<KeyValueReader> rows;
  };
  const auto pin = std::make_shared<Pin>(Pin{store_, store_->create_snapshot()});
  return {pin, pin->rows.get()};
}

}  // namespace hlfs
