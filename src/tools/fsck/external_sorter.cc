#include "fsck/external_sorter.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cerrno>
#include <cstring>

namespace hlfs {
namespace {

constexpr size_t kTransferBytes = 64 << 10;

// A stored record is a RecordHeader, the key and the value.
struct RecordHeader {
  uint32_t key_size;
  uint32_t value_size;
};

struct Record {
  std::string_view key;
  std::string_view value;

  size_t get_stored_size() const { return sizeof(RecordHeader) + key.size() + value.size(); }
};

Record decode_record(const char* bytes) {
  RecordHeader header{};
  std::memcpy(&header, bytes, sizeof header);
  const char* key = bytes + sizeof header;
  return {{key, header.key_size}, {key + header.key_size, header.value_size}};
}

Status write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(descriptor, bytes.data(), bytes.size());
    if (count < 0) return make_system_error(errno, "cannot write the temporary sort file");
    bytes.remove_prefix(count);
  }
  return {};
}

class RunReader {
 public:
  RunReader(int descriptor, uint64_t begin, uint64_t end) : descriptor_(descriptor), offset_(begin), end_(end) {}

  bool has_next() const { return position_ < buffer_.size() || offset_ < end_; }
  const Record& get_record() const { return record_; }

  Status read_next() {
    HLFS_TRY(fill_buffer(sizeof(RecordHeader)));
    RecordHeader header{};
    std::memcpy(&header, &buffer_[position_], sizeof header);
    HLFS_TRY(fill_buffer(sizeof header + header.key_size + header.value_size));
    record_ = decode_record(&buffer_[position_]);
    position_ += record_.get_stored_size();
    return {};
  }

 private:
  Status fill_buffer(size_t required_size) {
    if (buffer_.size() - position_ >= required_size) return {};
    buffer_.erase(0, std::exchange(position_, 0));
    const size_t old_size = buffer_.size();
    const size_t length = std::min<uint64_t>(std::max(required_size, kTransferBytes), end_ - offset_);
    buffer_.resize(old_size + length);
    const ssize_t count = pread(descriptor_, &buffer_[old_size], length, static_cast<off_t>(offset_));
    if (count != static_cast<ssize_t>(length)) {
      return make_system_error(count < 0 ? errno : EIO, "cannot read the temporary sort file");
    }
    offset_ += length;
    return {};
  }

  int descriptor_;
  uint64_t offset_;
  uint64_t end_;
  std::string buffer_;
  size_t position_ = 0;
  Record record_;
};

}  // namespace

void ExternalSorter::add_record(std::string_view key, std::string_view value) {
  if (!status_) return;
  unsigned char prefix[8] = {};
  std::copy_n(key.begin(), std::min(key.size(), sizeof prefix), prefix);
  records_.push_back({boost::endian::load_big_u64(prefix), buffer_.size()});
  const RecordHeader header{static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())};
  buffer_.append(reinterpret_cast<const char*>(&header), sizeof header).append(key).append(value);
  if (buffer_.size() + records_.size() * sizeof(RecordIndex) >= options_.memory_bytes) status_ = write_run();
}

void ExternalSorter::sort_buffer() {
  std::sort(records_.begin(), records_.end(), [this](const RecordIndex& left, const RecordIndex& right) {
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    return decode_record(&buffer_[left.offset]).key < decode_record(&buffer_[right.offset]).key;
  });
}

Status ExternalSorter::write_run() {
  const std::string& directory = options_.temporary_directory;
  if (!run_file_.is_open()) run_file_ = FileDescriptor(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!run_file_.is_open()) return make_system_error(errno, "cannot create a sort file in " + directory);
  sort_buffer();
  std::string output;
  for (const RecordIndex& index : records_) {
    output.append(buffer_, index.offset, decode_record(&buffer_[index.offset]).get_stored_size());
    if (output.size() < kTransferBytes && &index != &records_.back()) continue;
    HLFS_TRY(write_all(run_file_.get_value(), output));
    output.clear();
  }
  run_bounds_.push_back(run_bounds_.back() + buffer_.size());
  buffer_.clear();
  records_.clear();
  return {};
}

Status ExternalSorter::merge_runs(const Visitor& visitor) {
  std::vector<RunReader> readers;
  readers.reserve(run_bounds_.size());
  std::vector<RunReader*> heap;
  for (size_t index = 1; index < run_bounds_.size(); ++index) {
    heap.push_back(&readers.emplace_back(run_file_.get_value(), run_bounds_[index - 1], run_bounds_[index]));
    HLFS_TRY(heap.back()->read_next());
  }
  const auto is_later = [](RunReader* left, RunReader* right) {
    return left->get_record().key > right->get_record().key;
  };
  std::make_heap(heap.begin(), heap.end(), is_later);
  while (!heap.empty()) {
    std::pop_heap(heap.begin(), heap.end(), is_later);
    RunReader& reader = *heap.back();
    visitor(reader.get_record().key, reader.get_record().value);
    if (reader.has_next()) {
      HLFS_TRY(reader.read_next());
      std::push_heap(heap.begin(), heap.end(), is_later);
    } else {
      heap.pop_back();
    }
  }
  return {};
}

Status ExternalSorter::drain(const Visitor& visitor) {
  HLFS_TRY(status_);
  const bool has_runs = run_file_.is_open();
  if (has_runs && !records_.empty()) HLFS_TRY(write_run());
  sort_buffer();
  for (const RecordIndex& index : records_) {
    const Record record = decode_record(&buffer_[index.offset]);
    visitor(record.key, record.value);
  }
  std::string().swap(buffer_);
  std::vector<RecordIndex>().swap(records_);
  return has_runs ? merge_runs(visitor) : Status{};
}

}  // namespace hlfs
