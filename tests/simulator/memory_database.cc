#include "simulator/memory_database.h"

#include "storage/read_failure.h"

namespace hlfs {
namespace {

// One write in this number is preceded by a flush that nobody requested, as when a memtable is full.
constexpr uint64_t kWritesPerSpontaneousFlush = 4;

template <class Interface>
class RowMapReader : public Interface {
 public:
  RowMapReader(SimulatedFileSystem& files, SimulatedInode::Pointer inode, RowMap rows)
      : files_(files), inode_(std::move(inode)), rows_(std::move(rows)) {}

  std::optional<std::string> get(std::string_view key) const override {
    inject_damage();
    return rows_.get_row(key);
  }
  bool may_contain(std::string_view key) const override { return rows_.get_row(key).has_value(); }
  void scan(std::string_view begin, std::string_view end, const RowVisitor& visitor) const override {
    inject_damage();
    rows_.scan_rows(begin, end, visitor);
  }
  std::unique_ptr<KeyValueReader> create_snapshot() const override {
    return std::make_unique<RowMapReader<KeyValueReader>>(files_, inode_, rows_);
  }

 protected:
  SimulatedFileSystem& files_;
  SimulatedInode::Pointer inode_;
  RowMap rows_;

 private:
  void inject_damage() const {
    constexpr uint64_t kBound = uint64_t{1} << 32;
    const double probability = files_.get_options().row_damage_probability;
    if (probability == 0 || static_cast<double>(files_.generate_random(kBound)) >= probability * kBound) return;
    inode_->is_corrupt = true;
    throw RowReadError{{ErrorCode::kCorruption, "injected damage of a block"}};
  }
};

class MemoryDatabase final : public RowMapReader<Database> {
 public:
  MemoryDatabase(SimulatedFileSystem& files, const SimulatedInode::Pointer& inode)
      : RowMapReader(files, inode, inode->flushed_rows) {}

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
  std::optional<Error> damage_;
};

}  // namespace

std::unique_ptr<Database> open_memory_database(SimulatedFileSystem& files, SimulatedInode::Pointer inode) {
  return std::make_unique<MemoryDatabase>(files, std::move(inode));
}

}  // namespace hlfs
