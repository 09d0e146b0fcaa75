#include "storage/key_value_store.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "common/check.h"
#include "common/event_counter.h"
#include "storage/queue_heads.h"
#include "storage/row_layers.h"
#include "storage/store_generation.h"

namespace hlfs {
namespace {

// is_backlogged() holds from this multiple of KeyValueOptions::buffer_bytes.
constexpr size_t kBacklogFactor = 8;
constexpr Duration kWriteRetryDelay = 200ms;

class StoreSnapshot final : public KeyValueReader {
 public:
  StoreSnapshot(std::shared_ptr<StoreGeneration> generation, const KeyValueReader& database, RowLayers layers)
      : generation_(std::move(generation)), database_(database.create_snapshot()), layers_(std::move(layers)) {}

  std::optional<std::string> get(std::string_view key) const override {
    return generation_->get_read_failure().guard_read([&] { return layers_.get_row(*database_, key); });
  }
  void scan(std::string_view begin, std::string_view end, const RowVisitor& visitor) const override {
    generation_->get_read_failure().guard_read([&] { layers_.scan_rows(*database_, begin, end, visitor); });
  }
  std::unique_ptr<KeyValueReader> create_snapshot() const override {
    return std::make_unique<StoreSnapshot>(generation_, *database_, layers_);
  }

 private:
  std::shared_ptr<StoreGeneration> generation_;
  std::unique_ptr<KeyValueReader> database_;
  RowLayers layers_;
};

class BufferedStore final : public KeyValueStore {
 public:
  BufferedStore(Runtime& runtime, Disk& disk, std::string directory, KeyValueOptions options,
                std::shared_ptr<StoreGeneration> generation, StoreGeneration::Content content)
      : disk_(disk),
        directory_(std::move(directory)),
        options_(options),
        last_generation_number_(generation->get_number()),
        retry_timer_(runtime) {
    adopt_generation(std::move(generation), std::move(content));
    tasks_.spawn(run_operations());
  }

  std::optional<std::string> get(std::string_view key) const override {
    return read_failure_->guard_read([&] { return layers_.get_row(generation_->get_database(), key); });
  }
  void scan(std::string_view begin, std::string_view end, const RowVisitor& visitor) const override {
    if (begin.empty() || begin.size() > QueueHeads::kMaximumPrefixBytes) {
      scan_layers(begin, end, visitor);
      return;
    }
    bool is_empty = true;
    const auto visit_row = [&](std::string_view key, std::string_view value) {
      if (std::exchange(is_empty, false)) queue_heads_.advance_head(begin, key);
      return visitor(key, value);
    };
    scan_layers(queue_heads_.get_head(begin), end, std::ref(visit_row));
    if (is_empty) queue_heads_.advance_head(begin, end);
  }
  std::unique_ptr<KeyValueReader> create_snapshot() const override {
    layers_.active_buffer.index_all_tables();
    layers_.frozen_buffer.index_all_tables();
    return std::make_unique<StoreSnapshot>(generation_, generation_->get_database(), layers_);
  }
  RangeView create_range_snapshot(std::string_view begin, std::string_view end) const override {
    RowLayers layers = layers_.copy_range(begin, end);
    const size_t memory_bytes = layers.active_buffer.get_memory_bytes();
    if (memory_bytes > kSmallRangeSnapshotBytes) request_write_out();
    return {std::make_unique<StoreSnapshot>(generation_, generation_->get_database(), std::move(layers)), memory_bytes};
  }

  void request_write_out() const override {
    if (layers_.active_buffer.empty()) return;
    is_write_out_requested_ = true;
    work_available_.notify_all();
  }

