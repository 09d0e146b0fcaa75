#pragma once

#include <cerrno>

namespace hlfs {

// Whether a read has failed because the device or the file system cannot return the stored data. A direct read passes
// on the device's status, such as ENODATA for a medium error; a buffered one gives EIO for all of them.
constexpr bool is_unreadable_data_error(int error_number) {
  return error_number == EIO || error_number == ENODATA || error_number == EILSEQ || error_number == EREMOTEIO ||
         error_number == EBADMSG || error_number == EUCLEAN;
}

}  // namespace hlfs
