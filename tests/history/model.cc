#include "history/model.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "common/checksum.h"

namespace hlfs::history {

// One operation in one state.
class Model::Transition {
 public:
  Transition(Model& model, const Step& step, State& state)
      : model_(model),
        step_(step),
        operation_(*step.operation),
        state_(state),
        file_(step.name == kNoCell ? step.file : state.get_value(step.name)),
        replaced_(step.target == kNoCell ? kNoCell : state.get_value(step.target)) {}

  // Where several errors apply, POSIX permits any of them, so each needs only its own condition.
  bool permits_error(ErrorCode code) const {
    const Kind kind = operation_.kind();
    switch (code) {
      case ErrorCode::kNotFound:
        if (kind == CREATE) return !is_named(get_directory(step_.name));
        if (step_.target != kNoCell && !is_named(get_directory(step_.target))) return true;
        if (step_.name != kNoCell) return file_ == kNoCell;
        return (kind == LINK || kind == LIST) && !is_named(file_);
      case ErrorCode::kFileDeleted:
        return step_.file != kNoCell && !is_named(file_);
      case ErrorCode::kExists:
        if (kind == CREATE) return file_ != kNoCell;
        if (kind == SET_XATTR) return operation_.must_create() && has_xattr();
        return (kind == LINK || operation_.must_create()) && replaced_ != kNoCell;
      case ErrorCode::kNotDirectory:
        if (kind == REMOVE_DIRECTORY) return is_non_directory(file_);
        return kind == RENAME && is_directory(file_) && is_non_directory(replaced_);
      case ErrorCode::kIsDirectory:
        if (kind == UNLINK) return is_directory(file_);
        return kind == RENAME && is_non_directory(file_) && is_directory(replaced_);
      case ErrorCode::kNotEmpty:
        if (kind == REMOVE_DIRECTORY) return has_entries(file_);
        return kind == RENAME && replaced_ != file_ && has_entries(replaced_);
      case ErrorCode::kInvalidArgument:
        return kind == RENAME && is_target_below_file();
      case ErrorCode::kNotPermitted:
        return kind == LINK && is_directory(file_);
      case ErrorCode::kNoAttribute:
        return (kind == GET_XATTR || (kind == SET_XATTR && needs_xattr())) && !has_xattr();
      default:
        return false;
    }
  }

  bool apply_create(Cell new_file) {
    if (file_ != kNoCell || state_.get_value(new_file) != 0 || !is_named(get_directory(step_.name))) return false;
    file_ = new_file;
    FileState file{.type = operation_.type(), .mode = operation_.mode(), .link_count = 1};
    if (file.is_directory()) file.parent = get_directory(step_.name);
    file.content.write(0, operation_.length(), operation_.seed());
    state_.set_value(step_.name, file_);
    return store_change(std::move(file));
  }

  bool apply_to_existing_file() {
    if (state_.get_value(file_) == 0) return false;
    if (step_.observed_file != kNoCell && step_.observed_file != file_) return false;
    switch (operation_.kind()) {
      case LOOKUP:
      case GET_ATTRIBUTES:
        return matches_outcome(get_file(file_));
      case LIST:
        return matches_listing();
      case READ:
        return matches_content();
      case GET_XATTR:
        return has_xattr() && get_file(file_).xattrs.at(operation_.xattr_name()) == operation_.outcome().xattr_value();
      case LINK:
        return apply_link();
      case UNLINK:
        return !is_directory(file_) && remove_name(step_.name);
      case REMOVE_DIRECTORY:
        return is_directory(file_) && remove_name(step_.name);
      case RENAME:
        return apply_rename();
      case SET_XATTR:
        return apply_set_xattr();
      default:
        return store_change(get_modified_file());
    }
  }

 private:
  const FileState& get_file(Cell file) const { return model_.get_file_state(state_.get_value(file)); }
  Cell get_directory(Cell entry) const { return model_.history_.get_cell(entry).directory; }
  bool is_named(Cell file) const { return get_file(file).link_count > 0; }
  bool is_directory(Cell file) const { return get_file(file).is_directory(); }
  bool is_non_directory(Cell file) const { return file != kNoCell && !is_directory(file); }
  bool has_xattr() const { return get_file(file_).xattrs.contains(operation_.xattr_name()); }
  bool needs_xattr() const { return operation_.must_replace() || !operation_.has_xattr_value(); }

  bool has_entries(Cell directory) const {
    return std::ranges::any_of(model_.history_.get_cell(directory).entries,
                               [this](Cell entry) { return state_.get_value(entry) != kNoCell; });
  }

  bool is_target_below_file() const {
    if (!is_directory(file_)) return false;
    for (Cell ancestor = get_directory(step_.target); ancestor != kNoCell; ancestor = get_file(ancestor).parent) {
      if (ancestor == file_) return true;
    }
    return false;
  }

  // history/directory_times.h checks the times of a directory.
  bool matches_outcome(const FileState& file) const {
    const ObservedFile& observed = operation_.outcome().file();
    if (observed.has_type() && observed.type() != file.type) return false;
    if (observed.has_mode() && file.mode.value_or(observed.mode()) != observed.mode()) return false;
    if (observed.has_link_count() && observed.link_count() != file.link_count) return false;
    if (file.is_directory()) return true;
    if (observed.has_size() && observed.size() != file.content.get_size()) return false;
    if (observed.has_modify_time() && file.modify_time && file.modify_time != observed.modify_time()) return false;
    if (!observed.has_change_time()) return true;
    return file.change_time ? file.change_time == observed.change_time()
                            : file.minimum_change_time <= observed.change_time();
  }

