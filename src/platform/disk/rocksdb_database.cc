#include "disk/rocksdb_database.h"

#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <rocksdb/write_buffer_manager.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <mutex>

#include "common/event_counter.h"
#include "disk/compaction_rate_limiter.h"
#include "disk/device_errors.h"
#include "disk/disk_space.h"
#include "disk/rocksdb_environment.h"
#include "disk/rocksdb_manifest.h"
#include "event_loop/file_descriptor.h"
#include "runtime/synchronization.h"
#include "storage/read_failure.h"

namespace hlfs {
namespace {

constexpr size_t kBlockCacheBytes = 512 << 20;
constexpr size_t kMemtableBytes = 32 << 20;
constexpr size_t kTotalMemtableBytes = 256 << 20;
constexpr int kLevel0CompactionTrigger = 8;
constexpr size_t kPrefixBytes = 9;          // A table id and a file id.
constexpr size_t kBatchOverheadBytes = 16;  // For each change.
constexpr size_t kFlushMarginBytes = 1 << 20;
constexpr uint64_t kFlushInodeCount = 8;  // Other databases, compactions and the log create files at the same time.
constexpr int64_t kDeletionBytesPerSecond = 64 << 20;
constexpr uint64_t kDeletionChunkBytes = 2 << 20;
// On a disk with less free space than this many reserves, a file with this share of tombstones is compacted.
constexpr uint64_t kLowSpaceReserveCount = 4;
constexpr double kLowSpaceDeletionRatio = 0.1;
constexpr uint64_t kMinimumCompactionBytes = 16 << 20;
constexpr uint64_t kMaximumMergeBytes = 16 << 20;
constexpr uint64_t kStoreBytesPerMergedByte = 8;
// An open writes a new manifest and other small files. On a full disk, it gets the space of this file.
constexpr const char* kReserveFileName = "RESERVE";
constexpr size_t kReserveBaseBytes = 64 << 10;
constexpr size_t kReserveBytesPerTableFile = 1 << 10;
constexpr const char* kCorruptionMarker = "CORRUPT";
constexpr const char* kDamageMarker = "DAMAGED";

std::atomic<uint64_t> running_flush_bytes = 0;

// The marker needs no sync: if it is lost, the damage is detected again.
void mark_as_corrupt(const std::filesystem::path& directory, const rocksdb::Status& status) {
  std::ofstream(directory / kCorruptionMarker) << status.ToString() << '\n';
}

[[noreturn]] void exit_process(const std::filesystem::path& directory, const rocksdb::Status& status, bool is_corrupt) {
  if (is_corrupt) mark_as_corrupt(directory, status);
  spdlog::critical("database {}: {}; {}", directory.string(), status.ToString(),
                   is_corrupt ? "the next start rebuilds this replica from its peers" : "check the disk and restart");
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

bool has_unreadable_file(const std::filesystem::path& directory) {
  std::vector<char> buffer(1 << 20);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const FileDescriptor file(open(entry->path().c_str(), O_RDONLY | O_CLOEXEC));
    while (const ssize_t count = read(file.get_value(), buffer.data(), buffer.size())) {
      if (count < 0 && is_unreadable_data_error(errno)) return true;
      if (count < 0) break;
    }
  }
  return false;
}

// RocksDB's status does not distinguish an unreadable sector from a failed write or a transient error.
bool is_damage(const std::filesystem::path& directory, const rocksdb::Status& status) {
  return status.IsCorruption() || status.IsPathNotFound() ||
         (status.IsIOError() && !status.IsNoSpace() && has_unreadable_file(directory));
}

Failure make_database_error(const std::filesystem::path& directory, const rocksdb::Status& status) {
  ErrorCode code = ErrorCode::kIoError;
  if (status.IsNoSpace()) code = ErrorCode::kNoSpace;
  if (is_damage(directory, status)) code = ErrorCode::kCorruption;
  return make_error(code, "database {}: {}", directory.string(), status.ToString());
}

// The known damage of a database that is still in use. Thread-safe.
class DamageRecord {
 public:
  explicit DamageRecord(const std::filesystem::path& directory) : marker_path_(directory / kDamageMarker) {
    std::error_code ignored;
    if (!std::filesystem::exists(marker_path_, ignored)) return;
    damage_ = make_error(ErrorCode::kCorruption, "database {} is marked as damaged", directory.string()).value();
    has_damaged_tables_ = true;
  }

