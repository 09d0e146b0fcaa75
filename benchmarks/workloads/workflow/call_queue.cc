#include "call_queue.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <system_error>
#include <utility>

#include "distributions.h"

namespace hlfs::workflow {
namespace {

constexpr size_t kListingBytes = 32 << 10;  // As in glibc's readdir.

// Whether `error_number` states a fact about the namespace, rather than a failure to answer.
bool describes_namespace(int error_number) {
  return error_number == 0 || error_number == ENOENT || error_number == EEXIST || error_number == ENOTEMPTY ||
         error_number == ENOTDIR || error_number == EISDIR;
}

// `path` is empty or starts with '/'.
std::vector<std::string> list_prefixes(const std::string& root, const std::string& path) {
  std::vector<std::string> prefixes;
  for (size_t size = 0; size <= path.size(); ++size) {
    if (size == path.size() || path[size] == '/') prefixes.push_back(root + path.substr(0, size));
  }
  return prefixes;
}

int create_directory(const char* path) { return ::mkdir(path, 0755); }

}  // namespace

void CallQueue::add_mkdir(const std::string& path) { calls_.push_back({"mkdir", path, create_directory}); }

void CallQueue::add_existing_mkdirs(const std::string& root, const std::string& path) {
  for (const std::string& prefix : list_prefixes(root, path)) {
    calls_.push_back({.type = "mkdir_existing", .path = prefix, .invoke = create_directory, .expected_errno = EEXIST});
  }
}

void CallQueue::add_nonlink_readlinks(const std::string& root, const std::string& path) {
  for (const std::string& prefix : list_prefixes(root, path)) {
    calls_.push_back({.type = "readlink_nonlink",
                      .path = prefix,
                      .invoke = [this](const char* path) { return ::readlink(path, buffer_.get(), kTransferBytes); },
                      .expected_errno = EINVAL});
  }
}

void CallQueue::add_rmdir(const std::string& path) { calls_.push_back({"rmdir", path, ::rmdir}); }

void CallQueue::add_unlink(const std::string& path) { calls_.push_back({"unlink", path, ::unlink}); }

void CallQueue::add_link(const std::string& source, const std::string& path) {
  calls_.push_back({"link", path, [source](const char* path) { return ::link(source.c_str(), path); }});
}

void CallQueue::add_symlink(const std::string& target, const std::string& path) {
  calls_.push_back({"symlink", path, [target](const char* path) { return ::symlink(target.c_str(), path); }});
}

void CallQueue::add_readlink(const std::string& path, const std::string& expected_target) {
  const auto check = [this, expected_target](size_t size) -> Verdict {
    const std::string_view target(buffer_.get(), size);
    if (target != expected_target) return {fmt::format("target={}, expected {}", target, expected_target)};
    return {};
  };
  calls_.push_back(
      {"readlink", path, [this](const char* path) { return ::readlink(path, buffer_.get(), kTransferBytes); }, check});
}

void CallQueue::add_file_rename(const std::string& source, const std::string& target) {
  const bool has_same_parent = source.substr(0, source.rfind('/')) == target.substr(0, target.rfind('/'));
  add_rename(has_same_parent ? "rename" : "rename_between", source, target);
}

void CallQueue::add_directory_rename(const std::string& source, const std::string& target) {
  add_rename("rename_directory", source, target);
}

void CallQueue::add_stat(const std::string& path, std::shared_ptr<File> file, LinkCountRange link_counts) {
  const auto check = [this, file, link_counts](size_t) -> Verdict {
    Verdict verdict = check_attributes(*file, file->content.size(), link_counts);
    if (!verdict.mismatch.empty()) return verdict;
    const Timestamp modify_time = attributes_.st_mtim.tv_sec * 1'000'000'000 + attributes_.st_mtim.tv_nsec;
    if (!file->modify_time) file->modify_time = modify_time;
    if (modify_time == file->modify_time) return {};
    return {fmt::format("st_mtim={}, expected {}", modify_time, *file->modify_time)};
  };
  calls_.push_back({"stat", path, [this](const char* path) { return ::stat(path, &attributes_); }, check});
}

void CallQueue::add_missing_stat(const std::string& path) {
  calls_.push_back({.type = "stat_missing",
                    .path = path,
                    .invoke = [this](const char* path) { return ::stat(path, &attributes_); },
                    .expected_errno = ENOENT});
}

void CallQueue::add_file_write(const std::string& path, std::shared_ptr<File> file, bool calls_fsync) {
  const std::string_view content = file->content;
  add_open("create", path, O_WRONLY | O_CREAT | O_EXCL);
  // As in stdio, fstat precedes the writes. After them it may flush, and would be a data transfer.
  calls_.push_back({"fstat", path, [this](const char*) { return ::fstat(descriptor_, &attributes_); },
                    [this, file](size_t) { return check_attributes(*file, 0, {}); }});
  if (!content.empty()) {
    const auto invoke = [this, content](const char*) {
      const std::string_view chunk = content.substr(transferred_bytes_, kTransferBytes);
      return ::write(descriptor_, chunk.data(), chunk.size());
    };
    const auto check = [this, content](size_t size) { return advance_transfer(size, content.size()); };
    calls_.push_back({.type = "write", .path = path, .invoke = invoke, .check = check, .transfers_content = true});
  }
  const bool is_small = content.size() <= kSmallFileBytes;
  if (calls_fsync) {
    calls_.push_back(
        {is_small ? "fsync_small" : "fsync_large", path, [this](const char*) { return ::fsync(descriptor_); }});
  }
  add_close(calls_fsync || content.empty() ? "close" : is_small ? "close_small" : "close_large", path);
}

void CallQueue::add_file_read(const std::string& path, std::string_view expected_content, size_t offset) {
  add_open("open", path, O_RDONLY);
  if (!expected_content.empty()) {
    const auto invoke = [this, expected_content, offset](const char*) {
      const size_t size = std::min(kTransferBytes, expected_content.size() - transferred_bytes_);
      return ::pread(descriptor_, buffer_.get(), size, offset + transferred_bytes_);
    };
    const auto check = [this, expected_content, offset](size_t size) -> Verdict {
      if (std::string_view(buffer_.get(), size) != expected_content.substr(transferred_bytes_, size)) {
        return {fmt::format("content differs in {} bytes at offset {}", size, offset + transferred_bytes_)};
      }
      return advance_transfer(size, expected_content.size());
    };
    calls_.push_back({.type = "read", .path = path, .invoke = invoke, .check = check, .transfers_content = true});
  }
  add_close("close", path);
}

void CallQueue::add_listing(const std::string& path, std::vector<std::string> expected_names) {
  std::ranges::sort(expected_names);
  const auto check = [this, expected_names](size_t size) -> Verdict {
    for (size_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer_.get() + offset);
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") listed_names_.emplace_back(name);
      offset += entry->d_reclen;
    }
    if (size > 0 && listed_names_.size() <= expected_names.size()) return {.is_complete = false};
    std::ranges::sort(listed_names_);
    if (listed_names_ != expected_names) return {fmt::format("names={}, expected {}", listed_names_, expected_names)};
    return {};
  };
  add_open("opendir", path, O_RDONLY | O_DIRECTORY);
  calls_.push_back({"getdents", path,
                    [this](const char*) { return ::getdents64(descriptor_, buffer_.get(), kListingBytes); }, check});
  add_close("close", path);
}

