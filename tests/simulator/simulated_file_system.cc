#include "simulator/simulated_file_system.h"

#include <algorithm>

#include "common/check.h"
#include "simulator/memory_database.h"

namespace hlfs {
namespace {

using Inode = SimulatedInode;

constexpr size_t kSectorBytes = 512;
constexpr const char* kDatabaseName = "database";

uint64_t get_allocated_bytes(const Inode::Pointer& inode) {
  return inode == nullptr ? 0 : inode->blocks.size() * kDiskBlockBytes + inode->flushed_rows.get_memory_bytes();
}

Inode::Pointer make_inode(Inode::Type type) { return std::make_shared<Inode>(Inode{.type = type}); }

Inode::Pointer find_entry(const Inode& directory, const std::string& name) {
  const auto found = directory.entries.find(name);
  return found == directory.entries.end() ? nullptr : found->second;
}

void assign_entry(std::map<std::string, Inode::Pointer>& entries, const std::string& name, Inode::Pointer inode) {
  if (inode == nullptr) {
    entries.erase(name);
  } else {
    entries[name] = std::move(inode);
  }
}

void make_entries_durable(Inode& directory) {
  for (auto& [name, inode] : directory.unsynced_entries) assign_entry(directory.durable_entries, name, inode);
  directory.unsynced_entries.clear();
}

std::string expand_block(const Inode::Block& block) {
  std::string bytes(block.get_view());
  bytes.resize(kDiskBlockBytes);
  return bytes;
}

Inode::Block trim_block(const Buffer& bytes) {
  static const std::string kZeros(kDiskBlockBytes, '\0');
  return std::string_view(kZeros).starts_with(bytes.get_view()) ? Inode::Block() : bytes;
}

void collect_tree(const Inode& directory, const std::string& prefix, std::map<std::string, Inode::Pointer>& inodes) {
  for (const auto& [name, inode] : directory.entries) {
    if (inode->type == Inode::Type::kDirectory) {
      collect_tree(*inode, prefix + name + "/", inodes);
    } else {
      inodes[prefix + name] = inode;
    }
  }
}

// `copies` is only searched, so its pointer keys do not affect determinism.
Inode::Pointer copy_tree(const Inode::Pointer& inode, std::map<const Inode*, Inode::Pointer>& copies) {
  if (inode == nullptr) return nullptr;
  Inode::Pointer& copy = copies[inode.get()];
  if (copy != nullptr) return copy;
  copy = std::make_shared<Inode>(*inode);
  for (auto& [name, child] : copy->entries) child = copy_tree(child, copies);
  for (auto& [name, child] : copy->durable_entries) child = copy_tree(child, copies);
  for (auto& [name, child] : copy->unsynced_entries) child = copy_tree(child, copies);
  return copy;
}

class SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedFileSystem& files, Inode::Pointer inode) : files_(files), inode_(std::move(inode)) {}

  Result<uint64_t> get_size() override { return get_allocated_bytes(inode_); }

  Result<Buffer> read(uint64_t offset, size_t length) override {
    HLFS_TRY(files_.begin_operation());
    files_.count_device_operation();
    if (inode_->is_unreadable) return make_error(ErrorCode::kIoError, "injected read error");
    const uint64_t end = std::min(offset + length, get_allocated_bytes(inode_));
    if (offset >= end) return Buffer();
    const uint64_t begin = offset - offset % kDiskBlockBytes;
    std::string bytes(round_up_to_block(end) - begin, '\0');
    for (uint64_t position = begin; position < end; position += kDiskBlockBytes) {
      std::ranges::copy(inode_->blocks[position / kDiskBlockBytes].get_view(), bytes.begin() + (position - begin));
    }
    return Buffer(std::move(bytes)).get_slice(offset - begin, end - offset);
  }

