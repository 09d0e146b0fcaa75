// The requests that open files and directories.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <string>

#include "fuse/content/open_file_table.h"
#include "fuse/names/directory_stream.h"
#include "fuse/names/name_changes.h"
#include "fuse/names/name_lookup.h"

namespace hlfs {

struct CreatedFile {
  NodeEntry entry;
  FileHandle* handle = nullptr;
};

// Parameters named `flags` are those of open(2).
class OpenOperations {
 public:
  OpenOperations(MountState& mount, NameLookup& name_lookup, NameChanges& name_changes, OpenFileTable& open_files)
      : mount_(mount), name_lookup_(name_lookup), name_changes_(name_changes), open_files_(open_files) {}

  Task<Result<FileHandle*>> open_file(Caller caller, NodeId node_id, int flags);
  Task<Result<CreatedFile>> create_file(Caller caller, NodeId parent_id, std::string name, NewFile file, int flags);
  Task<Result<DirectoryStream*>> open_directory(Caller caller, NodeId node_id);
  void release_directory(NodeId node_id, DirectoryStream* stream);

 private:
  // For a file that another mount has created between the kernel's lookup and its CREATE request.
  Task<Result<std::unique_ptr<OpenFile>>> open_unchecked_file(const Caller& caller, const Node& parent,
                                                              const Attributes& file, int flags);

  MountState& mount_;
  NameLookup& name_lookup_;
  NameChanges& name_changes_;
  OpenFileTable& open_files_;
  boost::unordered_flat_map<DirectoryStream*, std::unique_ptr<DirectoryStream>> streams_;
};

}  // namespace hlfs
