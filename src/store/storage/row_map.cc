#include "storage/row_map.h"

#include <algorithm>
#include <atomic>
#include <boost/endian/conversion.hpp>
#include <iterator>
#include <utility>

namespace hlfs {
namespace {

constexpr size_t kMaximumNodeEntries = 32;

// Returns `node`, after replacing it with a copy if another map shares it.
template <class Node>
Node& make_exclusive(std::shared_ptr<Node>& node) {
  if (node.use_count() > 1) node = std::make_shared<Node>(*node);
  // use_count() is a relaxed load, and another thread may have read the node just before it released its reference.
  std::atomic_thread_fence(std::memory_order_acquire);
  return *node;
}

template <class T>
std::vector<T> take_suffix(std::vector<T>& elements, size_t begin) {
  std::vector<T> suffix(std::make_move_iterator(elements.begin() + begin), std::make_move_iterator(elements.end()));
  elements.erase(elements.begin() + begin, elements.end());
  return suffix;
}

}  // namespace

struct RowMap::SearchKey {
  SearchKey(std::string_view key) : bytes(key) {
    key.copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
    for (uint64_t& word : prefix) boost::endian::big_to_native_inplace(word);
  }
  explicit SearchKey(const Entry& entry) : prefix(entry.key_prefix_), bytes(entry.get_key()) {}

  std::strong_ordering compare_with(const Entry& entry) const {
    if (prefix[0] != entry.key_prefix_[0]) return prefix[0] <=> entry.key_prefix_[0];
    if (prefix[1] != entry.key_prefix_[1]) return prefix[1] <=> entry.key_prefix_[1];
    const bool are_prefixes_complete = bytes.size() <= sizeof(prefix) && entry.key_size_ <= sizeof(prefix);
    return are_prefixes_complete ? bytes.size() <=> entry.key_size_ : bytes <=> entry.get_key();
  }

  KeyPrefix prefix{};
  std::string_view bytes;
};

// Never empty. Nodes are not merged: the maps are short-lived or small, and queues empty whole nodes.
struct RowMap::Node {
  // In an inner node, entries[index] is a lower bound of children[index]; entries[0] is not compared.
  std::vector<Entry> entries;
  std::vector<std::shared_ptr<Node>> children;

