#include "copy_binding.h"

#include <fcntl.h>

#include <condition_variable>
#include <future>

#include "client/file_mode.h"
#include "common/thread_start.h"
#include "transfer/file_copy.h"
#include "transfer/local_stream.h"
#include "transfer/tree_copy.h"

namespace hlfs {
namespace {

py::object decode_path(std::string_view path) {
  auto text = py::reinterpret_steal<py::object>(PyUnicode_DecodeFSDefaultAndSize(path.data(), path.size()));
  if (!text) throw py::error_already_set();
  return text;
}

// `operand` is a hlfs.filesystem_operands.CopyPaths.
CopyPaths convert_paths(py::handle operand) {
  const auto [source, target, follows_directory_symlink, is_only_traversed] =
      operand.cast<std::tuple<py::object, py::object, bool, bool>>();
  return {encode_path(source), encode_path(target),
          follows_directory_symlink ? FollowedSymlinks::kAll : FollowedSymlinks::kToRegularFiles, is_only_traversed};
}

// One copy. It runs on other threads, which never take the GIL: the calling thread runs all callbacks and the signal
// handlers. An exception of either cancels the copy.
class CopyCall {
 public:
  // `request` is a hlfs.filesystem_copy.CopyRequest.
  explicit CopyCall(py::handle request) : request_(request) {
    options_.metadata_rule = MetadataRule::kWrite;
    options_.is_recursive = get_flag("is_recursive");
    options_.may_replace_symlink = options_.may_replace_file_with_symlink = get_flag("is_forced");
    options_.thread_count = request.attr("thread_count").cast<std::optional<size_t>>().value_or(options_.thread_count);
    options_.ignores_missing_operands = get_flag("ignores_missing_operands");
    options_.ignores_removed_entries = get_flag("ignores_removed_entries");
    options_.select_entries = std::bind_front(&CopyCall::select_entries, this);
    options_.on_error = [this](const CopyPaths& paths, const Error& error) {
      const std::lock_guard lock(mutex_);
      if (!first_failure_) first_failure_.emplace(paths, error);
    };
    if (get_flag("reports_progress")) options_.on_progress = std::bind_front(&CopyCall::report_progress, this);
    if (get_flag("defers_renames")) {
      options_.defer_rename = [this](const CopyPaths& paths, const std::string& temporary_path) {
        const std::lock_guard lock(mutex_);
        deferred_renames_.emplace_back(paths, temporary_path);
      };
    }
  }

  void run_copy(const BlockingClient& client, const std::vector<CopyPaths>& operands) {
    const auto source = get_flag("is_source_local") ? make_local_tree() : make_cluster_tree(client);
    const auto target = get_flag("is_target_local") ? make_local_tree() : make_cluster_tree(client);
    const std::jthread thread = start_thread([&] {
      std::ignore = copy_trees(*source, *target, operands, options_, progress_);
      const std::lock_guard lock(mutex_);
      is_finished_ = true;
      state_changed_.notify_one();
    });
    while (!run_callbacks()) {
    }
    for (const auto& [paths, temporary_path] : deferred_renames_) {
      request_.attr("deferred_renames")
          .attr("append")(
              py::make_tuple(decode_path(paths.source), decode_path(paths.target), decode_path(temporary_path)));
    }
    if (exception_) std::rethrow_exception(exception_);
    if (first_failure_) raise_failure(first_failure_->first, first_failure_->second);
  }

 private:
  bool get_flag(const char* name) const { return py::bool_(request_.attr(name)); }

  [[noreturn]] static void raise_failure(const CopyPaths& paths, const Error& error) {
    const py::object source = decode_path(paths.source);
    const py::object target = decode_path(paths.target);
    if (!is_same_file_error(error)) raise_error(error, source, target);
    PyErr_Format(py::module_::import("shutil").attr("SameFileError").ptr(), "%R and %R are the same file", source.ptr(),
                 target.ptr());
    throw py::error_already_set();
  }

