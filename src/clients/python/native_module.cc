// hlfs._native: the blocking client for python/hlfs. Every call releases the GIL; python/hlfs/_native.pyi has the
// types.
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "binding_support.h"
#include "client/file_mode.h"
#include "client/tree_removal.h"
#include "common/sparse_files.h"
#include "common/thread_start.h"
#include "copy_binding.h"
#include "library/temporary_path.h"
#include "network/openssl_guard.h"
#include "positioned_file.h"
#include "routing/router.h"
#include "transfer/copy_metadata.h"

namespace hlfs {
namespace {

// The contiguous bytes of a Python object, which cannot be resized meanwhile.
class ByteView {
 public:
  explicit ByteView(py::handle object, int flags = PyBUF_SIMPLE) {
    if (PyObject_GetBuffer(object.ptr(), &buffer_, flags) != 0) throw py::error_already_set();
  }
  ByteView(const ByteView&) = delete;
  ByteView& operator=(const ByteView&) = delete;
  ~ByteView() { PyBuffer_Release(&buffer_); }

  char* get_data() const { return static_cast<char*>(buffer_.buf); }
  size_t get_size() const { return buffer_.len; }
  std::string_view get_view() const { return {get_data(), get_size()}; }

 private:
  Py_buffer buffer_{};
};

struct Handle : ProcessLocal<PositionedFile> {
  Handle(PositionedFile file, py::handle path)
      : ProcessLocal(std::move(file)), path(py::reinterpret_borrow<py::object>(path)) {}

  py::object path;  // For the `filename` of errors.
};

template <class Method, class... Arguments>
auto call_path(const ClientConnection& connection, Method method, py::handle path, const Arguments&... arguments) {
  const BlockingClient& client = connection.get_value();
  const std::string encoded_path = encode_path(path);
  return call_without_gil([&] { return std::invoke(method, client, encoded_path, arguments...); }, path);
}

template <class Method, class... Arguments>
void call_two_paths(const ClientConnection& connection, Method method, py::handle source, py::handle target,
                    const Arguments&... arguments) {
  const BlockingClient& client = connection.get_value();
  const std::string source_path = encode_path(source);
  const std::string target_path = encode_path(target);
  call_without_gil([&] { return std::invoke(method, client, source_path, target_path, arguments...); }, source, target);
}

template <class Method, class... Arguments>
auto call_file(const Handle& handle, Method method, const Arguments&... arguments) {
  BlockingFile& file = handle.get_value().get_file();
  return call_without_gil([&] { return std::invoke(method, file, arguments...); }, handle.path);
}

template <class Method, class... Arguments>
auto call_positioned_file(const Handle& handle, Method method, const Arguments&... arguments) {
  PositionedFile& file = handle.get_value();
  return call_without_gil([&] { return std::invoke(method, file, arguments...); }, handle.path);
}

py::bytes to_bytes(const BufferList& buffers) {
  const size_t size = count_bytes(buffers);
  auto bytes = py::reinterpret_steal<py::bytes>(PyBytes_FromStringAndSize(nullptr, size));
  if (!bytes) throw py::error_already_set();
  std::optional<GilRelease> release;
  if (size >= kTransferBlockBytes) release.emplace();
  copy_bytes(buffers, PyBytes_AS_STRING(bytes.ptr()));
  release.reset();
  return bytes;
}

FinalSymlink to_final_symlink(bool follows) { return follows ? FinalSymlink::kFollow : FinalSymlink::kNoFollow; }

// Set by the import of this module. Leaked, because a static destructor would run after the interpreter has ended.
py::handle stat_result_type;

py::object to_stat_result(const Attributes& attributes) {
  const Duration times[] = {Duration(attributes.access_time()), Duration(attributes.modify_time()),
                            Duration(attributes.change_time())};
  const auto floor_seconds = [](Duration time) { return std::chrono::floor<std::chrono::seconds>(time).count(); };
  return stat_result_type(py::make_tuple(get_full_mode(attributes), attributes.file_id(), 0, attributes.link_count(),
                                         attributes.user_id(), attributes.group_id(), attributes.size(),
                                         floor_seconds(times[0]), floor_seconds(times[1]), floor_seconds(times[2]),
                                         to_seconds(times[0]), to_seconds(times[1]), to_seconds(times[2]),
                                         times[0].count(), times[1].count(), times[2].count(), kTransferBlockBytes,
                                         count_stat_blocks(attributes.allocated_bytes()), attributes.device()));
}

ClientConnection connect_to_cluster(py::handle config_path, double timeout_seconds, py::handle snapshot_name,
                                    bool is_reconnection) {
  ClientOptions options;
  options.shows_changed_link_counts = false;  // `link` and `rename` return None.
  if (!snapshot_name.is_none()) options.snapshot_name = encode_path(snapshot_name);
  options.operation_timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_seconds));
  if (is_reconnection) options.connect_timeout = std::max(options.connect_timeout, options.operation_timeout);
  const std::string path = encode_path(config_path);
  return ClientConnection(call_without_gil([&] { return BlockingClient::connect(path, options); }));
}

