// File content that a history can describe in a few numbers.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace hlfs::history {

// Returns `length` non-zero bytes that depend on `seed` and on their position.
std::string generate_content(uint64_t seed, uint64_t length);

// A sparse file that consists of parts of generated content.
class Content {
 public:
  void write(uint64_t offset, uint64_t length, uint64_t seed);
  void punch_hole(uint64_t offset, uint64_t length);
  void resize(uint64_t size);
  // Short at the end of the file.
  std::string read(uint64_t offset, uint64_t length) const;

  uint64_t get_size() const { return size_; }
  std::string describe() const;

  bool operator==(const Content&) const = default;
  friend size_t hash_value(const Content& content);

 private:
  struct Extent {
    uint64_t begin;
    uint64_t end;
    uint64_t write_offset;  // The file offset of the first byte that `seed` generates.
    uint64_t seed;

    auto operator<=>(const Extent&) const = default;
  };

  std::vector<Extent> extents_;  // Sorted and disjoint.
  uint64_t size_ = 0;
};

}  // namespace hlfs::history
