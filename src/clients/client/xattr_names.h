// The namespaces of extended attributes.
#pragma once

#include <string_view>

#include "common/result.h"

namespace hlfs {

inline constexpr std::string_view kUserPrefix = "user.";
inline constexpr std::string_view kTrustedPrefix = "trusted.";

// Access control lists and security labels would be stored without being enforced.
inline Status check_xattr_namespace(std::string_view name) {
  if (name.starts_with(kUserPrefix) || name.starts_with(kTrustedPrefix)) return {};
  return make_error(ErrorCode::kNotSupported, "an xattr name must begin with 'user.' or 'trusted.'");
}

}  // namespace hlfs
