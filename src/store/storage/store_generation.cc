#include "storage/store_generation.h"

#include "common/event_counter.h"
#include "storage/fixed_layout.h"

namespace hlfs {
namespace {

constexpr uint64_t kStoreFormatVersion = 1;
constexpr std::string_view kCurrentFileName = "current";
constexpr std::string_view kAppliedIndexKey = kFirstReservedKey;

struct CurrentFile {
  uint64_t version;
  uint64_t generation_number;  // 0 while the first generation is being created.
};

std::string get_current_path(const std::string& directory) { return fmt::format("{}/{}", directory, kCurrentFileName); }

}  // namespace

Status StoreGeneration::State::create_database(FileSystem& files) {
  HLFS_TRY(files.remove_path(get_path()));
  HLFS_TRY(create_directories(files, get_path()));
  HLFS_TRY_ASSIGN(database, files.open_database(get_path(), /*may_create=*/true));
  return {};
}

Status StoreGeneration::State::write_current_file(FileSystem& files) const {
  return write_state_file(files, get_current_path(directory), view_bytes(CurrentFile{kStoreFormatVersion, number}));
}

// The file precedes the first generation, so a generation without it is damage.
Result<uint64_t> StoreGeneration::State::load_current_number(FileSystem& files) const {
  const std::string path = get_current_path(directory);
  const Result<std::string> content = read_state_file(files, path);
  if (has_error(content, ErrorCode::kNotFound)) {
    HLFS_TRY_ASSIGN(const auto names, list_directory_if_exists(files, directory));
    for (const std::string& name : names) {
      if (!name.starts_with(kCurrentFileName)) return make_error(ErrorCode::kCorruption, "{} is missing", path);
    }
    HLFS_TRY(write_current_file(files));
    return 0;
  }
  HLFS_TRY(content);
  const CurrentFile current = parse_fixed<CurrentFile>(*content).value_or(CurrentFile{});
  if (current.version != kStoreFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion, "{}: store format version {}, expected {}", directory,
                      current.version, kStoreFormatVersion);
  }
  return current.generation_number;
}

Status StoreGeneration::State::open_current(FileSystem& files) {
  HLFS_TRY_ASSIGN(number, load_current_number(files));
  if (number == 0) {
    number = 1;
    HLFS_TRY(create_database(files));
    HLFS_TRY(write_current_file(files));
  } else {
    auto opened = files.open_database(get_path(), /*may_create=*/false);
    if (has_error(opened, ErrorCode::kNotFound)) return make_error(ErrorCode::kCorruption, "{} is missing", get_path());
    HLFS_TRY_ASSIGN(database, std::move(opened));
  }
  HLFS_TRY_ASSIGN(const auto names, files.list_directory(directory));
  for (const std::string& name : names) {
    if (name == kCurrentFileName || name == std::to_string(number)) continue;
    count_event<"store.leftover_removed">();
    HLFS_TRY(files.remove_path(fmt::format("{}/{}", directory, name)));
  }
  return {};
}

Task<Result<std::shared_ptr<StoreGeneration>>> StoreGeneration::open_current(Disk& disk, std::string directory) {
  auto generation = std::make_shared<StoreGeneration>(disk, std::move(directory));
  HLFS_CO_TRY(co_await generation->run_job([](State& state, FileSystem& files) { return state.open_current(files); }));
  co_return generation;
}

Task<Result<std::shared_ptr<StoreGeneration>>> StoreGeneration::create(Disk& disk, std::string directory,
                                                                       uint64_t number) {
  auto generation = std::make_shared<StoreGeneration>(disk, std::move(directory));
  generation->state_->number = number;
  generation->is_obsolete_ = true;
  HLFS_CO_TRY(
      co_await generation->run_job([](State& state, FileSystem& files) { return state.create_database(files); }));
  co_return generation;
}

StoreGeneration::StoreGeneration(Disk& disk, std::string directory)
    : disk_(disk), state_(std::make_shared<State>(State{std::move(directory)})) {}

StoreGeneration::~StoreGeneration() {
  disk_.submit_job(DiskQueue::kMetadata, state_->directory,
                   [state = state_, is_obsolete = is_obsolete_](FileSystem& files) {
                     state->database.reset();
                     // After a failure, the next open_current() removes the directory.
                     if (is_obsolete && files.remove_path(state->get_path())) count_event<"store.generation_removed">();
                   });
}

Task<Result<StoreGeneration::Content>> StoreGeneration::load_content(size_t resident_table_bytes) {
  return run_job([resident_table_bytes](State& state, FileSystem&) -> Result<Content> {
    try {
      return Content{std::make_shared<TableCache>(*state.database, resident_table_bytes),
                     parse_fixed<LogIndex>(state.database->get(kAppliedIndexKey).value_or("")).value_or(0)};
    } catch (const RowReadError& failure) {
      return Failure(failure.error);
    }
  });
}

Task<Status> StoreGeneration::write_rows(std::vector<Row> rows) {
  return run_job([rows = std::move(rows)](State& state, FileSystem&) -> Status {
    std::vector<RowChange> changes;
    changes.reserve(rows.size());
    for (const auto& [key, value] : rows) {
      if (key.empty() || key >= kFirstReservedKey) {
        return make_error(ErrorCode::kInvalidArgument, "a row key is empty or starts with 0xff");
      }
      changes.push_back({key, value});
    }
    return state.database->write(changes);
  });
}

Task<Result<std::shared_ptr<const TableCache>>> StoreGeneration::write_buffer(
    WriteBuffer buffer, LogIndex applied_index, std::shared_ptr<const TableCache> tables) {
  return run_job([buffer = std::move(buffer), applied_index, tables = std::move(tables)](
                     State& state, FileSystem&) -> Result<std::shared_ptr<const TableCache>> {
    std::vector<RowChange> changes = tables->collect_changes(*state.database, buffer);
    changes.push_back({kAppliedIndexKey, view_bytes(applied_index)});
    HLFS_TRY(state.database->write(changes));
    auto next_tables = std::make_shared<TableCache>(*tables);
    next_tables->record_changes(*state.database, changes);
    return next_tables;
  });
}

Task<Status> StoreGeneration::flush_database() {
  return run_job([](State& state, FileSystem&) { return state.database->flush(); });
}

Task<std::vector<std::string>> StoreGeneration::list_table_files() {
  return run_job([](State& state, FileSystem&) { return state.database->list_table_files(); });
}

Task<Result<uint64_t>> StoreGeneration::verify_table_file(std::string name) {
  return run_job(
      [name = std::move(name)](State& state, FileSystem&) { return state.database->verify_table_file(name); });
}

Task<Status> StoreGeneration::verify_manifest() {
  return run_job([](State& state, FileSystem& files) -> Status {
    const Result<std::string> content = read_state_file(files, get_current_path(state.directory));
    if (has_error(content, ErrorCode::kCorruption) || has_error(content, ErrorCode::kNotFound)) {
      HLFS_TRY(state.write_current_file(files));
    }
    return state.database->verify_manifest();
  });
}

void StoreGeneration::clear_damage() {
  disk_.submit_job(DiskQueue::kMetadata, state_->directory,
                   [state = state_](FileSystem&) { state->database->clear_damage(); });
}

Task<Status> StoreGeneration::make_current() {
  is_obsolete_ = false;
  return run_job([](State& state, FileSystem& files) { return state.write_current_file(files); });
}

}  // namespace hlfs