  std::optional<Error> get_damage() const {
    const std::lock_guard lock(mutex_);
    return damage_;
  }

  bool has_damaged_tables() const {
    const std::lock_guard lock(mutex_);
    return has_damaged_tables_;
  }

  // The marker is empty, so that it fits on a full disk. If it is lost, the next scrub finds the damage again.
  void set_damage(std::optional<Error> damage, bool is_in_table_file = true) {
    if (damage) {
      const FileDescriptor marker(open(marker_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
      fsync(marker.get_value());
    } else {
      unlink(marker_path_.c_str());
    }
    const std::lock_guard lock(mutex_);
    has_damaged_tables_ = damage && (is_in_table_file || has_damaged_tables_);
    damage_ = std::move(damage);
  }

  // Writes no marker, because a failed read has its own.
  void set_read_error(Error error) {
    const std::lock_guard lock(mutex_);
    has_damaged_tables_ = true;
    damage_ = std::move(error);
  }

 private:
  const std::filesystem::path marker_path_;
  mutable std::mutex mutex_;
  std::optional<Error> damage_;
  bool has_damaged_tables_ = false;
};

class ErrorListener final : public rocksdb::EventListener {
 public:
  ErrorListener(std::filesystem::path directory, std::shared_ptr<DamageRecord> damage_record)
      : directory_(std::move(directory)), damage_record_(std::move(damage_record)) {}

  // DB::Resume() after a failed flush loses rows in RocksDB 7.8 (journal/key-value-store.md), so the process restarts
  // instead. A compaction that finds damage or no space has changed nothing, and RocksDB repeats it.
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    Error error = make_database_error(directory_, *status).value();
    if (reason != rocksdb::BackgroundErrorReason::kCompaction || error.code == ErrorCode::kIoError) {
      exit_process(directory_, *status, error.code == ErrorCode::kCorruption);
    }
    if (error.code == ErrorCode::kCorruption) {
      damage_record_->set_damage(std::move(error));
    } else {
      count_event<"store.compaction_without_space">();
    }
    *status = rocksdb::Status::OK();
  }

 private:
  std::filesystem::path directory_;
  std::shared_ptr<DamageRecord> damage_record_;
};

// Replaces the LOG file, whose writer fails an assertion on a full disk in RocksDB 7.8.
class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char*, va_list) override {}
  void Logv(const char* format, va_list arguments) override {
    char message[512];
    std::vsnprintf(message, sizeof(message), format, arguments);
    spdlog::warn("RocksDB: {}", message);
  }
};

rocksdb::Options make_shared_options() {
  rocksdb::BlockBasedTableOptions table;
  // Part of the disk format. A later RocksDB has other defaults, whose files an earlier build could not read.
  table.format_version = 5;
  table.checksum = rocksdb::kXXH3;
  table.block_cache = rocksdb::NewLRUCache(kBlockCacheBytes, 4);
  // Filters and indexes stay in memory, outside the cache, so that a miss never reads the disk.
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.optimize_filters_for_memory = true;

  rocksdb::Options options;
  options.env = get_rocksdb_environment();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.write_buffer_manager = std::make_shared<rocksdb::WriteBufferManager>(kTotalMemtableBytes);
  options.write_buffer_size = kMemtableBytes;
  options.max_write_buffer_number = 3;
  // The rows of one file, or the entries of one directory, are in few table files; a scan skips the others.
  options.prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(kPrefixBytes));
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.allow_concurrent_memtable_write = false;
  // A batch is sorted, so the search for a key starts at the previous key of its table.
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewCappedPrefixTransform(1));
  options.level_compaction_dynamic_level_bytes = true;
  options.compression = rocksdb::kLZ4Compression;
  // Every file of level 0 spans all tables, so its compaction rewrites the whole next level.
  options.level0_file_num_compaction_trigger = kLevel0CompactionTrigger;
  // Spreads the writeback of a new file, which would otherwise delay log syncs.
  options.bytes_per_sync = 256 << 10;
  // Otherwise the protocol thread deletes the files that its iterator was the last to use.
  options.avoid_unnecessary_blocking_io = true;
  options.allow_fallocate = false;
  options.avoid_flush_during_shutdown = true;
  options.max_file_opening_threads = 1;
  options.max_manifest_file_size = 16 << 20;
  options.info_log = std::make_shared<ForwardingLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  // On a file system that is mounted with `discard`, freeing a large file at once stalls the log's syncs.
  options.sst_file_manager.reset(rocksdb::NewSstFileManager(
      options.env, options.info_log, /*trash_dir=*/"", kDeletionBytesPerSecond, /*delete_existing_trash=*/true,
      /*status=*/nullptr, /*max_trash_db_ratio=*/2, kDeletionChunkBytes));
  options.env->SetBackgroundThreads(2, rocksdb::Env::LOW);
  return options;
}

