#include "history/directory_times.h"

#include <map>
#include <vector>

namespace hlfs::history {
namespace {

// What happened to one directory between two observations.
struct Changes {
  bool may_change_entry = false;
  bool must_change_entry = false;
  bool may_set_modify_time = false;
  bool may_change_inode = false;
};

bool is_observation(const Operation& operation) {
  const ObservedFile& file = operation.outcome().file();
  const bool is_exact = operation.kind() == GET_ATTRIBUTES || operation.has_modify_time();
  return is_exact && file.type() == proto::FILE_TYPE_DIRECTORY && file.has_modify_time() && file.has_change_time() &&
         file.link_count() > 0;
}

bool precedes(const Operation& first, const Operation& second, Duration clock_error) {
  return get_effect(first) != Effect::kMayWrite && first.return_time() + clock_error.count() < second.invoke_time();
}

// A rename between two names of one file changes nothing.
bool may_be_redundant(const Operation& operation) {
  return operation.kind() == RENAME &&
         (operation.outcome().file().link_count() != 1 || operation.name().name() == operation.target().name());
}

Changes find_changes(const std::vector<const Operation*>& mutations, const Operation& first, const Operation& second,
                     Duration clock_error) {
  const uint64_t directory_id = second.file_id();
  Changes changes;
  for (const Operation* mutation : mutations) {
    const bool names_entry = (mutation->kind() != LINK && mutation->name().directory_id() == directory_id) ||
                             mutation->target().directory_id() == directory_id;
    const bool may_rename = mutation->kind() == RENAME &&
                            (!mutation->outcome().has_file() || mutation->outcome().file().file_id() == directory_id);
    if (mutation == &first || (!names_entry && !may_rename && mutation->file_id() != directory_id)) continue;
    if (precedes(*mutation, first, clock_error) || precedes(second, *mutation, clock_error)) continue;
    changes.may_change_entry |= names_entry;
    changes.must_change_entry |= names_entry && !may_be_redundant(*mutation) &&
                                 precedes(first, *mutation, clock_error) && precedes(*mutation, second, clock_error);
    changes.may_set_modify_time |= mutation->has_modify_time();
    changes.may_change_inode = true;
  }
  return changes;
}

// Returns the violated rule, or null.
const char* compare_times(const ObservedFile& first, const ObservedFile& second, const Changes& changes) {
  const bool has_same_modify_time = first.modify_time() == second.modify_time();
  if (second.change_time() < first.change_time()) return "change_time has decreased";
  if (second.change_time() != first.change_time() && !changes.may_change_inode) return "change_time has no cause";
  if (second.change_time() == first.change_time() && changes.must_change_entry) return "change_time lacks a change";
  if (changes.may_set_modify_time) return nullptr;
  if (!has_same_modify_time && !changes.may_change_entry) return "modify_time has no cause";
  return has_same_modify_time && changes.must_change_entry ? "modify_time lacks a change" : nullptr;
}

}  // namespace

std::string find_wrong_directory_time(const History& history, Duration clock_error) {
  std::map<uint64_t, std::vector<const Operation*>> observations_by_directory;
  std::vector<const Operation*> mutations;
  for (const Operation& operation : history) {
    if (is_observation(operation)) observations_by_directory[operation.file_id()].push_back(&operation);
    if (get_effect(operation) >= Effect::kWrites) mutations.push_back(&operation);
  }
  for (const auto& [directory_id, observations] : observations_by_directory) {
    for (const Operation* second : observations) {
      const Operation* first = nullptr;
      for (const Operation* other : observations) {
        const bool is_later = first == nullptr || other->invoke_time() > first->invoke_time();
        if (is_later && precedes(*other, *second, clock_error)) first = other;
      }
      if (first == nullptr) continue;
      const Changes changes = find_changes(mutations, *first, *second, clock_error);
      if (const char* rule = compare_times(first->outcome().file(), second->outcome().file(), changes)) {
        return fmt::format("directory {}: {}\n  {}\n  {}\n", directory_id, rule, format_operation(*first),
                           format_operation(*second));
      }
    }
  }
  return {};
}

}  // namespace hlfs::history
