#include "history/workload/recording_client.h"

#include "common/check.h"
#include "common/checksum.h"
#include "history/content.h"
#include "history/workload/operations.h"

namespace hlfs::history {
namespace {

constexpr int64_t kReservedTimeCount = 100'000;

Result<Outcome> make_outcome(const Status& status) {
  return status.map([] { return Outcome(); });
}

Result<Outcome> make_outcome(const Result<Attributes>& attributes) {
  HLFS_TRY(Result<Attributes>(attributes));
  Outcome outcome;
  ObservedFile& file = *outcome.mutable_file();
  file.set_file_id(attributes->file_id());
  file.set_type(attributes->type());
  file.set_mode(attributes->mode());
  file.set_link_count(attributes->link_count());
  if (!is_symlink(*attributes)) file.set_size(attributes->size());
  file.set_modify_time(attributes->modify_time());
  file.set_change_time(attributes->change_time());
  return outcome;
}

NewFile describe_new_file(const Operation& operation) {
  NewFile file{.type = operation.type(), .mode = operation.mode()};
  if (file.type == proto::FILE_TYPE_SYMLINK) file.symlink_target = "target";
  return file;
}

AttributeChanges describe_changes(const Operation& operation) {
  AttributeChanges changes;
  if (operation.has_mode()) changes.mode = operation.mode();
  if (operation.has_size()) changes.size = operation.size();
  if (operation.has_modify_time()) changes.modify_time = operation.modify_time();
  return changes;
}

Buffer generate_data(const Operation& operation) {
  return Buffer(generate_content(operation.seed(), operation.length()));
}

Task<Result<Attributes>> lookup_with_lease(Client& client, const EntryName& name, LookupOptions options) {
  LeaseUse use;
  if (const DirectoryLease* lease = client.use_lease(name, use)) {
    Attributes attributes = lease->attributes;
    if (co_await client.confirm_leases(use)) co_return attributes;
  }
  co_return co_await client.lookup(name, options);
}

}  // namespace

// Strictly increasing, so that an operation that starts in the instant in which another returns follows it.
int64_t Recorder::get_next_time() { return last_time_ = std::max(last_time_ + 1, clock_.get_wall_time()); }

size_t Recorder::record_invocation(Operation operation) {
  operation.set_sequence(history_.size());
  operation.set_invoke_time(get_next_time());
  if (on_record_) on_record_(operation);
  history_.push_back(std::move(operation));
  return history_.size() - 1;
}

void Recorder::record_outcome(size_t index, Outcome outcome) {
  Operation& operation = history_[index];
  operation.set_return_time(get_next_time());
  *operation.mutable_outcome() = std::move(outcome);
  if (on_record_) on_record_(operation);
}

int64_t Recorder::reserve_instant() {
  const int64_t instant = get_next_time();
  last_time_ += kReservedTimeCount;
  return instant;
}

// A pending change can be linearized between two reads. One of them then fails when it is repeated.
void Recorder::add_simultaneous_reads(int64_t instant, const History& reads) {
  HLFS_CHECK(2 * std::ssize(reads) < kReservedTimeCount, "there are {} reads", reads.size());
  for (int pass = 0; pass < 2; ++pass) {
    for (const Operation& read : reads) {
      Operation& operation = history_.emplace_back(read);
      operation.set_sequence(history_.size() - 1);
      operation.set_invoke_time(++instant);
      operation.set_return_time(instant);
    }
  }
}

Task<Result<Outcome>> RecordingClient::execute(Operation operation) {
  const Kind kind = operation.kind();
  const bool is_write = kind == WRITE || kind == APPEND;
  ScopeGuard content_guard;
  if (is_write || kind == READ) content_guard = co_await content_mutex_.acquire();
  operation.set_client_id(client_id_);
  const size_t index = recorder_.record_invocation(operation);

  const uint64_t initial_transition_count = write_transition_count_;
  write_transition_count_ += is_write;
  Result<Outcome> result = co_await send_request(operation);
  write_transition_count_ += is_write;
  const bool overlaps_write = write_transition_count_ != initial_transition_count || write_transition_count_ % 2 == 1;

  Outcome outcome = result.value_or(Outcome());
  if (!result) outcome.set_error(std::string(get_error_name(result.error().code)));
  if (outcome.has_file() && overlaps_write) {
    outcome.mutable_file()->clear_size();
    outcome.mutable_file()->clear_modify_time();
    outcome.mutable_file()->clear_change_time();
  }
  recorder_.record_outcome(index, std::move(outcome));
  co_return result;
}

Task<Result<Outcome>> RecordingClient::send_request(const Operation& operation) {
  const EntryName name = get_entry_name(operation.name());
  const EntryName target = get_entry_name(operation.target());
  const FileId file_id{operation.file_id()};
  const RenameMode rename_mode = operation.must_create() ? RenameMode::kNoReplace : RenameMode::kReplace;
  switch (operation.kind()) {
    case LOOKUP: {
      const uint64_t bits = get_runtime().generate_random();
      const LookupOptions options{.expects_create = bits % 4 == 0, .expects_read = bits / 4 % 2 == 0};
      co_return make_outcome(co_await lookup_with_lease(client_, name, options));
    }
    case CREATE:
      co_return make_outcome(co_await client_.create(name, describe_new_file(operation), generate_data(operation)));
    case LINK:
      if (operation.has_name()) co_return make_outcome(co_await client_.link(name, target));
      co_return make_outcome(co_await client_.link(file_id, target));
    case UNLINK:
      co_return make_outcome(co_await client_.unlink(name));
    case REMOVE_DIRECTORY:
      co_return make_outcome(co_await client_.remove_directory(name));
    case RENAME:
      co_return make_outcome(co_await client_.rename(name, target, rename_mode));
    case LIST:
      co_return co_await list_directory(file_id);
    case GET_ATTRIBUTES:
      co_return make_outcome(co_await client_.get_attributes(file_id));
    case SET_ATTRIBUTES:
      co_return make_outcome(co_await client_.set_attributes(file_id, describe_changes(operation)));
    case GET_XATTR:
    case SET_XATTR:
      co_return co_await access_xattr(operation);
    default:
      co_return co_await access_content(operation);
  }
}

Task<Result<Outcome>> RecordingClient::list_directory(FileId directory_id) {
  HLFS_CO_TRY_ASSIGN(const std::vector<DirectoryEntry> entries, co_await client_.list_directory(directory_id));
  Outcome outcome;
  for (const DirectoryEntry& entry : entries) {
    ListedEntry& listed = *outcome.add_entries();
    listed.set_name(entry.name);
    listed.set_file_id(entry.file_id);
  }
  co_return outcome;
}

Task<Result<Outcome>> RecordingClient::access_content(const Operation& operation) {
  const Kind kind = operation.kind();
  HLFS_CO_TRY_ASSIGN(const auto file, co_await client_.open_file(FileId{operation.file_id()}, kind == READ));
  Outcome outcome;
  if (kind == READ) {
    HLFS_CO_TRY_ASSIGN(const Buffer bytes, co_await file->read(operation.offset(), operation.length()));
    outcome.set_length(bytes.size());
    outcome.set_checksum(compute_crc32c(bytes.get_view()));
  }
  if (kind == WRITE) HLFS_CO_TRY(co_await file->write(operation.offset(), generate_data(operation)));
  if (kind == APPEND) HLFS_CO_TRY(co_await file->append(generate_data(operation)));
  if (kind == PUNCH_HOLE) HLFS_CO_TRY(co_await file->punch_hole(operation.offset(), operation.length()));
  const Status close_status = co_await file->close();
  // A punch is durable when it returns. An error of the close belongs to a concurrent write, which records it too.
  if (kind != PUNCH_HOLE) HLFS_CO_TRY(close_status);
  co_return outcome;
}

Task<Result<Outcome>> RecordingClient::access_xattr(const Operation& operation) {
  const FileId file_id{operation.file_id()};
  const std::string& name = operation.xattr_name();
  if (operation.kind() == GET_XATTR) {
    Outcome outcome;
    HLFS_CO_TRY_ASSIGN(*outcome.mutable_xattr_value(), co_await client_.get_xattr(file_id, name));
    co_return outcome;
  }
  if (!operation.has_xattr_value()) co_return make_outcome(co_await client_.remove_xattr(file_id, name));
  XattrMode mode = XattrMode::kCreateOrReplace;
  if (operation.must_create()) mode = XattrMode::kCreate;
  if (operation.must_replace()) mode = XattrMode::kReplace;
  co_return make_outcome(co_await client_.set_xattr(file_id, name, operation.xattr_value(), mode));
}

}  // namespace hlfs::history
