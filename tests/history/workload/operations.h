// Builds the requests of a history.
#pragma once

#include <optional>
#include <string>

#include "client/types.h"
#include "history/history.h"

namespace hlfs::history {

Operation make_lookup(const EntryName& name);
// The content is generate_content(seed, length).
Operation make_create(const EntryName& name, uint64_t length = 0, uint64_t seed = 0);
Operation make_create_directory(const EntryName& name);
Operation make_create_symlink(const EntryName& name);
Operation make_link(const EntryName& source, const EntryName& target);
Operation make_link(FileId file_id, const EntryName& target);
Operation make_unlink(const EntryName& name);
Operation make_remove_directory(const EntryName& name);
Operation make_rename(const EntryName& source, const EntryName& target, RenameMode mode = RenameMode::kReplace);
Operation make_list(FileId directory_id);
Operation make_get_attributes(FileId file_id);
Operation make_set_mode(FileId file_id, uint32_t mode);
Operation make_set_modify_time(FileId file_id, Timestamp time);
Operation make_truncate(FileId file_id, uint64_t size);
// A read or a write is atomic only within one block of kTransferBlockBytes.
Operation make_read(FileId file_id, uint64_t offset, uint64_t length);
Operation make_write(FileId file_id, uint64_t offset, uint64_t length, uint64_t seed);
Operation make_append(FileId file_id, uint64_t length, uint64_t seed);
Operation make_punch_hole(FileId file_id, uint64_t offset, uint64_t length);
Operation make_get_xattr(FileId file_id, const std::string& name);
// Removes the attribute if `value` is absent.
Operation make_set_xattr(FileId file_id, const std::string& name, const std::optional<std::string>& value);

inline EntryName get_entry_name(const Name& name) { return {FileId{name.directory_id()}, name.name()}; }
inline FileId get_file_id(const Outcome& outcome) { return FileId{outcome.file().file_id()}; }

}  // namespace hlfs::history
