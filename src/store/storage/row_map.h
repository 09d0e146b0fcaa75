// An ordered map of rows and tombstones whose copies take constant time.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/key_value_reader.h"

namespace hlfs {

// A copy-on-write B+ tree. A copy is independent of its original, and another thread may read it.
class RowMap {
 private:
  struct Node;
  struct SearchKey;
  // The first bytes of a key, padded with zeros, as big-endian integers. They decide most comparisons, without the
  // cache miss of reading the key.
  using KeyPrefix = std::array<uint64_t, 2>;

 public:
  class Entry {
   public:
    Entry(std::string_view key, std::optional<std::string_view> value);
    // Copies `key` and `value` to `bytes`, which has room for both.
    Entry(std::string_view key, std::optional<std::string_view> value, std::shared_ptr<char[]> bytes);

    std::string_view get_key() const { return {bytes_.get(), key_size_}; }
    // Returns nullopt for a tombstone.
    std::optional<std::string_view> get_value() const {
      if (is_tombstone_) return std::nullopt;
      return std::string_view(bytes_.get() + key_size_, value_size_);
    }
    size_t get_memory_bytes() const { return key_size_ + value_size_ + kOverheadBytes; }

   private:
    friend SearchKey;

    static constexpr size_t kOverheadBytes = 100;

    KeyPrefix key_prefix_;
    std::shared_ptr<char[]> bytes_;
    uint32_t key_size_;
    uint32_t value_size_ : 31;
    uint32_t is_tombstone_ : 1;
  };

  // Invalidated by a change of its map.
  class Cursor {
   public:
    // Starts at the first entry whose key is not below `begin`.
    Cursor(const RowMap& map, std::string_view begin);

    // Returns nullptr after the last entry.
    const Entry* get_entry() const { return entry_; }
    void advance();

   private:
    struct Level {
      const Node* node;
      size_t index;
    };

    void find_entry();

    boost::container::small_vector<Level, 6> levels_;
    const Entry* entry_ = nullptr;
  };

  const Entry* find_entry(std::string_view key) const;
  // Replaces the entry with the same key, if any.
  void put_entry(Entry entry);
  void remove_entry(std::string_view key);
  // Like put_entry(), but a tombstone removes the entry.
  void apply_entry(const Entry& entry);

  // Like those of KeyValueReader; tombstones are skipped. scan_rows() returns false if `visitor` did.
  std::optional<std::string> get_row(std::string_view key) const;
  bool scan_rows(std::string_view begin, std::string_view end, const RowVisitor& visitor) const;

  bool empty() const { return root_ == nullptr; }
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  std::shared_ptr<Node> insert_into(std::shared_ptr<Node>& node, const SearchKey& key, Entry&& entry);
  void remove_from(std::shared_ptr<Node>& node, const SearchKey& key);

  std::shared_ptr<Node> root_;
  size_t memory_bytes_ = 0;
};

}  // namespace hlfs