bool is_space_low(const DiskSpace& space) {
  return space.free_bytes < kLowSpaceReserveCount * space.get_reserved_bytes();
}

// Two compactions must fit in the reserve, or a full disk could never return the space of deleted rows.
void limit_compaction_size(const DiskSpace& space, rocksdb::Options& options) {
  options.max_compaction_bytes = std::max(space.get_reserved_bytes() / 4, kMinimumCompactionBytes);
  options.max_bytes_for_level_base = options.max_compaction_bytes / 2;
  options.target_file_size_base = options.max_compaction_bytes / 8;
}

// Spreads one database's flushes and compactions over time, because a log sync waits for every write that the device
// has queued. The limit follows the rate of new rows, and is lifted when the database falls behind.
class CompactionPacer {
 public:
  const std::shared_ptr<rocksdb::RateLimiter>& get_limiter() const { return limiter_; }

  void record_write(rocksdb::DB& database, size_t byte_count) {
    const auto now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> age = now - std::exchange(last_write_time_, now);
    recent_bytes_ = recent_bytes_ * std::exp(-age.count() / kAveragingSeconds) + static_cast<double>(byte_count);
    uint64_t unflushed_count = 0;
    database.GetIntProperty(rocksdb::DB::Properties::kNumImmutableMemTable, &unflushed_count);
    std::string level0_count = "0";
    database.GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &level0_count);
    const bool is_behind = unflushed_count > 1 || std::stoi(level0_count) >= kLevel0Limit;
    const auto paced_rate = static_cast<int64_t>(kRateFactor * recent_bytes_ / kAveragingSeconds);
    limiter_->SetBytesPerSecond(is_behind ? kUnlimitedRate : std::max(paced_rate, kMinimumRate));
  }

 private:
  static constexpr int64_t kMinimumRate = 16 << 20;
  static constexpr int64_t kUnlimitedRate = int64_t{4} << 30;
  static constexpr double kAveragingSeconds = 4;
  static constexpr double kRateFactor = 8;
  static constexpr int kLevel0Limit = kLevel0CompactionTrigger + 4;

  std::shared_ptr<rocksdb::RateLimiter> limiter_ = std::make_shared<CompactionRateLimiter>(kMinimumRate);
  std::chrono::steady_clock::time_point last_write_time_;
  double recent_bytes_ = 0;
};

// True only if all keys with begin <= key < end share their first kPrefixBytes.
bool has_one_prefix(std::string_view begin, std::string_view end) {
  if (begin.size() < kPrefixBytes) return false;
  std::string prefix(begin.substr(0, kPrefixBytes));
  if (end.starts_with(prefix)) return true;
  if (prefix.back() == '\xff') return false;
  ++prefix.back();
  return end == prefix;
}

struct Instance {
  std::filesystem::path directory;
  std::unique_ptr<rocksdb::DB> database;
  std::shared_ptr<DamageRecord> damage_record;
};

