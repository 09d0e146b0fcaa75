#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <utility>

namespace hlfs {

// A map of up to 2 * generation_size entries that evicts the ones that were not used recently.
template <class Key, class Value, class Hash = boost::hash<Key>>
class HintCache {
 public:
  explicit HintCache(size_t generation_size) : generation_size_(generation_size) {}

  // The pointer is valid until the next call.
  template <class LookupKey>
  Value* find(const LookupKey& key) {
    if (const auto found = recent_.find(key); found != recent_.end()) return &found->second;
    const auto found = older_.find(key);
    return found == older_.end() ? nullptr : &insert(found->first, std::move(found->second));
  }

  Value& insert(Key key, Value value) {
    older_.erase(key);
    if (recent_.size() >= generation_size_) {
      older_.swap(recent_);
      recent_.clear();
    }
    return recent_.insert_or_assign(std::move(key), std::move(value)).first->second;
  }

  void erase(const Key& key) {
    if (recent_.erase(key) == 0) older_.erase(key);
  }

 private:
  size_t generation_size_;
  boost::unordered_flat_map<Key, Value, Hash, std::equal_to<>> recent_;
  boost::unordered_flat_map<Key, Value, Hash, std::equal_to<>> older_;
};

}  // namespace hlfs
