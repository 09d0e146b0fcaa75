#include "fuse/names/rename_target_check.h"

#include <utility>

#include "fuse/caller/path_arguments.h"

namespace hlfs {
namespace {

bool has_last_component(const std::string& path, const std::string& name) {
  const std::vector<std::string_view> components = split_path(path);
  return !components.empty() && components.back() == name;
}

}  // namespace

Task<bool> should_hide_rename_target(MountState& mount, uint32_t thread_id, const Node& parent, const std::string& name,
                                     const Result<Attributes>& file) {
  std::optional<RenameLookups> lookups = std::exchange(mount.threads.get_state(thread_id).rename_lookups, {});
  const SystemCall call = mount.leased_paths.get_call(thread_id);
  if (!call.may_rename()) co_return false;
  std::vector<std::string> paths = co_await mount.leased_paths.read_call_paths(thread_id);
  const EntryName entry{parent.file_id, name};
  const FileId file_id = file ? get_file_id(*file) : FileId{};
  if (lookups && (lookups->call != call || lookups->paths != paths)) lookups.reset();
  // No rename changes the type of a name, so it was missing between the two lookups. That holds for either operand.
  if (lookups && lookups->source == entry && paths.size() == 2 && has_last_component(paths[1], name) &&
      (!file || lookups->is_source_directory != is_directory(*file))) {
    mount.threads.get_state(thread_id).rename_lookups = lookups;
    co_return file.has_value();
  }
  // Only a rename looks up two names without a GETATTR between them, so this needs no readable call.
  if (!lookups || lookups->source == entry || lookups->target.value_or(entry) != entry) {
    if (file) {
      mount.threads.get_state(thread_id).rename_lookups =
          RenameLookups{call, std::move(paths), entry, file_id, file->change_time(), is_directory(*file)};
    }
    co_return false;
  }
  lookups->target = entry;
  mount.threads.get_state(thread_id).rename_lookups = lookups;
  if (!file) co_return false;
  if (!call.is_exclusive_rename() && !call.is_unknown() && lookups->is_source_directory == is_directory(*file))
    co_return false;
  if (file_id == lookups->source_id && (is_directory(*file) || file->link_count() == 1)) co_return true;
  // The call holds the parent's lock, so this entry precedes the source's lookup. It may have mounts below it.
  if (const Node* node = mount.nodes.find_entry(parent.id, name); node != nullptr && node->file_id == file_id)
    co_return false;
  const Result<Attributes> source = co_await mount.client.lookup(lookups->source);
  co_return !source || get_file_id(*source) != lookups->source_id ||
      (!is_directory(*source) && source->change_time() != lookups->source_change_time);
}

}  // namespace hlfs