// Reads `snapshot`, or the latest rows if it is null.
template <class Interface>
class RocksDbReader : public Interface {
 public:
  RocksDbReader(std::shared_ptr<Instance> instance, std::shared_ptr<const rocksdb::Snapshot> snapshot)
      : instance_(std::move(instance)), snapshot_(std::move(snapshot)) {
    options_.snapshot = snapshot_.get();
    // No range is ever deleted. Without this option, an iterator of RocksDB 7.8 ignores a read error at the start of a
    // table file, and the scan ends early with an OK status (journal/bugs/rocksdb-defaults-are-not-pinned.md).
    options_.ignore_range_deletions = true;
  }

  std::optional<std::string> get(std::string_view key) const override {
    std::string value;
    const rocksdb::Status status = instance_->database->Get(options_, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    check_read(status);
    return value;
  }

  bool may_contain(std::string_view key) const override {
    rocksdb::ReadOptions options = options_;
    options.read_tier = rocksdb::kBlockCacheTier;
    std::string value;
    return !instance_->database->Get(options, key, &value).IsNotFound();
  }

  void scan(std::string_view begin, std::string_view end, const RowVisitor& visitor) const override {
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options = options_;
    options.iterate_upper_bound = &upper_bound;
    options.total_order_seek = !has_one_prefix(begin, end);
    // The scan of a whole table passes the blocks of its deleted rows too, which nothing reads again.
    options.fill_cache = begin.size() > 1;
    const std::unique_ptr<rocksdb::Iterator> iterator(instance_->database->NewIterator(options));
    iterator->Seek(begin);
    while (iterator->Valid() && visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) {
      iterator->Next();
    }
    check_read(iterator->status());
  }

  std::unique_ptr<KeyValueReader> create_snapshot() const override {
    std::shared_ptr<const rocksdb::Snapshot> snapshot = snapshot_;
    if (snapshot == nullptr) {
      rocksdb::DB* database = instance_->database.get();
      snapshot.reset(database->GetSnapshot(),
                     [database](const rocksdb::Snapshot* released) { database->ReleaseSnapshot(released); });
    }
    return std::make_unique<RocksDbReader<KeyValueReader>>(instance_, std::move(snapshot));
  }

 protected:
  std::shared_ptr<Instance> instance_;

 private:
  // Every table file is open already, so an I/O error here is an unreadable block.
  void check_read(const rocksdb::Status& status) const {
    if (status.ok()) return;
    mark_as_corrupt(instance_->directory, status);
    const Error error{ErrorCode::kCorruption,
                      fmt::format("database {}: {}", instance_->directory.string(), status.ToString())};
    instance_->damage_record->set_read_error(error);
    throw RowReadError{error};
  }

  std::shared_ptr<const rocksdb::Snapshot> snapshot_;
  rocksdb::ReadOptions options_;
};

class RocksDbDatabase final : public RocksDbReader<Database> {
 public:
  RocksDbDatabase(std::shared_ptr<Instance> instance, CompactionPacer pacer,
                  std::shared_ptr<rocksdb::CompactOnDeletionCollectorFactory> deletion_trigger)
      : RocksDbReader(std::move(instance), nullptr),
        pacer_(std::move(pacer)),
        deletion_trigger_(std::move(deletion_trigger)),
        are_compactions_disabled_(instance_->database->GetOptions().disable_auto_compactions) {
    allocate_reserve_file();
    update_size_estimate(0);
  }

  Status write(std::span<const RowChange> changes) override {
    size_t batch_bytes = 0;
    for (const RowChange& change : changes) {
      batch_bytes += change.key.size() + change.value.value_or("").size() + kBatchOverheadBytes;
    }
    rocksdb::WriteBatch batch(batch_bytes);
    for (const RowChange& change : changes) {
      HLFS_TRY(convert_status(change.value ? batch.Put(change.key, *change.value) : batch.Delete(change.key)));
    }
    HLFS_TRY(check_space_for_flush(batch.GetDataSize()));
    update_compaction_option();
    pacer_.record_write(*instance_->database, batch.GetDataSize());
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return convert_status(instance_->database->Write(options, &batch));
  }

