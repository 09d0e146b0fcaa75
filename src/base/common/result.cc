#include "common/result.h"

#include <cerrno>
#include <system_error>

namespace hlfs {
namespace {

struct ErrorDescription {
  ErrorCode code;
  std::string_view name;
  int error_number;
};

constexpr ErrorDescription kDescriptions[] = {
#define HLFS_DESCRIBE_ERROR_CODE(name, value, error_number) {ErrorCode::name, #name, error_number},
    HLFS_ERROR_CODES(HLFS_DESCRIBE_ERROR_CODE)
#undef HLFS_DESCRIBE_ERROR_CODE
};

ErrorDescription find_description(ErrorCode code) {
  for (const ErrorDescription& description : kDescriptions) {
    if (description.code == code) return description;
  }
  return {code, "kUnknownErrorCode", EIO};
}

ErrorCode find_error_code(int error_number) {
  if (error_number == EDQUOT) return ErrorCode::kNoSpace;
  if (error_number == ENOMEM) return ErrorCode::kIoError;  // Callers retry it like any other failure of a device.
  if (error_number == EROFS) return ErrorCode::kIoError;   // The kernel remounts a failed disk read-only.
  for (const ErrorDescription& description : kDescriptions) {
    if (description.error_number == error_number && error_number != EIO && is_permanent(description.code)) {
      return description.code;
    }
  }
  return ErrorCode::kIoError;
}

}  // namespace

Failure make_system_error(int error_number, std::string_view context) {
  return make_error(find_error_code(error_number), "{}: {}", context, std::generic_category().message(error_number));
}

int get_errno(ErrorCode code) { return find_description(code).error_number; }

std::string_view get_error_name(ErrorCode code) { return find_description(code).name.substr(1); }

std::string describe_error(const Error& error) {
  if (!error.message.empty()) return error.message;
  if (is_permanent(error.code)) return std::generic_category().message(get_errno(error.code));
  return std::string(get_error_name(error.code));
}

}  // namespace hlfs