  void apply(std::span<const RowChange> changes, LogIndex applied_index) override {
    HLFS_CHECK(applied_index >= applied_index_, "applied_index={}, previous {}", applied_index, applied_index_);
    for (const RowChange& change : changes) {
      HLFS_CHECK(!change.key.empty() && change.key.front() != kFirstReservedKey.front(),
                 "change.key is empty or starts with 0xff");
      layers_.active_buffer.append_change(change);
      if (change.value) queue_heads_.record_put(change.key);
    }
    applied_index_ = applied_index;
    if (needs_write_out()) work_available_.notify_all();
  }
  LogIndex get_applied_index() const override { return applied_index_; }
  bool is_backlogged() const override {
    return layers_.active_buffer.get_memory_bytes() >= kBacklogFactor * options_.buffer_bytes;
  }

  Task<Result<LogIndex>> flush() override {
    HLFS_CO_TRY(co_await enqueue_operation(flush_buffers()));
    co_return durable_index_;
  }
  LogIndex get_durable_index() const override { return durable_index_; }

  uint64_t estimate_size() const override {
    return generation_->get_database().estimate_size() + layers_.active_buffer.get_memory_bytes();
  }
  Task<std::vector<std::string>> list_table_files() override { return generation_->list_table_files(); }
  Task<Result<uint64_t>> verify_table_file(std::string name) override {
    return generation_->verify_table_file(std::move(name));
  }
  Task<Status> verify_manifest() override { return generation_->verify_manifest(); }
  std::optional<Error> get_damage() const override { return generation_->get_database().get_damage(); }
  bool has_damaged_tables() const override { return generation_->get_database().has_damaged_tables(); }
  void clear_damage() override { generation_->clear_damage(); }
  ReadFailure& get_read_failure() const override { return *read_failure_; }

  Task<Result<std::unique_ptr<KeyValueLoader>>> begin_replacement() override {
    HLFS_CO_TRY_ASSIGN(auto generation, co_await StoreGeneration::create(disk_, directory_, ++last_generation_number_));
    co_return std::make_unique<Loader>(*this, std::move(generation));
  }

 private:
  class Loader final : public KeyValueLoader {
   public:
    Loader(BufferedStore& store, std::shared_ptr<StoreGeneration> generation)
        : store_(store), generation_(std::move(generation)) {}

    Task<Status> add_rows(std::vector<Row> rows) override { return generation_->write_rows(std::move(rows)); }
    Task<Status> commit(LogIndex applied_index) override {
      return store_.enqueue_operation(store_.switch_generation(std::move(generation_), applied_index));
    }

   private:
    BufferedStore& store_;
    std::shared_ptr<StoreGeneration> generation_;
  };

  struct Operation {
    Task<Status> task;
    Future<Status> result;
  };

  // The store runs `task` to its end, after the earlier operations, even if the returned task is destroyed.
  Task<Status> enqueue_operation(Task<Status> task) {
    operations_.push_back({std::move(task)});
    work_available_.notify_all();
    return operations_.back().result.take_value();
  }

  void scan_layers(std::string_view begin, std::string_view end, const RowVisitor& visitor) const {
    read_failure_->guard_read([&] { layers_.scan_rows(generation_->get_database(), begin, end, visitor); });
  }

  bool needs_write_out() const {
    if (retry_timer_.is_running()) return false;
    return frozen_index_ || is_write_out_requested_ ||
           layers_.active_buffer.get_memory_bytes() >= options_.buffer_bytes;
  }

  Task<> run_operations() {
    while (true) {
      if (!operations_.empty()) {
        Operation operation = std::move(operations_.front());
        operations_.pop_front();
        operation.result.set_value(co_await operation.task);
      } else if (needs_write_out()) {
        const Status status = co_await write_out_buffer();
        if (!status) retry_timer_.start(kWriteRetryDelay, [this] { work_available_.notify_all(); });
      } else {
        co_await work_available_.wait();
      }
    }
  }

