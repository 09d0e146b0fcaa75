#include "history/workload/operations.h"

namespace hlfs::history {
namespace {

void set_name(Name& name, const EntryName& value) {
  name.set_directory_id(value.directory_id);
  name.set_name(value.name);
}

Operation make_name_operation(Kind kind, const EntryName& name) {
  Operation operation;
  operation.set_kind(kind);
  set_name(*operation.mutable_name(), name);
  return operation;
}

Operation make_file_operation(Kind kind, FileId file_id, uint64_t offset = 0, uint64_t length = 0, uint64_t seed = 0) {
  Operation operation;
  operation.set_kind(kind);
  operation.set_file_id(file_id);
  operation.set_offset(offset);
  operation.set_length(length);
  operation.set_seed(seed);
  return operation;
}

Operation make_typed_create(const EntryName& name, proto::FileType type, uint32_t mode) {
  Operation operation = make_name_operation(CREATE, name);
  operation.set_type(type);
  operation.set_mode(mode);
  return operation;
}

Operation add_target(Operation operation, const EntryName& target) {
  set_name(*operation.mutable_target(), target);
  return operation;
}

}  // namespace

Operation make_lookup(const EntryName& name) { return make_name_operation(LOOKUP, name); }

Operation make_create(const EntryName& name, uint64_t length, uint64_t seed) {
  Operation operation = make_typed_create(name, proto::FILE_TYPE_REGULAR, 0644);
  operation.set_length(length);
  operation.set_seed(seed);
  return operation;
}

Operation make_create_directory(const EntryName& name) {
  return make_typed_create(name, proto::FILE_TYPE_DIRECTORY, 0755);
}

Operation make_create_symlink(const EntryName& name) { return make_typed_create(name, proto::FILE_TYPE_SYMLINK, 0777); }

Operation make_link(const EntryName& source, const EntryName& target) {
  return add_target(make_name_operation(LINK, source), target);
}

Operation make_link(FileId file_id, const EntryName& target) {
  return add_target(make_file_operation(LINK, file_id), target);
}

Operation make_unlink(const EntryName& name) { return make_name_operation(UNLINK, name); }
Operation make_remove_directory(const EntryName& name) { return make_name_operation(REMOVE_DIRECTORY, name); }

Operation make_rename(const EntryName& source, const EntryName& target, RenameMode mode) {
  Operation operation = add_target(make_name_operation(RENAME, source), target);
  operation.set_must_create(mode == RenameMode::kNoReplace);
  return operation;
}

Operation make_list(FileId directory_id) { return make_file_operation(LIST, directory_id); }
Operation make_get_attributes(FileId file_id) { return make_file_operation(GET_ATTRIBUTES, file_id); }

Operation make_set_mode(FileId file_id, uint32_t mode) {
  Operation operation = make_file_operation(SET_ATTRIBUTES, file_id);
  operation.set_mode(mode);
  return operation;
}

Operation make_set_modify_time(FileId file_id, Timestamp time) {
  Operation operation = make_file_operation(SET_ATTRIBUTES, file_id);
  operation.set_modify_time(time);
  return operation;
}

Operation make_truncate(FileId file_id, uint64_t size) {
  Operation operation = make_file_operation(SET_ATTRIBUTES, file_id);
  operation.set_size(size);
  return operation;
}

Operation make_read(FileId file_id, uint64_t offset, uint64_t length) {
  return make_file_operation(READ, file_id, offset, length);
}

Operation make_write(FileId file_id, uint64_t offset, uint64_t length, uint64_t seed) {
  return make_file_operation(WRITE, file_id, offset, length, seed);
}

Operation make_append(FileId file_id, uint64_t length, uint64_t seed) {
  return make_file_operation(APPEND, file_id, 0, length, seed);
}

Operation make_punch_hole(FileId file_id, uint64_t offset, uint64_t length) {
  return make_file_operation(PUNCH_HOLE, file_id, offset, length);
}

Operation make_get_xattr(FileId file_id, const std::string& name) {
  Operation operation = make_file_operation(GET_XATTR, file_id);
  operation.set_xattr_name(name);
  return operation;
}

Operation make_set_xattr(FileId file_id, const std::string& name, const std::optional<std::string>& value) {
  Operation operation = make_file_operation(SET_XATTR, file_id);
  operation.set_xattr_name(name);
  if (value) operation.set_xattr_value(*value);
  return operation;
}

}  // namespace hlfs::history