  Status write(uint64_t offset, std::span<const std::string_view> parts) override {
    HLFS_CHECK(offset % kDiskBlockBytes == 0, "offset={}", offset);
    HLFS_TRY(files_.begin_operation());
    files_.count_device_operation();
    std::string joined;
    for (const std::string_view part : parts) joined += part;
    const Buffer bytes(std::move(joined));
    const uint64_t size = std::max(get_allocated_bytes(inode_), round_up_to_block(offset + bytes.size()));
    HLFS_TRY(files_.resize_allocation(get_allocated_bytes(inode_), size));
    inode_->blocks.resize(size / kDiskBlockBytes);
    const bool is_sparse = trim_block(bytes.get_slice(bytes.size() / 2, kDiskBlockBytes)).empty();
    for (size_t position = 0; position < bytes.size(); position += kDiskBlockBytes) {
      const size_t index = (offset + position) / kDiskBlockBytes;
      inode_->durable_versions.try_emplace(index, inode_->blocks[index]);
      Inode::Block block = trim_block(bytes.get_slice(position, kDiskBlockBytes));
      // A slice would keep the memory of the omitted zeros.
      inode_->blocks[index] = is_sparse && !block.empty() ? Buffer(std::string(block.get_view())) : std::move(block);
    }
    return {};
  }

  Status sync() override {
    files_.count_device_operation();
    if (sync_status_) sync_status_ = files_.begin_operation();
    HLFS_TRY(sync_status_);
    inode_->durable_versions.clear();
    inode_->durable_block_count = inode_->blocks.size();
    return {};
  }

 private:
  SimulatedFileSystem& files_;
  Inode::Pointer inode_;
  Status sync_status_;
};

}  // namespace

Status SimulatedFileSystem::begin_operation() {
  if (remaining_operations_) {
    if (*remaining_operations_ == 0) return make_error(ErrorCode::kIoError, "the process has crashed");
    --*remaining_operations_;
  }
  if (root_state_ != RootState::kOpen || !options_.is_mounted)
    return make_error(ErrorCode::kIoError, "the disk is gone");
  constexpr uint64_t kResolution = 1'000'000;
  if (options_.error_probability > 0 && generate_random(kResolution) < options_.error_probability * kResolution) {
    return make_error(ErrorCode::kIoError, "injected I/O error");
  }
  return {};
}

Status SimulatedFileSystem::resize_allocation(uint64_t previous_bytes, uint64_t next_bytes) {
  if (next_bytes > previous_bytes + get_space().free_bytes) return make_error(ErrorCode::kNoSpace, "the disk is full");
  used_bytes_ += next_bytes - previous_bytes;
  return {};
}

Result<uint64_t> SimulatedFileSystem::open_root() {
  if (root_state_ == RootState::kClosed) root_state_ = RootState::kOpen;
  HLFS_TRY(begin_operation());
  return device_id_;
}

DiskSpace SimulatedFileSystem::get_space() {
  return {options_.capacity_bytes, options_.capacity_bytes - std::min(used_bytes_, options_.capacity_bytes)};
}

Result<Inode::Pointer> SimulatedFileSystem::find_inode(std::string_view path, Inode::Type type) const {
  Inode::Pointer inode = root_;
  if (path != ".") {
    HLFS_TRY_ASSIGN(const auto parent, find_parent(path));
    inode = find_entry(*parent.first, parent.second);
  }
  if (inode == nullptr) return make_error(ErrorCode::kNotFound, "{} does not exist", path);
  if (inode->type != type) return make_error(ErrorCode::kInvalidArgument, "{} has an unexpected type", path);
  return inode;
}

Result<std::pair<Inode::Pointer, std::string>> SimulatedFileSystem::find_parent(std::string_view path) const {
  const size_t separator = path.rfind('/');
  if (separator == std::string_view::npos) return std::pair(root_, std::string(path));
  HLFS_TRY_ASSIGN(Inode::Pointer parent, find_inode(path.substr(0, separator), Inode::Type::kDirectory));
  return std::pair(std::move(parent), std::string(path.substr(separator + 1)));
}

