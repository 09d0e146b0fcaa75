// The sequential specification of the file system.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "history/content.h"
#include "history/indexed_history.h"

namespace hlfs::history {

// The value of a cell. Every cell but the root's starts at 0.
using Value = uint32_t;

struct FileState {
  proto::FileType type = proto::FILE_TYPE_REGULAR;
  std::optional<uint32_t> mode;  // Unknown for the root.
  uint64_t link_count = 0;
  Cell parent = kNoCell;  // For a directory.
  // A time is known only if a reply has shown it since the last operation that changed it.
  std::optional<int64_t> modify_time;
  std::optional<int64_t> change_time;
  int64_t minimum_change_time = 0;
  Content content;
  std::map<std::string, std::string> xattrs;

  bool is_directory() const { return type == proto::FILE_TYPE_DIRECTORY; }
  bool operator==(const FileState&) const = default;
  friend size_t hash_value(const FileState& file);
};

class State {
 public:
  virtual ~State() = default;
  virtual Value get_value(Cell cell) const = 0;
  virtual void set_value(Cell cell, Value value) = 0;
};

class Model {
 public:
  explicit Model(const IndexedHistory& history);

  Value get_initial_root_value() const { return initial_root_value_; }
  // Returns whether `step` can have its recorded outcome in `state`, and applies it. `new_file` is one of
  // step.new_files. If the result is false, `state` is unspecified, unless the step only reads.
  bool apply_step(const Step& step, Cell new_file, State& state);

  // `value` is the value of a file's cell. 0 gives a file without names.
  const FileState& get_file_state(Value value) const { return file_states_[value]; }
  std::string describe_cell(Cell cell, Value value) const;

 private:
  class Transition;

  Value intern_file_state(FileState file);

  const IndexedHistory& history_;
  std::deque<FileState> file_states_;
  boost::unordered_flat_map<FileState, Value> values_;
  Value initial_root_value_;
};

}  // namespace hlfs::history
