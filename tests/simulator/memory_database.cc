#include "simulator/memory_database.h"

namespace hlfs {
namespace {

// One write in this number is preceded by a flush that nobody requested, as when a memtable is full.
constexpr uint64_t kWritesPerSpontaneousFlush = 4;

template <class Interface>
class RowMapReader : public Interface {
 public:
  explicit RowMapReader(RowMap rows) : rows_(std::move(rows)) {}

  std::optional<std::string> get(std::string_view key) const override { return rows_.get_row(key); }
  void scan(std::string_view begin, std::string_view end, const RowVisitor& visitor) const override {
    rows_.scan_rows(begin, end, visitor);
  }
  std::unique_ptr<KeyValueReader> create_snapshot() const override {
    return std::make_unique<RowMapReader<KeyValueReader>>(rows_);
  }

 protected:
  RowMap rows_;
};

class MemoryDatabase final : public RowMapReader<Database> {
 public:
  MemoryDatabase(SimulatedFileSystem& files, SimulatedInode::Pointer inode)
      : RowMapReader(inode->flushed_rows), files_(files), inode_(std::move(inode)) {}

  Status write(std::span<const RowChange> changes) override {
    HLFS_TRY(files_.begin_operation());
    if (files_.generate_random(kWritesPerSpontaneousFlush) == 0) HLFS_TRY(flush());
    for (const RowChange& change : changes) rows_.apply_entry({change.key, change.value});
    return {};
  }

  Status flush() override {
    HLFS_TRY(files_.begin_operation());
    HLFS_TRY(files_.resize_allocation(inode_->flushed_rows.get_memory_bytes(), rows_.get_memory_bytes()));
    inode_->flushed_rows = rows_;
    return {};
  }

  uint64_t estimate_size() const override { return rows_.get_memory_bytes(); }
  std::vector<std::string> list_table_files() override { return {"database"}; }

  Result<uint64_t> verify_table_file(const std::string& name) override {
    HLFS_TRY(files_.begin_operation());
    if (!inode_->is_corrupt) return inode_->flushed_rows.get_memory_bytes();
    damage_ = Error{ErrorCode::kCorruption, name + " is corrupt"};
    return Failure(*damage_);
  }
  // A damaged database fails its next open, so the damage needs no durable record.
  std::optional<Error> get_damage() const override { return damage_; }
  void clear_damage() override { damage_.reset(); }

 private:
  SimulatedFileSystem& files_;
  SimulatedInode::Pointer inode_;
  std::optional<Error> damage_;
};

}  // namespace

std::unique_ptr<Database> open_memory_database(SimulatedFileSystem& files, SimulatedInode::Pointer inode) {
  return std::make_unique<MemoryDatabase>(files, std::move(inode));
}

}  // namespace hlfs