  // After an exception, `callback` is destroyed without a call.
  void post_callback(std::function<void()> callback) {
    const std::lock_guard lock(mutex_);
    callbacks_.push_back(std::move(callback));
    state_changed_.notify_one();
  }

  // Returns whether the copy has finished.
  bool run_callbacks() {
    std::vector<std::function<void()>> callbacks;
    bool is_finished = false;
    {
      const GilRelease release;
      std::unique_lock lock(mutex_);
      state_changed_.wait_for(lock, 100ms, [&] { return is_finished_ || !callbacks_.empty(); });
      callbacks.swap(callbacks_);
      is_finished = is_finished_;
    }
    if (exception_) return is_finished;
    try {
      for (const auto& callback : callbacks) callback();
      if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    } catch (const std::exception&) {
      exception_ = std::current_exception();
      progress_.is_canceled = true;
    }
    return is_finished;
  }

  // Returns when the calling thread has run or discarded `callback`.
  void wait_for_callback(const std::function<void()>& callback) {
    auto completion = std::make_shared<std::promise<void>>();
    const std::future<void> destruction = completion->get_future();
    post_callback([&callback, completion = std::move(completion)] { callback(); });
    destruction.wait();
  }

  Result<EntrySelection> select_entries(size_t operand_index, const CopyPaths& directory,
                                        const std::vector<DirectoryEntry>& entries) {
    Result<EntrySelection> result = make_error(ErrorCode::kCanceled);
    wait_for_callback([&] {
      EntrySelection selection(entries.size());
      const py::dict selected =
          request_.attr("select_entries")(operand_index, decode_path(directory.source), convert_entries(entries));
      for (const auto& [index, paths] : selected) selection.at(index.cast<size_t>()) = convert_paths(paths);
      result = std::move(selection);
    });
    return result;
  }

  void report_progress(const CopyPaths& paths, uint64_t offset, uint64_t size, bool is_complete) {
    wait_for_callback([&] {
      request_.attr("report_progress")(decode_path(paths.source), decode_path(paths.target), offset, size, is_complete);
    });
  }

  py::handle request_;
  std::exception_ptr exception_;  // Used only with the GIL.
  CopyOptions options_;
  TransferProgress progress_;
  std::mutex mutex_;  // Guards the rest until the copy has finished.
  std::condition_variable state_changed_;
  std::vector<std::function<void()>> callbacks_;
  bool is_finished_ = false;
  std::optional<std::pair<CopyPaths, Error>> first_failure_;
  std::vector<std::pair<CopyPaths, std::string>> deferred_renames_;
};

std::optional<int> open_output_descriptor(py::handle path) {
  const std::string local_path = encode_path(path);
  const FileDescriptor stream =
      call_without_gil([&] { return open_output_stream(*make_local_tree(), local_path); }, path);
  if (!stream.is_open()) return std::nullopt;
  const int descriptor = fcntl(stream.get_value(), F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) raise_error(Status(make_system_error(errno, "dup")).error(), path, py::none());
  return descriptor;
}

}  // namespace

py::list convert_entries(const std::vector<DirectoryEntry>& entries) {
  py::list converted;
  Attributes attributes;
  for (const DirectoryEntry& entry : entries) {
    attributes.set_type(entry.type);
    converted.append(py::make_tuple(decode_path(entry.name), uint64_t{entry.file_id}, get_full_mode(attributes)));
  }
  return converted;
}

void define_copy_functions(py::module_& module) {
  module.def("open_output_stream", open_output_descriptor);
  module.def("copy_trees", [](const ClientConnection& connection, const py::list& operands, py::handle request) {
    std::vector<CopyPaths> paths;
    for (const py::handle operand : operands) paths.push_back(convert_paths(operand));
    CopyCall(request).run_copy(connection.get_value(), paths);
  });
}

}  // namespace hlfs