CallResult CallQueue::issue_call() {
  const Call& call = calls_.front();
  const ssize_t value = call.invoke(call.path.c_str());
  const int error_number = value < 0 ? errno : 0;
  CallResult result{.type = call.type, .end_time = Clock::now()};
  Verdict verdict;
  if (error_number != call.expected_errno) {
    verdict.mismatch = fmt::format("{}, expected {}", std::generic_category().message(error_number),
                                   std::generic_category().message(call.expected_errno));
    result.has_failed = true;
  } else if (call.check) {
    verdict = call.check(value);
    if (call.transfers_content) result.content_bytes = value;
  }
  if (!verdict.mismatch.empty()) {
    result.outcome = describes_namespace(error_number) ? Outcome::kWrongAnswer : Outcome::kError;
    result.problem = fmt::format("{} {}: {}", call.type, call.path, verdict.mismatch);
  }
  if (verdict.is_complete) calls_.pop_front();
  return result;
}

CallResult CallQueue::discard_call() {
  close_descriptor();
  CallResult result{.type = calls_.front().type, .outcome = Outcome::kUnissued};
  calls_.pop_front();
  return result;
}

void CallQueue::add_open(std::string_view type, const std::string& path, int flags) {
  const auto invoke = [this, flags](const char* path) {
    transferred_bytes_ = 0;
    listed_names_.clear();
    return descriptor_ = ::open(path, flags, 0644);
  };
  calls_.push_back({type, path, invoke});
}

void CallQueue::add_close(std::string_view type, const std::string& path) {
  calls_.push_back({type, path, [this](const char*) { return close_descriptor(); }});
}

void CallQueue::add_rename(std::string_view type, const std::string& source, const std::string& target) {
  calls_.push_back({type, source, [target](const char* path) { return std::rename(path, target.c_str()); }});
}

int CallQueue::close_descriptor() { return descriptor_ < 0 ? 0 : ::close(std::exchange(descriptor_, -1)); }

CallQueue::Verdict CallQueue::check_attributes(File& file, size_t expected_size, LinkCountRange link_counts) const {
  if (!S_ISREG(attributes_.st_mode)) return {fmt::format("st_mode={:o}, expected a regular file", attributes_.st_mode)};
  if (!file.inode_number) file.inode_number = attributes_.st_ino;
  if (attributes_.st_ino != file.inode_number) {
    return {fmt::format("st_ino={}, expected {}", attributes_.st_ino, *file.inode_number)};
  }
  if (std::cmp_not_equal(attributes_.st_size, expected_size)) {
    return {fmt::format("st_size={}, expected {}", attributes_.st_size, expected_size)};
  }
  if (attributes_.st_nlink < link_counts.minimum || attributes_.st_nlink > link_counts.maximum) {
    return {
        fmt::format("st_nlink={}, expected {} to {}", attributes_.st_nlink, link_counts.minimum, link_counts.maximum)};
  }
  return {};
}

CallQueue::Verdict CallQueue::advance_transfer(size_t byte_count, size_t total_bytes) {
  if (byte_count == 0) return {fmt::format("transferred {} bytes, expected {}", transferred_bytes_, total_bytes)};
  transferred_bytes_ += byte_count;
  return {.is_complete = transferred_bytes_ == total_bytes};
}

}  // namespace hlfs::workflow