void SimulatedFileSystem::set_entry(Inode& directory, const std::string& name, Inode::Pointer inode) {
  used_bytes_ += get_allocated_bytes(inode) - get_allocated_bytes(find_entry(directory, name));
  assign_entry(directory.entries, name, inode);
  directory.unsynced_entries.emplace_back(name, std::move(inode));
}

Result<std::unique_ptr<File>> SimulatedFileSystem::open_file(const std::string& path, OpenMode mode) {
  HLFS_TRY(begin_operation());
  if (creates_file(mode)) {
    HLFS_TRY_ASSIGN(const auto parent, find_parent(path));
    set_entry(*parent.first, parent.second, make_inode(Inode::Type::kFile));
  }
  HLFS_TRY_ASSIGN(Inode::Pointer inode, find_inode(path, Inode::Type::kFile));
  return std::make_unique<SimulatedFile>(*this, std::move(inode));
}

Status SimulatedFileSystem::rename_file(const std::string& source, const std::string& destination) {
  HLFS_TRY(begin_operation());
  const Result<Inode::Pointer> directory = find_inode(source, Inode::Type::kDirectory);
  HLFS_TRY_ASSIGN(Inode::Pointer inode, directory ? directory : find_inode(source, Inode::Type::kFile));
  HLFS_TRY_ASSIGN(const auto source_parent, find_parent(source));
  HLFS_TRY_ASSIGN(const auto destination_parent, find_parent(destination));
  set_entry(*source_parent.first, source_parent.second, nullptr);
  set_entry(*destination_parent.first, destination_parent.second, std::move(inode));
  if (directory) {
    // A power loss never leaves a directory with two names, or with none.
    make_entries_durable(*source_parent.first);
    make_entries_durable(*destination_parent.first);
  }
  return {};
}

Status SimulatedFileSystem::remove_tree(Inode& directory, const std::string& name, const std::string& path) {
  const Inode::Pointer inode = find_entry(directory, name);
  if (inode == nullptr) return {};
  while (!inode->entries.empty()) {
    const std::string child_name = inode->entries.begin()->first;
    HLFS_TRY(remove_tree(*inode, child_name, fmt::format("{}/{}", path, child_name)));
  }
  HLFS_TRY(begin_operation());
  if (removal_hook_ && inode->type == Inode::Type::kFile) removal_hook_(path);
  count_device_operation();
  set_entry(directory, name, nullptr);
  return {};
}

Status SimulatedFileSystem::remove_path(const std::string& path) {
  const auto parent = find_parent(path);
  return parent ? remove_tree(*parent->first, parent->second, path) : Status();
}

std::optional<std::string> SimulatedFileSystem::read_durable_file(std::string_view path) const {
  Inode::Pointer inode = root_;
  for (size_t begin = 0; begin < path.size();) {
    const size_t end = std::min(path.find('/', begin), path.size());
    const std::string name(path.substr(begin, end - begin));
    const auto durable_entry = inode->durable_entries.find(name);
    if (durable_entry == inode->durable_entries.end()) return std::nullopt;
    // A replacement whose name is not synced yet leaves either file.
    inode = find_entry(*inode, name);
    if (inode == nullptr) return std::nullopt;
    begin = end + 1;
  }
  if (inode->durable_block_count != inode->blocks.size() || !inode->durable_versions.empty()) return std::nullopt;
  std::string content;
  for (const Inode::Block& block : inode->blocks) {
    content += block.get_view();
    content.append(kDiskBlockBytes - block.size(), '\0');
  }
  return content;
}

Status SimulatedFileSystem::create_directory(const std::string& path) {
  HLFS_TRY(begin_operation());
  HLFS_TRY_ASSIGN(const auto parent, find_parent(path));
  if (!parent.first->entries.contains(parent.second)) {
    set_entry(*parent.first, parent.second, make_inode(Inode::Type::kDirectory));
  }
  return {};
}

