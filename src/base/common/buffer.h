#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace hlfs {

// Immutable bytes with shared ownership. Copies and slices copy no bytes, and may go to other threads.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  // `view` must stay valid and unchanged while `owner` lives.
  Buffer(std::shared_ptr<const void> owner, std::string_view view) : owner_(std::move(owner)), view_(view) {}

  std::string_view get_view() const { return view_; }
  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

  // Returns the part of [offset, offset + length) that lies within the buffer.
  Buffer get_slice(size_t offset, size_t length = std::string_view::npos) const {
    return {owner_, view_.substr(std::min(offset, size()), length)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace hlfs
