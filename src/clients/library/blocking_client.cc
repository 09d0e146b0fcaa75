#include "library/blocking_client.h"

#include "client/session.h"

namespace hlfs {
namespace {

// A request's payload may outlive the call that sent it, so it cannot borrow the caller's memory.
Buffer copy_to_buffer(std::string_view data) { return Buffer(std::string(data)); }

template <class T, class... Parameters, class... Arguments>
T call_paths(ClientThread& thread, Task<T> (PathClient::*method)(Parameters...), Arguments&&... arguments) {
  return thread.run([&] { return (thread.get_paths().*method)(std::forward<Arguments>(arguments)...); });
}

// Calls a method of Client with the id of the file at `path`.
template <class T, class... Parameters, class... Arguments>
T call_file(ClientThread& thread, const std::string& path, Task<T> (Client::*method)(FileId, Parameters...),
            const Arguments&... arguments) {
  return thread.run([&]() -> Task<T> {
    HLFS_CO_TRY_ASSIGN(const Attributes attributes, co_await thread.get_paths().get_attributes(path));
    co_return co_await (thread.get_client().*method)(get_file_id(attributes), arguments...);
  });
}

Result<Attributes> write_large_file(const BlockingClient& client, const std::string& path, std::string_view content,
                                    OpenOptions options) {
  HLFS_TRY_ASSIGN(const BlockingFile file, client.open_file(path, options));
  HLFS_TRY(file.write(0, content));
  HLFS_TRY(file.flush());
  return file.get_attributes().map_error(mark_partial_effect);
}

}  // namespace

BlockingFile::BlockingFile(std::shared_ptr<ClientThread> thread, std::unique_ptr<OpenFile> file)
    : thread_(std::move(thread)), file_(std::move(file)) {}

BlockingFile::~BlockingFile() {
  if (!thread_ || !file_) return;
  if (thread_->is_inherited()) {
    std::construct_at(&file_);  // Leaks the OpenFile, whose destructor would send the parent's writes.
  } else {
    std::ignore = close();
  }
}

template <class Function>
auto BlockingFile::run_on_file(Function start_task) const {
  return thread_->run([&]() -> std::invoke_result_t<Function, OpenFile&> {
    const std::shared_ptr<OpenFile> file = file_;
    if (!file) co_return make_error(ErrorCode::kBadHandle, "the file is closed");
    co_return co_await start_task(*file);
  });
}

Result<Attributes> BlockingFile::get_attributes() const {
  return run_on_file([&](OpenFile& file) -> Task<Result<Attributes>> {
    Client& client = thread_->get_client();
    HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await client.get_attributes(file.get_file_id()));
    co_return co_await client.recall_buffered_writes(std::move(attributes));
  });
}

Result<uint64_t> BlockingFile::get_cached_size() const {
  return run_on_file([](OpenFile& file) -> Task<Result<uint64_t>> { co_return file.get_cached_attributes().size(); });
}

Result<Buffer> BlockingFile::read(uint64_t offset, size_t length) const {
  return read_buffers(offset, length).map(concatenate_buffers);
}

Result<BufferList> BlockingFile::read_buffers(uint64_t offset, size_t length) const {
  return run_on_file([&](OpenFile& file) { return file.read_buffers(offset, length); });
}

Status BlockingFile::write(uint64_t offset, Buffer data) const {
  return run_on_file([&](OpenFile& file) { return file.write(offset, std::move(data)); });
}

// Copies one block at a time, so that the write buffer bounds the memory and the transfer overlaps the copy.
Status BlockingFile::write(uint64_t offset, std::string_view data) const {
  do {
    const std::string_view block = data.substr(0, kTransferBlockBytes - offset % kTransferBlockBytes);
    HLFS_TRY(write(offset, copy_to_buffer(block)));
    offset += block.size();
    data.remove_prefix(block.size());
  } while (!data.empty());
  return {};
}

Status BlockingFile::append(std::string_view data) const {
  do {
    const Buffer block = copy_to_buffer(data.substr(0, kTransferBlockBytes));
    HLFS_TRY(run_on_file([&](OpenFile& file) { return file.append(block); }));
    data.remove_prefix(block.size());
  } while (!data.empty());
  return {};
}

Status BlockingFile::flush() const {
  return run_on_file([](OpenFile& file) { return file.flush(); });
}

Status BlockingFile::truncate(uint64_t size) const {
  return run_on_file([&](OpenFile& file) { return file.truncate(size); });
}

Status BlockingFile::punch_hole(uint64_t offset, uint64_t length) const {
  return run_on_file([&](OpenFile& file) { return file.punch_hole(offset, length); });
}

Result<uint64_t> BlockingFile::seek(uint64_t offset, SeekTarget target) const {
  return run_on_file([&](OpenFile& file) { return file.seek(offset, target); });
}

Status BlockingFile::change_lock(const FileLock& lock) const {
  return run_on_file([&](OpenFile& file) { return file.change_lock(lock); });
}

Status BlockingFile::wait_for_lock(const FileLock& lock, const std::function<bool()>& is_canceled) const {
  return run_on_file([&](OpenFile& file) { return file.wait_for_lock(lock, is_canceled); });
}

