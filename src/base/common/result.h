// Error codes, Result<T> and the macros that propagate an error.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

// X(name, wire value, errno). The wire values are part of the protocol and of stored client records.
#define HLFS_ERROR_CODES(X)                                                                          \
  /* Permanent failures: the operation changed nothing. */                                           \
  X(kNotFound, 1, ENOENT)                                                                            \
  X(kExists, 2, EEXIST)                                                                              \
  X(kNotDirectory, 3, ENOTDIR)                                                                       \
  X(kIsDirectory, 4, EISDIR)                                                                         \
  X(kNotEmpty, 5, ENOTEMPTY)                                                                         \
  X(kInvalidArgument, 6, EINVAL)                                                                     \
  X(kNameTooLong, 7, ENAMETOOLONG)                                                                   \
  X(kOutOfMemory, 40, ENOMEM)                                                                        \
  X(kNoSpace, 8, ENOSPC)                                                                             \
  X(kAccessDenied, 9, EACCES)                                                                        \
  X(kNotPermitted, 10, EPERM)                                                                        \
  X(kNoAttribute, 11, ENODATA)                                                                       \
  X(kTooLarge, 12, E2BIG)                                                                            \
  X(kFileTooLarge, 13, EFBIG)                                                                        \
  X(kSymlinkLoop, 14, ELOOP)                                                                         \
  X(kFileDeleted, 15, ESTALE) /* The file id no longer has an inode. */                              \
  X(kNotSupported, 16, EOPNOTSUPP)                                                                   \
  X(kBusy, 17, EBUSY)                                                                                \
  X(kWouldBlock, 18, EAGAIN) /* Another owner holds a conflicting file lock. */                      \
  X(kLockLost, 19, EIO)                                                                              \
  X(kBadHandle, 20, EBADF)                                                                           \
  X(kPastEndOfFile, 21, ENXIO)                                                                       \
  X(kCorruption, 22, EIO)                                                                            \
  X(kIoError, 23, EIO)                                                                               \
  X(kUnauthenticated, 24, EACCES)                                                                    \
  X(kUnknownVersion, 25, EPROTO)                                                                     \
  X(kSnapshotExpired, 26, ESTALE) /* The snapshot of a listing is gone. */                           \
  X(kCanceled, 27, EINTR)                                                                            \
  X(kUnexpectedFile, 28, ESTALE) /* A name does not refer to the file id that the caller expects. */ \
  X(kWriteFenced, 29, EIO)       /* A late write would replace a later change of another client. */  \
  X(kReadOnly, 50, EROFS)                                                                            \
  X(kSnapshotDeleted, 51, ESTALE) /* The snapshot of the file system that the client reads. */       \
  /* Retryable refusals: the request was not executed. */                                            \
  X(kUnreachable, 64, EHOSTUNREACH) /* The request was never sent. */                                \
  X(kNotLeader, 65, EAGAIN)         /* redirect.target: the leader's server, if known. */            \
  X(kStaleLayout, 66, EAGAIN)       /* redirect: the bucket's shard and the directory's epoch. */    \
  X(kMoved, 67, EAGAIN)             /* redirect.target: the next shard to ask for the inode. */      \
  X(kStaleEntry, 68, EAGAIN)        /* The name no longer refers to the expected file. */            \
  X(kConflict, 69, EAGAIN)                                                                           \
  X(kOverloaded, 70, EAGAIN)                                                                         \
  X(kRecordsExpired, 71, EAGAIN)   /* The request predates the shard's oldest client record. */      \
  X(kLeaseUnconfirmed, 72, ESTALE) /* A lease on which the request relies may have expired. */       \
  X(kRequestExpired, 80, EAGAIN)   /* See routing/request_expiry.h. */                               \
  /* Unknown outcome: the request may have been executed. */                                         \
  X(kTimeout, 128, EIO)                                                                              \
  X(kInterrupted, 129, EIO) /* The connection or the leadership ended before the reply. */           \
  X(kOutcomeUnknown, 130, EIO)

namespace hlfs {

enum class ErrorCode : uint8_t {
#define HLFS_DECLARE_ERROR_CODE(name, value, error_number) name = (value),
  HLFS_ERROR_CODES(HLFS_DECLARE_ERROR_CODE)
#undef HLFS_DECLARE_ERROR_CODE
};

constexpr bool is_outcome_unknown(ErrorCode code) { return code >= ErrorCode::kTimeout; }
constexpr bool is_refusal(ErrorCode code) { return code >= ErrorCode::kUnreachable && !is_outcome_unknown(code); }
constexpr bool is_permanent(ErrorCode code) { return code < ErrorCode::kUnreachable; }

// Where to retry a refused request. The error code defines the meaning of the fields.
struct Redirect {
  uint32_t target = 0;
  uint32_t epoch = 0;
  uint32_t narrow_bucket_count = 0;
  std::optional<uint32_t> anchor_bucket;
};

struct Error {
  ErrorCode code;
  std::string message;
  std::optional<Redirect> redirect;
};

template <class T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;
using Failure = tl::unexpected<Error>;

inline Failure make_error(ErrorCode code) { return Failure(Error{code}); }
inline Failure make_redirect(ErrorCode code, Redirect redirect) { return Failure(Error{code, {}, redirect}); }
template <class... Arguments>
Failure make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Failure(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}
// Returns the error for a failed system call; the message is "`context`: " and the text of `error_number`.
Failure make_system_error(int error_number, std::string_view context);

template <class T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

int get_errno(ErrorCode code);
std::string_view get_error_name(ErrorCode code);
// Returns the message, or a description of the code if there is none.
std::string describe_error(const Error& error);

}  // namespace hlfs

#define HLFS_CONCATENATE_TOKENS(left, right) left##right
#define HLFS_CONCATENATE(left, right) HLFS_CONCATENATE_TOKENS(left, right)
// NOLINTBEGIN(bugprone-macro-parentheses): the parameters are keywords and declarations.
#define HLFS_PROPAGATE(keyword, ...)                                                                          \
  do {                                                                                                        \
    if (auto try_result = (__VA_ARGS__); !try_result) keyword ::hlfs::Failure(std::move(try_result.error())); \
  } while (false)
#define HLFS_PROPAGATE_OR_ASSIGN(keyword, result, target, ...)     \
  auto result = (__VA_ARGS__);                                     \
  if (!result) keyword ::hlfs::Failure(std::move(result.error())); \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

// Return the error of a Result from the enclosing function (HLFS_TRY) or coroutine (HLFS_CO_TRY). The _ASSIGN forms
// otherwise assign the value to `target`, which may be a declaration.
#define HLFS_TRY(...) HLFS_PROPAGATE(return, __VA_ARGS__)
#define HLFS_CO_TRY(...) HLFS_PROPAGATE(co_return, __VA_ARGS__)
#define HLFS_TRY_ASSIGN(target, ...) \
  HLFS_PROPAGATE_OR_ASSIGN(return, HLFS_CONCATENATE(try_result_, __COUNTER__), target, __VA_ARGS__)
#define HLFS_CO_TRY_ASSIGN(target, ...) \
  HLFS_PROPAGATE_OR_ASSIGN(co_return, HLFS_CONCATENATE(try_result_, __COUNTER__), target, __VA_ARGS__)
