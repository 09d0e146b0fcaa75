#pragma once

#include "transfer/file_tree.h"

namespace hlfs {

// Opens "-", a pipe or a device, whose content is streamed. The descriptor is not open for any other `path`.
Result<FileDescriptor> open_stream(FileTree& local_tree, const std::string& path, int flags, int standard_descriptor);

// Also streams to a regular file behind a descriptor. A copy would replace it, and later output would be lost.
Result<FileDescriptor> open_output_stream(FileTree& local_tree, const std::string& path);

}  // namespace hlfs