Status BlockingFile::close() {
  return thread_->run([this]() -> Task<Status> {
    if (pending_close_) co_return co_await pending_close_->get_value();
    const std::shared_ptr<OpenFile> file = std::move(file_);
    if (!file) co_return Status();
    const Future<Status> result = pending_close_.emplace();
    const Status status = co_await file->close();
    pending_close_.reset();
    result.set_value(status);
    co_return status;
  });
}

Result<BlockingClient> BlockingClient::connect(const std::string& config_path, ClientOptions options) {
  HLFS_TRY_ASSIGN(std::shared_ptr<ClientThread> thread, ClientThread::connect(config_path, std::move(options)));
  return BlockingClient(std::move(thread));
}

Result<Attributes> BlockingClient::get_attributes(const std::string& path, FinalSymlink symlink) const {
  return call_paths(*thread_, &PathClient::get_attributes, path, symlink);
}

Result<Attributes> BlockingClient::set_attributes(const std::string& path, const AttributeChanges& changes,
                                                  FinalSymlink symlink) const {
  return call_paths(*thread_, &PathClient::set_attributes, path, changes, symlink);
}

Result<Attributes> BlockingClient::create_file(const std::string& path, std::string_view content, uint32_t mode) const {
  if (content.size() > kTransferBlockBytes)
    return write_large_file(*this, path, content, {.must_create = true, .mode = mode});
  return call_paths(*thread_, &PathClient::create_file, path, copy_to_buffer(content), mode);
}

Result<Attributes> BlockingClient::write_file(const std::string& path, std::string_view content, uint32_t mode) const {
  if (content.size() > kTransferBlockBytes)
    return write_large_file(*this, path, content, {.may_create = true, .truncates = true, .mode = mode});
  return call_paths(*thread_, &PathClient::write_file, path, copy_to_buffer(content), mode);
}

Result<Buffer> BlockingClient::read_file(const std::string& path) const {
  return read_file_buffers(path).map(concatenate_buffers);
}

Result<BufferList> BlockingClient::read_file_buffers(const std::string& path) const {
  return call_paths(*thread_, &PathClient::read_file_buffers, path);
}

Result<BlockingFile> BlockingClient::open_file(const std::string& path, OpenOptions options) const {
  HLFS_TRY_ASSIGN(std::unique_ptr<OpenFile> file, call_paths(*thread_, &PathClient::open_file, path, options));
  return BlockingFile(thread_, std::move(file));
}

Result<BlockingFile> BlockingClient::open_resolved_file(const Attributes& attributes) const {
  const auto open_handle = [&]() -> Task<Result<std::unique_ptr<OpenFile>>> {
    return thread_->get_paths().get_client().recall_and_open_file(attributes);
  };
  HLFS_TRY_ASSIGN(std::unique_ptr<OpenFile> file, thread_->run(open_handle));
  return BlockingFile(thread_, std::move(file));
}

Result<Attributes> BlockingClient::create_directory(const std::string& path, uint32_t mode) const {
  return call_paths(*thread_, &PathClient::create_directory, path, mode);
}

Result<FileId> BlockingClient::create_directories(const std::string& path, uint32_t mode) const {
  return call_paths(*thread_, &PathClient::create_directories, path, mode);
}

Result<std::vector<DirectoryEntry>> BlockingClient::list_directory(const std::string& path) const {
  return call_paths(*thread_, &PathClient::list_directory, path);
}

Result<std::vector<NamedAttributes>> BlockingClient::list_with_attributes(const std::string& path) const {
  return call_paths(*thread_, &PathClient::list_with_attributes, path);
}

Status BlockingClient::remove_directory(const std::string& path) const {
  return call_paths(*thread_, &PathClient::remove_directory, path);
}

Result<Attributes> BlockingClient::create_symlink(const std::string& target, const std::string& path) const {
  return call_paths(*thread_, &PathClient::create_symlink, target, path);
}

Result<std::string> BlockingClient::read_symlink(const std::string& path) const {
  return call_paths(*thread_, &PathClient::read_symlink, path);
}

Result<Attributes> BlockingClient::link(const std::string& source, const std::string& target) const {
  return call_paths(*thread_, &PathClient::link, source, target);
}

Status BlockingClient::unlink(const std::string& path) const { return call_paths(*thread_, &PathClient::unlink, path); }

Result<Attributes> BlockingClient::rename(const std::string& source, const std::string& target, RenameMode mode) const {
  return call_paths(*thread_, &PathClient::rename, source, target, mode);
}

Result<std::string> BlockingClient::get_xattr(const std::string& path, const std::string& name) const {
  return call_file(*thread_, path, &Client::get_xattr, name);
}

Result<std::vector<std::string>> BlockingClient::list_xattrs(const std::string& path) const {
  return call_file(*thread_, path, &Client::list_xattrs);
}

Status BlockingClient::set_xattr(const std::string& path, const std::string& name, const std::string& value) const {
  return call_file(*thread_, path, &Client::set_xattr, name, value, XattrMode::kCreateOrReplace);
}

Status BlockingClient::remove_xattr(const std::string& path, const std::string& name) const {
  return call_file(*thread_, path, &Client::remove_xattr, name);
}

Result<SpaceUsage> BlockingClient::get_space_usage() const {
  return thread_->run([this] { return thread_->get_client().get_space_usage(); });
}

}  // namespace hlfs