Status remove_recursively(const BlockingClient& client, const std::string& path) {
  std::atomic<uint64_t> removed_count = 0;
  ClientThread& thread = client.get_thread();
  return thread.run([&] { return remove_tree(thread.get_paths(), path, removed_count); });
}

// Uses only the last name of `path`.
Result<BufferList> read_listed_file(const BlockingClient& client, const std::string& path, FileId directory_id,
                                    int64_t start, int64_t end) {
  return read_child(client, {directory_id, path.substr(path.rfind('/') + 1)}, start, end);
}

Result<FileId> resolve_directory(const BlockingClient& client, const std::string& path) {
  ClientThread& thread = client.get_thread();
  return thread.run([&] { return thread.get_paths().resolve_directory(path); });
}

void change_flock(const Handle& handle, int mode, bool may_wait) {
  const FileLock lock{.mode = static_cast<proto::LockMode>(mode),
                      .owner = reinterpret_cast<uintptr_t>(&handle),
                      .is_flock = true,
                      .process_id = static_cast<uint32_t>(getpid())};
  if (!may_wait || lock.mode == proto::LOCK_MODE_UNLOCKED) return call_file(handle, &BlockingFile::change_lock, lock);
  // Another thread waits, so that this one runs signal handlers without leaving the queue of waiters.
  const BlockingFile& file = handle.get_value().get_file();
  std::atomic<bool> is_canceled = false;
  std::packaged_task<Status()> wait_task([&] { return file.wait_for_lock(lock, [&] { return is_canceled.load(); }); });
  std::future<Status> status = wait_task.get_future();
  const std::jthread thread = start_thread(std::move(wait_task));
  for (bool is_ready = false; !is_ready && !is_canceled; is_canceled = !is_ready && PyErr_CheckSignals() != 0) {
    const GilRelease release;
    is_ready = status.wait_for(100ms) == std::future_status::ready;
  }
  call_without_gil([&] {
    status.wait();
    return is_canceled ? Status() : status.get();
  });
  if (is_canceled) throw py::error_already_set();
}

// The methods of hlfs.File that move its position. In Python code, a signal handler could raise after the move, and a
// buffered file would repeat the write or lose track of the position.
void define_raw_file_methods(py::module_& module) {
  const auto define_method = [&](const char* name, auto function, auto... arguments) {
    module.attr(name) = py::cpp_function(function, py::is_method(py::none()), arguments...);
  };
  for (const bool is_durable : {true, false}) {
    define_method(is_durable ? "write_raw_file" : "queue_raw_write", [is_durable](py::handle file, py::handle data) {
      const py::object handle = file.attr("_get_handle")(file.attr("writable")());
      const ByteView view(data);
      call_positioned_file(handle.cast<const Handle&>(), &PositionedFile::write, view.get_view(), is_durable);
      return view.get_size();
    });
  }
  define_method(
      "read_raw_file",
      [](py::handle file, std::optional<int64_t> size) {
        const py::object handle = file.attr("_get_handle")(file.attr("readable")());
        const size_t length = size.value_or(-1) < 0 ? INT64_MAX : *size;
        return to_bytes(call_positioned_file(handle.cast<const Handle&>(), &PositionedFile::read, length));
      },
      py::arg("size") = -1);
  define_method("read_raw_file_into", [](py::handle file, py::handle buffer) {
    const py::object handle = file.attr("_get_handle")(file.attr("readable")());
    const ByteView view(buffer, PyBUF_WRITABLE);
    return call_positioned_file(handle.cast<const Handle&>(), [&](PositionedFile& positioned_file) {
      return positioned_file.read(view.get_size()).map([&](const BufferList& buffers) {
        return copy_bytes(buffers, view.get_data());
      });
    });
  });
  define_method(
      "seek_raw_file",
      [](py::handle file, int64_t offset, int whence) {
        if (whence < SEEK_SET || whence > SEEK_HOLE)
          throw py::value_error(fmt::format("whence={} is not supported", whence));
        const py::object handle = file.attr("_get_handle")();
        return call_positioned_file(handle.cast<const Handle&>(), &PositionedFile::seek, offset, whence);
      },
      py::arg("offset"), py::arg("whence") = SEEK_SET);
}