Status SimulatedFileSystem::sync_directory(const std::string& path) {
  count_device_operation();
  HLFS_TRY(begin_operation());
  HLFS_TRY_ASSIGN(const Inode::Pointer directory, find_inode(path, Inode::Type::kDirectory));
  make_entries_durable(*directory);
  return {};
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const std::string& path) {
  HLFS_TRY(begin_operation());
  HLFS_TRY_ASSIGN(const Inode::Pointer directory, find_inode(path, Inode::Type::kDirectory));
  std::vector<std::string> names;
  for (const auto& [name, inode] : directory->entries) names.push_back(name);
  return names;
}

Result<std::unique_ptr<Database>> SimulatedFileSystem::open_database(const std::string& path, bool may_create) {
  HLFS_TRY(begin_operation());
  HLFS_TRY_ASSIGN(const Inode::Pointer directory, find_inode(path, Inode::Type::kDirectory));
  if (!directory->entries.contains(kDatabaseName)) {
    if (!may_create) return make_error(ErrorCode::kCorruption, "the database {} is missing", path);
    set_entry(*directory, kDatabaseName, make_inode(Inode::Type::kDatabase));
  }
  HLFS_TRY(sync_directory(path));
  Inode::Pointer inode = find_entry(*directory, kDatabaseName);
  if (inode->is_corrupt) return make_error(ErrorCode::kCorruption, "the database {} is corrupt", path);
  return open_memory_database(*this, std::move(inode));
}

std::map<std::string, Inode::Pointer> SimulatedFileSystem::collect_inodes() const {
  std::map<std::string, Inode::Pointer> inodes;
  collect_tree(*root_, "", inodes);
  return inodes;
}

void SimulatedFileSystem::lose_unsynced_blocks(Inode& file) {
  // A third of the files keep every block, so that a complete but unsynced write is common too.
  const bool keeps_everything = generate_random(3) == 0;
  for (const auto& [index, durable_version] : std::exchange(file.durable_versions, {})) {
    if (keeps_everything || generate_random(2) == 0) continue;
    std::string bytes = expand_block(durable_version);
    const std::string written = expand_block(file.blocks[index]);
    const bool is_torn = generate_random(2) == 0;
    for (size_t offset = 0; is_torn && offset < kDiskBlockBytes; offset += kSectorBytes) {
      if (generate_random(2) == 0) bytes.replace(offset, kSectorBytes, written, offset, kSectorBytes);
    }
    file.blocks[index] = trim_block(Buffer(std::move(bytes)));
  }
  if (!keeps_everything) {
    file.blocks.resize(file.durable_block_count + generate_random(file.blocks.size() - file.durable_block_count + 1));
  }
  file.durable_block_count = file.blocks.size();
}

void SimulatedFileSystem::lose_unsynced_changes(Inode& inode) {
  if (inode.type == Inode::Type::kFile) lose_unsynced_blocks(inode);
  for (auto& [name, child] : std::exchange(inode.unsynced_entries, {})) {
    if (generate_random(2) == 0) assign_entry(inode.durable_entries, name, child);
  }
  inode.entries = inode.durable_entries;
  for (const auto& [name, child] : inode.entries) {
    lose_unsynced_changes(*child);
    used_bytes_ += get_allocated_bytes(child);
  }
}

void SimulatedFileSystem::lose_power() {
  used_bytes_ = 0;
  lose_unsynced_changes(*root_);
}

DriveImage SimulatedFileSystem::save_image() const {
  std::map<const Inode*, Inode::Pointer> copies;
  return {copy_tree(root_, copies)};
}

void SimulatedFileSystem::load_image(const DriveImage& image) {
  std::map<const Inode*, Inode::Pointer> copies;
  root_ = copy_tree(image.root, copies);
  lose_power();
}

}  // namespace hlfs
