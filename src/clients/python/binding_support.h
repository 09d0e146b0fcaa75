// What the parts of hlfs._native share.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include "library/blocking_client.h"
#include "library/fork_generation.h"

namespace hlfs {

namespace py = pybind11;

// Accepts str, bytes and os.PathLike, as the os module does.
inline std::string encode_path(py::handle path) {
  PyObject* encoded = nullptr;
  if (PyUnicode_FSConverter(path.ptr(), static_cast<void*>(&encoded)) == 0) throw py::error_already_set();
  return py::reinterpret_steal<py::bytes>(encoded);
}

// OSError's constructor selects the subclass from the errno.
[[noreturn]] inline void raise_error(const Error& error, py::handle path, py::handle second_path) {
  const py::object message = py::bytes(describe_error(error)).attr("decode")("utf-8", "backslashreplace");
  const py::object exception = py::handle(PyExc_OSError)(get_errno(error.code), message, path, py::none(), second_path);
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

// Like py::gil_scoped_release. While the interpreter exits, a daemon thread that requests the GIL gets pthread_exit,
// whose unwinding would abort the process in a destructor. Here the thread sleeps instead, as in Python 3.14.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() {
    try {
      PyEval_RestoreThread(thread_state_);
    } catch (...) {
      while (true) pause();
    }
  }

 private:
  PyThreadState* thread_state_ = PyEval_SaveThread();
};

// Runs `function` without the GIL, and returns the value of its Result.
template <class Function>
auto call_without_gil(Function function, py::handle path = py::none(), py::handle second_path = py::none()) {
  auto result = [&] {
    const GilRelease release;
    return function();
  }();
  if (!result) raise_error(result.error(), path, second_path);
  if constexpr (!std::is_same_v<decltype(result), Status>) return std::move(*result);
}

// Owns an object that needs the client's thread. A forked child has no such thread, so it neither uses nor destroys it.
template <class T>
class ProcessLocal {
 public:
  explicit ProcessLocal(T value) : value_(std::make_unique<T>(std::move(value))) {}
  ProcessLocal(ProcessLocal&&) noexcept = default;
  ~ProcessLocal() {
    if (is_inherited()) std::ignore = value_.release();
    if (!value_) return;
    const GilRelease release;
    value_.reset();
  }

  bool is_inherited() const { return fork_generation_ != get_fork_generation(); }
  T& get_value() const {
    if (is_inherited())
      raise_error({ErrorCode::kBadHandle, "opened by the parent of this forked process"}, py::none(), py::none());
    return *value_;
  }

 private:
  std::unique_ptr<T> value_;
  uint64_t fork_generation_ = get_fork_generation();
};

using ClientConnection = ProcessLocal<BlockingClient>;

}  // namespace hlfs