void define_handle(py::class_<Handle> type) {
  type.def("is_inherited", &Handle::is_inherited);
  type.def("stat", [](const Handle& self) { return to_stat_result(call_file(self, &BlockingFile::get_attributes)); });
  type.def("truncate", [](const Handle& self, uint64_t size) { call_file(self, &BlockingFile::truncate, size); });
  type.def("change_flock", change_flock);
  type.def("flush", [](const Handle& self) { call_positioned_file(self, &PositionedFile::flush); });
  type.def("close", [](const Handle& self) { call_file(self, &BlockingFile::close); });
}

void define_content_methods(py::class_<ClientConnection>& type) {
  type.def("open", [](const ClientConnection& self, py::handle path, bool may_create, bool must_create, bool truncates,
                      bool appends, bool is_unbuffered, uint32_t mode) {
    return Handle(
        {call_path(self, &BlockingClient::open_file, path, OpenOptions{may_create, must_create, truncates, mode}),
         appends, is_unbuffered},
        path);
  });
  type.def("read_file", [](const ClientConnection& self, py::handle path) {
    return to_bytes(call_path(self, &BlockingClient::read_file_buffers, path));
  });
  type.def("read_child", [](const ClientConnection& self, uint64_t directory_id, py::handle path,
                            std::optional<int64_t> start, std::optional<int64_t> end) {
    return to_bytes(
        call_path(self, read_listed_file, path, FileId(directory_id), start.value_or(0), end.value_or(INT64_MAX)));
  });
  type.def("write_file",
           [](const ClientConnection& self, py::handle path, py::handle data, uint32_t mode, bool is_exclusive) {
             const ByteView view(data);
             call_path(self, is_exclusive ? &BlockingClient::create_file : &BlockingClient::write_file, path,
                       view.get_view(), mode);
           });
}

void define_attribute_methods(py::class_<ClientConnection>& type) {
  type.def("stat", [](const ClientConnection& self, py::handle path, bool follows) {
    return to_stat_result(call_path(self, &BlockingClient::get_attributes, path, to_final_symlink(follows)));
  });
  py::class_<AttributeChanges>(type, "AttributeChanges")
      .def(py::init<>())
      .def_readwrite("mode", &AttributeChanges::mode)
      .def_readwrite("user_id", &AttributeChanges::user_id)
      .def_readwrite("group_id", &AttributeChanges::group_id)
      .def_readwrite("size", &AttributeChanges::size)
      .def_readwrite("access_time", &AttributeChanges::access_time)
      .def_readwrite("modify_time", &AttributeChanges::modify_time)
      .def_readwrite("sets_access_time_to_now", &AttributeChanges::sets_access_time_to_now)
      .def_readwrite("sets_modify_time_to_now", &AttributeChanges::sets_modify_time_to_now);
  type.def("set_attributes", [](const ClientConnection& self, py::handle path, AttributeChanges changes, bool follows) {
    call_path(self, &BlockingClient::set_attributes, path, changes, to_final_symlink(follows));
  });
  type.def("get_xattr", [](const ClientConnection& self, py::handle path, py::handle name) {
    return py::bytes(call_path(self, &BlockingClient::get_xattr, path, encode_path(name)));
  });
  type.def("list_xattrs", [](const ClientConnection& self, py::handle path) {
    py::list names;
    for (const std::string& name : call_path(self, &BlockingClient::list_xattrs, path)) names.append(py::bytes(name));
    return names;
  });
  type.def("set_xattr", [](const ClientConnection& self, py::handle path, py::handle name, py::handle value) {
    call_path(self, &BlockingClient::set_xattr, path, encode_path(name), std::string(ByteView(value).get_view()));
  });
  type.def("remove_xattr", [](const ClientConnection& self, py::handle path, py::handle name) {
    call_path(self, &BlockingClient::remove_xattr, path, encode_path(name));
  });
  type.def("get_space_usage", [](const ClientConnection& self) {
    const BlockingClient& client = self.get_value();
    const SpaceUsage usage = call_without_gil([&] { return client.get_space_usage(); });
    return py::make_tuple(usage.total_bytes, usage.available_bytes, usage.file_count);
  });
}