  Status flush() override {
    // Concurrent flushes would count on the same free space.
    static std::mutex low_space_mutex;
    std::unique_lock lock(low_space_mutex, std::defer_lock);
    if (read_disk_space(instance_->directory).free_bytes < kTotalMemtableBytes) lock.lock();
    // This precedes the check, so a concurrent allocation either fails that check or its own.
    const uint64_t flush_bytes = count_memtable_bytes();
    running_flush_bytes += flush_bytes;
    const ScopeGuard on_finish([flush_bytes] { running_flush_bytes -= flush_bytes; });
    HLFS_TRY(check_space_for_flush(0));
    allocate_reserve_file();
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    HLFS_TRY(convert_status(instance_->database->Flush(options)));
    const std::vector<rocksdb::SstFileMetaData> files = list_level0_files();
    const bool is_compaction_near = files.size() >= kLevel0CompactionTrigger - 1;
    if (files.size() <= 1) postponed_bytes_ = 0;
    if (is_compaction_near || postponed_bytes_ > 0) postponed_bytes_ += files.front().size;
    const DiskSpace space = read_disk_space(instance_->directory);
    if (!space.has_space_for(kMaximumMergeBytes)) return {};
    const uint64_t small_share_bytes = estimate_size() / kStoreBytesPerMergedByte;
    if (get_damage()) {
      // Without compactions, every flush would add a file and a descriptor.
      merge_newest_table_files(files, kLevel0CompactionTrigger, kMaximumMergeBytes);
    } else if (is_compaction_near && postponed_bytes_ < small_share_bytes && !is_space_low(space)) {
      // Otherwise a few small flushes would start a compaction, which rewrites the whole next level.
      merge_newest_table_files(files, /*minimum_count=*/2, std::min(kMaximumMergeBytes, small_share_bytes));
    }
    return {};
  }

  uint64_t estimate_size() const override { return estimated_bytes_; }

  std::vector<std::string> list_table_files() override {
    std::vector<rocksdb::LiveFileMetaData> files;
    instance_->database->GetLiveFilesMetaData(&files);
    std::vector<std::string> names(files.size());
    std::ranges::transform(files, names.begin(), &rocksdb::LiveFileMetaData::relative_filename);
    return names;
  }

  Result<uint64_t> verify_table_file(const std::string& name) override {
    const std::filesystem::path path = instance_->directory / name;
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    // The page cache would hide damage on the device. The verification reports a file that cannot be opened.
    posix_fadvise(file.get_value(), 0, 0, POSIX_FADV_DONTNEED);
    rocksdb::Options options;
    options.env = get_rocksdb_environment();
    const rocksdb::Status status = rocksdb::VerifySstFileChecksum(options, rocksdb::EnvOptions(), path);
    // A compaction may have deleted or truncated the file.
    if (std::ranges::count(list_table_files(), name) == 0) return 0;
    const Status result = convert_status(status);
    if (has_error(result, ErrorCode::kCorruption)) instance_->damage_record->set_damage(result.error());
    update_compaction_option();
    HLFS_TRY(result);
    return std::max<off_t>(0, lseek(file.get_value(), 0, SEEK_END));
  }

  Status verify_manifest() override {
    HLFS_TRY_ASSIGN(const LiveManifest manifest, find_live_manifest());
    Status result = verify_rocksdb_manifest(instance_->directory, manifest.name, manifest.byte_count);
    if (!has_error(result, ErrorCode::kCorruption)) return result;
    // A compaction may have replaced the manifest.
    HLFS_TRY_ASSIGN(const LiveManifest later_manifest, find_live_manifest());
    if (later_manifest.name != manifest.name) return {};
    instance_->damage_record->set_damage(result.error(), /*is_in_table_file=*/false);
    update_compaction_option();
    return result;
  }

  std::optional<Error> get_damage() const override { return instance_->damage_record->get_damage(); }
  bool has_damaged_tables() const override { return instance_->damage_record->has_damaged_tables(); }
  void clear_damage() override {
    instance_->damage_record->set_damage(std::nullopt);
    update_compaction_option();
  }

 private:
  struct LiveManifest {
    std::string name;
    uint64_t byte_count = 0;  // Of its complete records.
  };

