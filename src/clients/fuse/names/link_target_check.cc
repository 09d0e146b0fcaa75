#include "fuse/names/link_target_check.h"

#include <optional>

namespace hlfs {
namespace {

// Whether `source` and the name that has just resolved to `file` may never have existed together.
Task<bool> has_source_changed(MountState& mount, const LinkSource& source, const Attributes& file,
                              bool is_revalidation) {
  const bool is_same_file = get_file_id(file) == source.file_id;
  if (is_same_file && file.link_count() == 1) co_return true;
  // A failed revalidation would detach the mounts on the entry.
  if (is_revalidation && !is_same_file) co_return false;
  const Result<Attributes> current = co_await mount.client.lookup(source.name);
  co_return !current || get_file_id(*current) != source.file_id;
}

}  // namespace

Task<bool> should_hide_link_target(MountState& mount, uint32_t thread_id, const Node& parent, const std::string& name,
                                   const Result<Attributes>& file) {
  const SystemCall call = mount.leased_paths.get_call(thread_id);
  ThreadState& thread = mount.threads.get_state(thread_id);
  // should_hide_rename_target has decided about the target of a rename.
  const bool is_rename = thread.rename_lookups && thread.rename_lookups->target;
  if (thread.link_source && (thread.link_source->call != call || is_rename)) thread.link_source.reset();
  const EntryName entry{parent.file_id, name};
  const bool repeats_source = thread.link_source && thread.link_source->name == entry &&
                              (thread.link_source->precedes_search || thread.link_source->is_target);
  if (repeats_source) thread.link_source->is_target = true;
  if (!file || is_rename || thread_id == 0 || (!call.is_link() && !call.is_unknown())) co_return false;

  // The kernel repeats a failed revalidation as a plain lookup.
  const bool is_target = mount.leased_paths.has_found_link_target(thread_id) ||
                         (thread.link_source && thread.link_source->has_refused_target);
  if (thread.link_source && thread.link_source->name == entry) thread.link_source.reset();
  if (std::optional<LinkSource> source = thread.link_source; source && is_target) {
    const Node* node = mount.nodes.find_entry(parent.id, name);
    if (co_await has_source_changed(mount, *source, *file, node != nullptr && node->file_id == file->file_id())) {
      source->has_refused_target = true;
      mount.threads.get_state(thread_id).link_source = std::move(source);
      co_return true;
    }
  }
  if (is_target) {
    mount.threads.get_state(thread_id).link_source.reset();
  } else if (!is_directory(*file) && !(is_symlink(*file) && mount.threads.get_state(thread_id).link_source)) {
    mount.threads.record_link_source(
        thread_id, {.call = call, .name = entry, .file_id = get_file_id(*file), .is_target = repeats_source});
  }
  co_return false;
}

}  // namespace hlfs