  bool is_leaf() const { return children.empty(); }
  size_t find_child(const SearchKey& key) const {
    const auto is_at_most_key = [&](const Entry& entry) { return std::is_gteq(key.compare_with(entry)); };
    return std::partition_point(entries.begin() + 1, entries.end(), is_at_most_key) - entries.begin() - 1;
  }
  size_t find_lower_bound(const SearchKey& key) const {
    const auto is_below_key = [&](const Entry& entry) { return std::is_gt(key.compare_with(entry)); };
    return std::ranges::partition_point(entries, is_below_key) - entries.begin();
  }
  bool has_key_at(size_t index, const SearchKey& key) const {
    return index < entries.size() && std::is_eq(key.compare_with(entries[index]));
  }
  void insert_child(size_t index, std::shared_ptr<Node> child) {
    entries.insert(entries.begin() + index, Entry(child->entries.front().get_key(), std::nullopt));
    children.insert(children.begin() + index, std::move(child));
  }
  std::shared_ptr<Node> take_upper_half() {
    const size_t middle = entries.size() / 2;
    auto sibling = std::make_shared<Node>();
    sibling->entries = take_suffix(entries, middle);
    if (!is_leaf()) sibling->children = take_suffix(children, middle);
    return sibling;
  }
};

RowMap::Entry::Entry(std::string_view key, std::optional<std::string_view> value)
    : Entry(key, value, std::make_shared_for_overwrite<char[]>(key.size() + value.value_or("").size())) {}

RowMap::Entry::Entry(std::string_view key, std::optional<std::string_view> value, std::shared_ptr<char[]> bytes)
    : key_prefix_(SearchKey(key).prefix),
      bytes_(std::move(bytes)),
      key_size_(key.size()),
      value_size_(value ? value->size() : 0),
      is_tombstone_(!value) {
  std::ranges::copy(key, bytes_.get());
  if (value) std::ranges::copy(*value, bytes_.get() + key_size_);
}

RowMap::Cursor::Cursor(const RowMap& map, std::string_view begin) {
  const Node* node = map.root_.get();
  if (node == nullptr) return;
  const SearchKey key(begin);
  while (!node->is_leaf()) {
    levels_.push_back({node, node->find_child(key)});
    node = node->children[levels_.back().index].get();
  }
  levels_.push_back({node, node->find_lower_bound(key)});
  find_entry();
}

void RowMap::Cursor::advance() {
  ++levels_.back().index;
  find_entry();
}

void RowMap::Cursor::find_entry() {
  entry_ = nullptr;
  while (entry_ == nullptr && !levels_.empty()) {
    const auto [node, index] = levels_.back();
    if (index == node->entries.size()) {
      levels_.pop_back();
      if (!levels_.empty()) ++levels_.back().index;
    } else if (node->is_leaf()) {
      entry_ = &node->entries[index];
    } else {
      levels_.push_back({node->children[index].get(), 0});
    }
  }
}

const RowMap::Entry* RowMap::find_entry(std::string_view key) const {
  const SearchKey search_key(key);
  const Node* node = root_.get();
  if (node == nullptr) return nullptr;
  while (!node->is_leaf()) node = node->children[node->find_child(search_key)].get();
  const size_t index = node->find_lower_bound(search_key);
  return node->has_key_at(index, search_key) ? &node->entries[index] : nullptr;
}

void RowMap::put_entry(Entry entry) {
  if (root_ == nullptr) root_ = std::make_shared<Node>();
  memory_bytes_ += entry.get_memory_bytes();
  const SearchKey key(entry);
  std::shared_ptr<Node> sibling = insert_into(root_, key, std::move(entry));
  if (sibling == nullptr) return;
  std::shared_ptr<Node> previous_root = std::exchange(root_, std::make_shared<Node>());
  root_->insert_child(0, std::move(previous_root));
  root_->insert_child(1, std::move(sibling));
}

// Returns the new right sibling of `node` if it was split.
std::shared_ptr<RowMap::Node> RowMap::insert_into(std::shared_ptr<Node>& node, const SearchKey& key, Entry&& entry) {
  Node& target = make_exclusive(node);
  if (!target.is_leaf()) {
    const size_t index = target.find_child(key);
    std::shared_ptr<Node> sibling = insert_into(target.children[index], key, std::move(entry));
    if (sibling != nullptr) target.insert_child(index + 1, std::move(sibling));
  } else if (const size_t index = target.find_lower_bound(key); target.has_key_at(index, key)) {
    memory_bytes_ -= target.entries[index].get_memory_bytes();
    target.entries[index] = std::move(entry);
  } else {
    target.entries.insert(target.entries.begin() + index, std::move(entry));
  }
  return target.entries.size() >= kMaximumNodeEntries ? target.take_upper_half() : nullptr;
}

void RowMap::remove_entry(std::string_view key) {
  if (root_ != nullptr) remove_from(root_, key);
  while (root_ != nullptr && root_->children.size() == 1) root_ = std::shared_ptr(root_->children.front());
}

// Resets `node` if it becomes empty.
void RowMap::remove_from(std::shared_ptr<Node>& node, const SearchKey& key) {
  Node& target = make_exclusive(node);
  size_t index = 0;
  if (target.is_leaf()) {
    index = target.find_lower_bound(key);
    if (!target.has_key_at(index, key)) return;
    memory_bytes_ -= target.entries[index].get_memory_bytes();
  } else {
    index = target.find_child(key);
    remove_from(target.children[index], key);
    if (target.children[index] != nullptr) return;
    target.children.erase(target.children.begin() + index);
  }
  target.entries.erase(target.entries.begin() + index);
  if (target.entries.empty()) node.reset();
}

void RowMap::apply_entry(const Entry& entry) {
  if (entry.get_value()) {
    put_entry(entry);
  } else {
    remove_entry(entry.get_key());
  }
}

std::optional<std::string> RowMap::get_row(std::string_view key) const {
  const Entry* entry = find_entry(key);
  return entry == nullptr ? std::nullopt : std::optional<std::string>(entry->get_value());
}

bool RowMap::scan_rows(std::string_view begin, std::string_view end, const RowVisitor& visitor) const {
  for (Cursor cursor(*this, begin); const Entry* entry = cursor.get_entry(); cursor.advance()) {
    if (entry->get_key() >= end) break;
    const auto value = entry->get_value();
    if (value && !visitor(entry->get_key(), *value)) return false;
  }
  return true;
}

}  // namespace hlfs