void define_name_methods(py::class_<ClientConnection>& type) {
  type.def("list_names", [](const ClientConnection& self, py::handle path) {
    py::list names;
    for (const DirectoryEntry& entry : call_path(self, &BlockingClient::list_directory, path))
      names.append(py::bytes(entry.name));
    return names;
  });
  type.def("resolve_directory", [](const ClientConnection& self, py::handle path) -> uint64_t {
    return call_path(self, resolve_directory, path);
  });
  type.def("list_entries", [](const ClientConnection& self, uint64_t directory_id, py::handle path) {
    ClientThread& thread = self.get_value().get_thread();
    const auto list_directory = [&] { return thread.get_client().list_directory(FileId(directory_id)); };
    return convert_entries(call_without_gil([&] { return thread.run(list_directory); }, path));
  });
  type.def("list_with_attributes", [](const ClientConnection& self, py::handle path) {
    py::list files;
    for (const NamedAttributes& file : call_path(self, &BlockingClient::list_with_attributes, path)) {
      files.append(py::make_tuple(py::bytes(file.name), to_stat_result(file.attributes)));
    }
    return files;
  });
  type.def("create_directory", [](const ClientConnection& self, py::handle path, uint32_t mode) {
    call_path(self, &BlockingClient::create_directory, path, mode);
  });
  type.def("remove_directory", [](const ClientConnection& self, py::handle path) {
    call_path(self, &BlockingClient::remove_directory, path);
  });
  type.def("remove_tree",
           [](const ClientConnection& self, py::handle path) { call_path(self, remove_recursively, path); });
  type.def("unlink",
           [](const ClientConnection& self, py::handle path) { call_path(self, &BlockingClient::unlink, path); });
  type.def("read_symlink", [](const ClientConnection& self, py::handle path) {
    return py::bytes(call_path(self, &BlockingClient::read_symlink, path));
  });
  type.def("create_symlink", [](const ClientConnection& self, py::handle target, py::handle path) {
    call_two_paths(self, &BlockingClient::create_symlink, target, path);
  });
  type.def("link", [](const ClientConnection& self, py::handle source, py::handle target) {
    call_two_paths(self, &BlockingClient::link, source, target);
  });
  type.def("rename", [](const ClientConnection& self, py::handle source, py::handle target, bool may_replace) {
    call_two_paths(self, &BlockingClient::rename, source, target,
                   may_replace ? RenameMode::kReplace : RenameMode::kNoReplace);
  });
  type.def("rename_keeping_content", [](const ClientConnection& self, py::handle source, py::handle target) {
    call_two_paths(self, rename_keeping_content, source, target);
  });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.def("make_temporary_path", [](py::handle path) { return py::bytes(make_temporary_path(encode_path(path))); });
  module.def("read_umask", read_umask);
  stat_result_type = py::object(py::module_::import("os").attr("stat_result")).release();
  std::atexit(block_openssl_calls);
  define_raw_file_methods(module);
  define_handle({module, "Handle"});
  py::class_<ClientConnection> connection(module, "Connection");
  connection.def(py::init(&connect_to_cluster));
  connection.def("is_inherited", &ClientConnection::is_inherited);
  // The id is constant once the client is connected.
  connection.def("get_snapshot_id", [](const ClientConnection& self) {
    return self.get_value().get_thread().get_client().get_router().get_snapshot_id();
  });
  define_content_methods(connection);
  define_attribute_methods(connection);
  define_name_methods(connection);
  define_copy_functions(module);
}

}  // namespace hlfs