  Result<LiveManifest> find_live_manifest() const {
    LiveManifest manifest;
    std::vector<std::string> paths;
    HLFS_TRY(convert_status(instance_->database->GetLiveFiles(paths, &manifest.byte_count, /*flush_memtable=*/false)));
    for (const std::string& path : paths) {
      if (path.starts_with("/MANIFEST-")) manifest.name = path.substr(1);
    }
    return manifest;
  }

  // Writes would otherwise stall behind a compaction that always fails. The next call repeats a failed change.
  void update_compaction_option() {
    const bool is_damaged = get_damage().has_value();
    if (is_damaged == are_compactions_disabled_) return;
    are_compactions_disabled_.reset();
    if (instance_->database->SetOptions({{"disable_auto_compactions", fmt::to_string(is_damaged)}}).ok()) {
      are_compactions_disabled_ = is_damaged;
    }
  }

  // The newest file comes first.
  std::vector<rocksdb::SstFileMetaData> list_level0_files() const {
    rocksdb::ColumnFamilyMetaData metadata;
    instance_->database->GetColumnFamilyMetaData(&metadata);
    return metadata.levels.front().files;
  }

  // `files` are those of level 0. `maximum_bytes` bounds the flush's delay.
  void merge_newest_table_files(const std::vector<rocksdb::SstFileMetaData>& files, size_t minimum_count,
                                uint64_t maximum_bytes) {
    std::vector<std::string> names;
    for (uint64_t byte_count = 0; const rocksdb::SstFileMetaData& file : files) {
      byte_count += file.size;
      if (byte_count > maximum_bytes || file.being_compacted || file.largest_seqno <= damaged_sequence_) break;
      names.push_back(file.relative_filename);
    }
    if (names.size() < minimum_count) return;
    rocksdb::CompactionOptions options;
    options.compression = rocksdb::kDisableCompressionOption;
    const Status status = convert_status(instance_->database->CompactFiles(options, names, /*output_level=*/0));
    if (has_error(status, ErrorCode::kCorruption)) damaged_sequence_ = files.front().largest_seqno;
  }

  uint64_t count_memtable_bytes() const {
    uint64_t byte_count = 0;
    instance_->database->GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &byte_count);
    return byte_count;
  }

