// The semantics of the mount, independent of libfuse. Each part has one method for each of its FUSE requests.
#pragma once

#include "fuse/content/open_file_table.h"
#include "fuse/content/open_operations.h"
#include "fuse/names/name_changes.h"
#include "fuse/names/name_lookup.h"
#include "fuse/nodes/attribute_operations.h"
#include "fuse/session/mount_state.h"

namespace hlfs {

// Runs on the client's thread. Destroy its tasks before it.
class MountedFileSystem {
 public:
  MountedFileSystem(Client& client, KernelCache& kernel_cache, ProcessInspector& processes, FileSystemOptions options)
      : state_(client, kernel_cache, processes, options) {}

  // Sets the hooks through which other clients' changes of directories wait for the kernel's entries. The client exists
  // before and after this object, so they read `file_system`, which is null at those times.
  static void set_client_hooks(ClientOptions& options, MountedFileSystem* const& file_system);

  MountState& get_state() { return state_; }
  NameLookup& get_name_lookup() { return name_lookup_; }
  NameChanges& get_name_changes() { return name_changes_; }
  AttributeOperations& get_attribute_operations() { return attribute_operations_; }
  OpenOperations& get_open_operations() { return open_operations_; }
  OpenFileTable& get_open_files() { return open_files_; }

 private:
  MountState state_;
  NameLookup name_lookup_{state_};
  NameChanges name_changes_{state_};
  OpenFileTable open_files_{state_.client, state_.kernel_cache, state_.processes, state_.nodes};
  AttributeOperations attribute_operations_{state_, open_files_.get_truncations()};
  OpenOperations open_operations_{state_, name_lookup_, name_changes_, open_files_};
  TaskScope change_waits_;  // Of the client's hook, which may outlive this object.
};

}  // namespace hlfs
