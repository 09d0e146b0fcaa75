#include "history/workload/random_workload.h"

#include <numeric>

#include "history/workload/operations.h"

namespace hlfs::history {
namespace {

constexpr std::array kXattrNames = {"user.a", "user.b"};
constexpr uint64_t kSeedCount = 1'000'000;

// Content is written and read in three windows: at the start of the file and on both sides of a block boundary.
uint64_t get_window_bytes(const WorkloadOptions& options) { return 8 * options.maximum_write_bytes; }
std::array<uint64_t, 3> get_window_offsets(const WorkloadOptions& options) {
  return {0, kTransferBlockBytes - get_window_bytes(options), kTransferBlockBytes};
}

Task<Status> read_entry(RecordingClient& client, EntryName name, WorkloadOptions options) {
  HLFS_CO_TRY_ASSIGN(const Outcome outcome, co_await client.execute(make_lookup(name)));
  const FileId file_id = get_file_id(outcome);
  if (outcome.file().type() == proto::FILE_TYPE_DIRECTORY) co_return co_await read_tree(client, file_id, options);
  if (outcome.file().type() != proto::FILE_TYPE_REGULAR) co_return Status();
  for (const uint64_t offset : get_window_offsets(options)) {
    if (offset >= outcome.file().size()) break;
    HLFS_CO_TRY(co_await client.execute(make_read(file_id, offset, get_window_bytes(options))));
  }
  for (const char* xattr_name : kXattrNames) {
    Result<Outcome> result = co_await client.execute(make_get_xattr(file_id, xattr_name));
    if (!has_error(result, ErrorCode::kNoAttribute)) HLFS_CO_TRY(std::move(result));
  }
  co_return Status();
}

}  // namespace

Task<> RandomWorkload::execute_action(RecordingClient& client, Action action) {
  const Operation operation = generate_operation(action);
  const Result<Outcome> result = co_await client.execute(operation);
  learn_from_result(operation, result);
  const Kind kind = operation.kind();
  if (result && (kind == WRITE || kind == APPEND || kind == PUNCH_HOLE)) co_await read_back(client, operation);
}

// The checker keeps every order of concurrent writes until a read tells them apart.
Task<> RandomWorkload::read_back(RecordingClient& client, const Operation& write) {
  const FileId file_id{write.file_id()};
  uint64_t end = write.offset() + write.length();
  if (write.kind() == APPEND) {
    const Result<Outcome> attributes = co_await client.execute(make_get_attributes(file_id));
    if (!attributes || attributes->file().size() == 0) co_return;
    end = attributes->file().size();
  }
  const uint64_t block_offset = (end - 1) / kTransferBlockBytes * kTransferBlockBytes;
  const uint64_t length = std::min(end - block_offset, get_window_bytes(options_));
  std::ignore = co_await client.execute(make_read(file_id, end - length, length));
}

Task<> RandomWorkload::execute_random_action(RecordingClient& client) {
  const ActionWeights& weights = options_.weights;
  uint64_t remainder = generate_below(std::reduce(weights.begin(), weights.end()));
  size_t index = 0;
  while (remainder >= weights[index]) remainder -= weights[index++];
  return execute_action(client, static_cast<Action>(index));
}

// Prefers the focus, and otherwise the names that were used last.
const RandomWorkload::KnownName* RandomWorkload::select_known_name(proto::FileType type) {
  std::vector<const KnownName*> candidates;
  const bool prefers_focus = generate_below(3) != 0;
  for (const KnownName& known : known_names_) {
    if (known.type != type && (known.type != proto::FILE_TYPE_SYMLINK || generate_below(4) != 0)) continue;
    if (known.type == type && prefers_focus && known.file_id == focus_) return &known;
    candidates.push_back(&known);
  }
  if (candidates.empty()) return nullptr;
  const size_t range = generate_below(2) == 0 ? candidates.size() : std::min<size_t>(candidates.size(), 3);
  return candidates[candidates.size() - 1 - generate_below(range)];
}

FileId RandomWorkload::select_directory() {
  const KnownName* known = select_known_name(proto::FILE_TYPE_DIRECTORY);
  const bool is_directory = known != nullptr && known->type == proto::FILE_TYPE_DIRECTORY;
  return is_directory && generate_below(4) != 0 ? known->file_id : base_directory_id_;
}

EntryName RandomWorkload::generate_name() {
  const FileId directory_id = select_directory();
  const uint64_t index = generate_below(options_.name_count);
  return {directory_id, fmt::format("n{}{}", index, generate_below(8) == 0 ? ".tmp" : "")};
}

EntryName RandomWorkload::select_name(proto::FileType type) {
  const KnownName* known = select_known_name(type);
  return known != nullptr && generate_below(6) != 0 ? known->name : generate_name();
}

uint64_t RandomWorkload::generate_block_offset() {
  return get_window_offsets(options_)[generate_below(4) == 0 ? 1 + generate_below(2) : 0];
}

Operation RandomWorkload::generate_operation(Action action) {
  const bool uses_directory = action == Action::kRemoveDirectory || action == Action::kRenameDirectory ||
                              (action == Action::kLookup && generate_below(3) == 0);
  const EntryName name = select_name(uses_directory ? proto::FILE_TYPE_DIRECTORY : proto::FILE_TYPE_REGULAR);
  const EntryName new_name = generate_name();
  const uint64_t length = generate_below(options_.maximum_write_bytes + 1);
  switch (action) {
    case Action::kLookup:
      return make_lookup(name);
    case Action::kCreate:
      return make_create(new_name, length, generate_below(kSeedCount));
    case Action::kCreateDirectory:
      return make_create_directory(new_name);
    case Action::kCreateSymlink:
      return make_create_symlink(new_name);
    case Action::kLink:
      return make_link(name, new_name);
    case Action::kUnlink:
      return make_unlink(name);
    case Action::kRemoveDirectory:
      return make_remove_directory(name);
    case Action::kRename:
    case Action::kRenameDirectory:
      return make_rename(name, new_name, generate_below(5) == 0 ? RenameMode::kNoReplace : RenameMode::kReplace);
    case Action::kList:
      return make_list(select_directory());
    default:
      break;
  }
  if (action == Action::kSetAttributes && generate_below(3) == 0) {
    if (generate_below(3) == 0) return make_set_modify_time(select_directory(), generate_below(kSeedCount));
    return make_set_mode(select_directory(), generate_below(010000));
  }
  if (action == Action::kGetAttributes && generate_below(2) == 0) return make_get_attributes(select_directory());
  const KnownName* known = select_known_name(proto::FILE_TYPE_REGULAR);
  if (known == nullptr || known->type != proto::FILE_TYPE_REGULAR) return make_lookup(name);
  return generate_file_operation(action, known->file_id);
}

Operation RandomWorkload::generate_file_operation(Action action, FileId file_id) {
  const uint64_t window_offset = generate_block_offset();
  const uint64_t offset = window_offset + generate_below(2 * options_.maximum_write_bytes);
  const uint64_t length = 1 + generate_below(options_.maximum_write_bytes);
  const uint64_t seed = generate_below(kSeedCount);
  switch (action) {
    case Action::kLinkById:
      return make_link(file_id, generate_name());
    case Action::kSetAttributes:
      return seed % 2 == 0 ? make_set_mode(file_id, seed / 2 % 010000) : make_set_modify_time(file_id, seed);
    case Action::kTruncate:
      return make_truncate(file_id, seed % 4 == 0 ? kTransferBlockBytes - length : offset);
    case Action::kRead:
      return make_read(file_id, window_offset, get_window_bytes(options_));
    case Action::kWrite:
      return make_write(file_id, offset, length, seed);
    case Action::kAppend:
      return make_append(file_id, length, seed);
    case Action::kPunchHole:
      return make_punch_hole(file_id, offset, length);
    case Action::kGetXattr:
      return make_get_xattr(file_id, kXattrNames[seed % kXattrNames.size()]);
    case Action::kSetXattr:
      return generate_set_xattr(file_id);
    default:
      return make_get_attributes(file_id);
  }
}

Operation RandomWorkload::generate_set_xattr(FileId file_id) {
  const char* name = kXattrNames[generate_below(kXattrNames.size())];
  const uint64_t variant = generate_below(6);
  if (variant == 0) return make_set_xattr(file_id, name, std::nullopt);
  Operation operation = make_set_xattr(file_id, name, std::to_string(generate_below(kSeedCount)));
  operation.set_must_create(variant == 1);
  operation.set_must_replace(variant == 2);
  return operation;
}

// A name that no longer exists stays known for a while, so that operations also reach removed files and directories.
void RandomWorkload::learn_from_result(const Operation& operation, const Result<Outcome>& result) {
  const auto forget_name = [this](const Name& name) {
    std::erase_if(known_names_, [&](const KnownName& known) { return known.name == get_entry_name(name); });
  };
  const Kind kind = operation.kind();
  const bool has_removed_name = result && (kind == UNLINK || kind == REMOVE_DIRECTORY || kind == RENAME);
  if (has_error(result, ErrorCode::kNotFound) || (has_removed_name && generate_below(3) != 0)) {
    forget_name(operation.name());
  }
  if (!result || !result->has_file() || (!operation.has_name() && !operation.has_target())) return;
  const Name& name = operation.has_target() ? operation.target() : operation.name();
  forget_name(name);
  known_names_.push_back({get_entry_name(name), get_file_id(*result), result->file().type()});
}

Task<Status> read_tree(RecordingClient& client, FileId directory_id, WorkloadOptions options) {
  HLFS_CO_TRY_ASSIGN(const Outcome listing, co_await client.execute(make_list(directory_id)));
  for (const ListedEntry& entry : listing.entries()) {
    HLFS_CO_TRY(co_await read_entry(client, {directory_id, entry.name()}, options));
  }
  co_return Status();
}

}  // namespace hlfs::history