  // Writes the frozen buffer that a failure has left, or else the active buffer.
  Task<Status> write_out_buffer() {
    const bool is_retry = frozen_index_.has_value();
    if (!is_retry) {
      layers_.frozen_buffer = std::exchange(layers_.active_buffer, {});
      frozen_index_ = applied_index_;
      is_write_out_requested_ = false;
    }
    auto tables = co_await generation_->write_buffer(layers_.frozen_buffer, *frozen_index_, layers_.tables);
    if (!tables) {
      count_event<"store.write_failed">();
      if (!is_retry) spdlog::warn("cannot write to the store {}: {}", directory_, describe_error(tables.error()));
      co_return Failure(tables.error());
    }
    count_event<"store.buffer_written">();
    // Freeing a buffer takes milliseconds, so a job does it.
    disk_.submit_job(DiskQueue::kMetadata, directory_,
                     [buffer = std::exchange(layers_.frozen_buffer, {}),
                      previous_tables = std::exchange(layers_.tables, std::move(*tables))](FileSystem&) {});
    written_index_ = *std::exchange(frozen_index_, std::nullopt);
    co_return Status();
  }

  Task<Status> flush_buffers() {
    if (frozen_index_) HLFS_CO_TRY(co_await write_out_buffer());
    if (written_index_ != applied_index_ || !layers_.active_buffer.empty()) HLFS_CO_TRY(co_await write_out_buffer());
    HLFS_CO_TRY(co_await generation_->flush_database());
    if (!is_generation_current_) HLFS_CO_TRY(co_await generation_->make_current());
    is_generation_current_ = true;
    durable_index_ = written_index_;
    co_return Status();
  }

  Task<Status> switch_generation(std::shared_ptr<StoreGeneration> generation, LogIndex applied_index) {
    HLFS_CO_TRY_ASSIGN(auto content, co_await generation->load_content(options_.resident_table_bytes));
    HLFS_CO_TRY(co_await generation->write_buffer({}, applied_index, content.tables));
    HLFS_CO_TRY(co_await generation->flush_database());
    is_generation_current_ = false;
    HLFS_CO_TRY(co_await generation->make_current());
    count_event<"store.content_replaced">();
    generation_->set_obsolete(true);
    adopt_generation(std::move(generation), {std::move(content.tables), applied_index});
    co_return Status();
  }

  void adopt_generation(std::shared_ptr<StoreGeneration> generation, StoreGeneration::Content content) {
    generation_ = std::move(generation);
    generation_->set_read_failure(read_failure_);
    is_generation_current_ = true;
    layers_ = {.tables = std::move(content.tables)};
    frozen_index_.reset();
    queue_heads_ = {};
    applied_index_ = written_index_ = durable_index_ = content.applied_index;
  }

  Disk& disk_;
  const std::string directory_;
  const KeyValueOptions options_;
  const std::shared_ptr<ReadFailure> read_failure_ = std::make_shared<ReadFailure>();
  uint64_t last_generation_number_;
  std::shared_ptr<StoreGeneration> generation_;
  bool is_generation_current_ = true;  // False after a failed switch, which may have changed the file "current".
  RowLayers layers_;
  LogIndex applied_index_ = 0;
  std::optional<LogIndex> frozen_index_;  // The applied index of the frozen buffer, until it is written.
  LogIndex written_index_ = 0;
  LogIndex durable_index_ = 0;
  mutable QueueHeads queue_heads_;
  std::deque<Operation> operations_;
  mutable bool is_write_out_requested_ = false;
  mutable Notifier work_available_;
  Timer retry_timer_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> KeyValueStore::open(Runtime& runtime, Disk& disk, std::string directory,
                                                                 KeyValueOptions options) {
  HLFS_CO_TRY_ASSIGN(auto generation, co_await StoreGeneration::open_current(disk, directory));
  HLFS_CO_TRY_ASSIGN(auto content, co_await generation->load_content(options.resident_table_bytes));
  co_return std::make_unique<BufferedStore>(runtime, disk, std::move(directory), options, std::move(generation),
                                            std::move(content));
}

}  // namespace hlfs