  // The next flush repeats an allocation that fails.
  void allocate_reserve_file() {
    const FileDescriptor file(
        open((instance_->directory / kReserveFileName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    fallocate(file.get_value(), 0, 0, kReserveBaseBytes + kReserveBytesPerTableFile * list_table_files().size());
  }

  void update_size_estimate(uint64_t unflushed_bytes) {
    uint64_t table_bytes = 0;
    instance_->database->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes);
    estimated_bytes_ = table_bytes + unflushed_bytes;
  }

  // Refuses a call whose flush could run out of space, because a failed flush ends the process.
  Status check_space_for_flush(size_t added_bytes) {
    const uint64_t memtable_bytes = count_memtable_bytes();
    update_size_estimate(memtable_bytes + added_bytes);
    const uint64_t required_bytes = memtable_bytes + added_bytes + kFlushMarginBytes;
    const DiskSpace space = read_disk_space(instance_->directory);
    // Small files are rows, whose space only a compaction returns.
    deletion_trigger_->SetDeletionRatio(is_space_low(space) ? kLowSpaceDeletionRatio : 0);
    file_manager_->SetDeleteRateBytesPerSecond(is_space_low(space) ? 0 : kDeletionBytesPerSecond);  // 0 is no limit.
    if (!space.has_free_inodes(kFlushInodeCount)) {
      return make_error(ErrorCode::kNoSpace, "database {}: free_inode_count={}, a flush needs {}",
                        instance_->directory.string(), space.free_inode_count, kFlushInodeCount);
    }
    if (space.free_bytes >= required_bytes) return {};
    return make_error(ErrorCode::kNoSpace, "database {}: free_bytes={}, a flush needs {}",
                      instance_->directory.string(), space.free_bytes, required_bytes);
  }

  Status convert_status(const rocksdb::Status& status) const {
    return status.ok() ? Status() : make_database_error(instance_->directory, status);
  }

  CompactionPacer pacer_;
  uint64_t postponed_bytes_ = 0;  // Flushed since level 0 came near a compaction that has not happened yet.
  std::atomic<uint64_t> estimated_bytes_ = 0;
  std::shared_ptr<rocksdb::CompactOnDeletionCollectorFactory> deletion_trigger_;
  std::shared_ptr<rocksdb::SstFileManager> file_manager_ = instance_->database->GetDBOptions().sst_file_manager;
  std::optional<bool> are_compactions_disabled_;  // Unknown after a failed change.
  rocksdb::SequenceNumber damaged_sequence_ = 0;  // A merge of the files up to this one has found damage.
};

}  // namespace

Status check_space_for_running_flushes(const std::filesystem::path& path) {
  const uint64_t flush_bytes = running_flush_bytes;
  if (flush_bytes == 0) return {};
  const DiskSpace space = read_disk_space(path);
  if (space.free_bytes >= std::min(flush_bytes, space.get_reserved_bytes())) return {};
  return make_error(ErrorCode::kNoSpace, "no space for {}: free_bytes={}, running flushes need {}", path.string(),
                    space.free_bytes, flush_bytes);
}

Status verify_marked_rocksdb_database(const std::filesystem::path& directory) {
  std::error_code error;
  if (!std::filesystem::exists(directory / kCorruptionMarker, error)) return {};
  // The page cache would hide damage on the device, or repeat a bad read.
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const FileDescriptor file(open(entry->path().c_str(), O_RDONLY | O_CLOEXEC));
    posix_fadvise(file.get_value(), 0, 0, POSIX_FADV_DONTNEED);
  }
  rocksdb::Options options;
  options.env = get_rocksdb_environment();
  options.info_log = std::make_shared<ForwardingLogger>();
  options.max_file_opening_threads = 1;
  rocksdb::DB* opened = nullptr;
  rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, directory, &opened);
  const std::unique_ptr<rocksdb::DB> database(opened);
  if (status.ok()) status = database->VerifyChecksum();
  if (!status.ok()) return make_error(ErrorCode::kCorruption, "database {}: {}", directory.string(), status.ToString());
  if (std::filesystem::remove(directory / kCorruptionMarker, error)) {
    spdlog::warn("database {}: every block is intact, so the read error was temporary", directory.string());
  }
  return {};
}

Result<std::unique_ptr<Database>> open_rocksdb_database(const std::filesystem::path& directory, bool may_create) {
  std::error_code ignored;
  if (std::filesystem::exists(directory / kCorruptionMarker, ignored)) {
    return make_error(ErrorCode::kCorruption, "database {} is marked as corrupt", directory.string());
  }
  if (!may_create &&
      std::filesystem::status(directory / "CURRENT", ignored).type() == std::filesystem::file_type::not_found) {
    return make_error(ErrorCode::kCorruption, "database {}: CURRENT is missing", directory.string());
  }
  static const rocksdb::Options kSharedOptions = make_shared_options();
  rocksdb::Options options = kSharedOptions;
  options.create_if_missing = may_create;
  const DiskSpace space = read_disk_space(directory);
  limit_compaction_size(space, options);
  const auto damage_record = std::make_shared<DamageRecord>(directory);
  options.disable_auto_compactions = damage_record->get_damage().has_value();
  options.listeners.push_back(std::make_shared<ErrorListener>(directory, damage_record));
  CompactionPacer pacer;
  options.rate_limiter = pacer.get_limiter();
  // Only a bulk deletion triggers a compaction. Ordinary load leaves several thousand adjacent tombstones in each file.
  auto deletion_trigger =
      rocksdb::NewCompactOnDeletionCollectorFactory(/*sliding_window_size=*/32768, /*deletion_trigger=*/30000);
  options.table_properties_collector_factories.push_back(deletion_trigger);
  if (space.get_available_bytes() == 0) std::filesystem::remove(directory / kReserveFileName, ignored);
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, directory, &database);
  if (!status.ok()) return make_database_error(directory, status);
  return std::make_unique<RocksDbDatabase>(
      std::make_shared<Instance>(Instance{directory, std::unique_ptr<rocksdb::DB>(database), damage_record}),
      std::move(pacer), std::move(deletion_trigger));
}

}  // namespace hlfs