  bool matches_listing() const {
    auto listed = step_.listed_entries.begin();
    for (const Cell entry : model_.history_.get_cell(file_).entries) {
      const Cell file = state_.get_value(entry);
      if (file == kNoCell) continue;
      if (listed == step_.listed_entries.end() || *listed++ != std::pair(entry, file)) return false;
    }
    return listed == step_.listed_entries.end();
  }

  bool matches_content() const {
    const std::string bytes = get_file(file_).content.read(operation_.offset(), operation_.length());
    return bytes.size() == operation_.outcome().length() && compute_crc32c(bytes) == operation_.outcome().checksum();
  }

  // Stores the operation's own file, which the operation has changed, if the outcome shows that state.
  bool store_change(FileState file) {
    file.change_time.reset();
    if (!matches_outcome(file)) return false;
    const ObservedFile& observed = operation_.outcome().file();
    if (!file.is_directory() && observed.has_modify_time()) file.modify_time = observed.modify_time();
    if (!file.is_directory() && observed.has_change_time()) {
      file.change_time = file.minimum_change_time = observed.change_time();
    }
    state_.set_value(file_, model_.intern_file_state(std::move(file)));
    return true;
  }

  bool remove_name(Cell entry) {
    const Cell cell = state_.get_value(entry);
    if (has_entries(cell)) return false;
    FileState file = get_file(cell);
    --file.link_count;
    file.change_time.reset();
    file.parent = kNoCell;
    state_.set_value(cell, model_.intern_file_state(std::move(file)));
    state_.set_value(entry, kNoCell);
    return true;
  }

  bool apply_link() {
    if (replaced_ != kNoCell || is_directory(file_) || !is_named(file_)) return false;
    if (!is_named(get_directory(step_.target))) return false;
    FileState file = get_file(file_);
    ++file.link_count;
    state_.set_value(step_.target, file_);
    return store_change(std::move(file));
  }

  bool apply_rename() {
    if (replaced_ != kNoCell && operation_.must_create()) return false;
    if (replaced_ == file_) return matches_outcome(get_file(file_));
    if (!is_named(get_directory(step_.target)) || is_target_below_file()) return false;
    if (replaced_ != kNoCell && (is_directory(file_) != is_directory(replaced_) || !remove_name(step_.target))) {
      return false;
    }
    FileState file = get_file(file_);
    if (file.is_directory()) file.parent = get_directory(step_.target);
    state_.set_value(step_.name, kNoCell);
    state_.set_value(step_.target, file_);
    return store_change(std::move(file));
  }

  bool apply_set_xattr() {
    if (has_xattr() ? operation_.must_create() : needs_xattr()) return false;
    FileState file = get_file(file_);
    file.xattrs.erase(operation_.xattr_name());
    if (operation_.has_xattr_value()) file.xattrs[operation_.xattr_name()] = operation_.xattr_value();
    return store_change(std::move(file));
  }

  FileState get_modified_file() const {
    FileState file = get_file(file_);
    Content& content = file.content;
    const Kind kind = operation_.kind();
    if (kind == WRITE) content.write(operation_.offset(), operation_.length(), operation_.seed());
    if (kind == APPEND) content.write(content.get_size(), operation_.length(), operation_.seed());
    if (kind == PUNCH_HOLE) content.punch_hole(operation_.offset(), operation_.length());
    if (operation_.has_size()) content.resize(operation_.size());
    if (operation_.has_mode()) file.mode = operation_.mode();
    if (kind != SET_ATTRIBUTES || operation_.has_size()) file.modify_time.reset();
    if (operation_.has_modify_time() && !file.is_directory()) file.modify_time = operation_.modify_time();
    return file;
  }

  Model& model_;
  const Step& step_;
  const Operation& operation_;
  State& state_;
  Cell file_;
  Cell replaced_;
};

size_t hash_value(const FileState& file) {
  size_t hash = hash_value(file.content);
  boost::hash_combine(hash, std::tuple(file.mode.value_or(0), file.link_count, file.parent,
                                       file.modify_time.value_or(0), file.minimum_change_time));
  boost::hash_combine(hash, file.xattrs);
  return hash;
}

Model::Model(const IndexedHistory& history)
    : history_(history),
      file_states_(1),
      initial_root_value_(intern_file_state({.type = proto::FILE_TYPE_DIRECTORY, .link_count = 1})) {}

bool Model::apply_step(const Step& step, Cell new_file, State& state) {
  Transition transition(*this, step, state);
  if (step.error) return transition.permits_error(*step.error);
  return step.operation->kind() == CREATE ? transition.apply_create(new_file) : transition.apply_to_existing_file();
}

Value Model::intern_file_state(FileState file) {
  const auto [position, is_new] = values_.try_emplace(file, file_states_.size());
  if (is_new) file_states_.push_back(std::move(file));
  return position->second;
}

std::string Model::describe_cell(Cell cell, Value value) const {
  const CellInfo& info = history_.get_cell(cell);
  if (info.kind == CellKind::kEntry) {
    const std::string name = fmt::format("entry {}/{}", history_.get_cell(info.directory).file_id, info.name);
    return value == kNoCell ? name + " is absent"
                            : fmt::format("{} is file {}", name, history_.get_cell(value).file_id);
  }
  if (value == 0) return fmt::format("file {} does not exist", info.file_id);
  const FileState& file = get_file_state(value);
  std::string text = fmt::format("file {}: {} mode={} link_count={} modify_time={} change_time{}{} {}", info.file_id,
                                 proto::FileType_Name(file.type), file.mode.value_or(0), file.link_count,
                                 file.modify_time ? std::to_string(*file.modify_time) : "unknown",
                                 file.change_time ? "=" : ">=", file.minimum_change_time, file.content.describe());
  for (const auto& [name, xattr_value] : file.xattrs) text += fmt::format(" xattr {}={}", name, xattr_value);
  return text;
}

}  // namespace hlfs::history
