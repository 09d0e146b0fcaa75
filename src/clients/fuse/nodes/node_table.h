// What the kernel knows: its inodes (nodes) and its directory entries.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "client/types.h"
#include "fuse/content/node_content_state.h"
#include "fuse/nodes/reported_permissions.h"

namespace hlfs {

// Names an inode of the kernel. Never reused.
using NodeId = uint64_t;
inline constexpr NodeId kRootNodeId = 1;

// A private node is returned by a single lookup, so what the kernel does to its inode affects no other process. The
// kernel drops the entry of the public node for it, which returns with the next lookup. No private node has pages.
enum class NodeVisibility : uint8_t { kPublic, kPrivate };

// What is known about the references through which processes reach a node without a lookup. Each implies the lower
// ones. kUsed: only a system call in progress or an open file may need the node. kPossible: a call may have left a
// reference that the mount does not see.
enum class ReferenceLevel : uint8_t { kNone, kUsed, kPossible, kHeld, kWorkingDirectory };

struct Node;

// A name that the kernel may have in its cache. A lookup of it is then a revalidation.
struct KernelEntry {
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  template <Hook KernelEntry::* member>
  using List = boost::intrusive::list<KernelEntry, boost::intrusive::member_hook<KernelEntry, Hook, member>,
                                      boost::intrusive::constant_time_size<false>>;

  NodeId parent_id = 0;
  std::string name;
  Node* node = nullptr;
  Hook node_hook;
  Hook usage_hook;
};

// An inode of the kernel. A file has one public node for all its names. A directory has one for each name under which
// it was found, because the kernel fails a lookup that would move its entry during any rename between directories.
struct Node {
  bool is_directory() const { return type == proto::FILE_TYPE_DIRECTORY; }

  NodeId id = 0;
  FileId file_id;
  proto::FileType type = proto::FILE_TYPE_REGULAR;
  std::string symlink_target;
  bool is_private = false;
  uint64_t lookup_count = 0;
  KernelEntry::List<&KernelEntry::node_hook> entries;

  // As of the latest lookup or rename.
  NodeId parent_id = 0;  // 0 for the root.
  EntryName name;
  int64_t change_time = 0;             // The highest one in a reply with an entry or with changed permissions.
  uint64_t latest_removal_number = 0;  // NodeTable::get_removal_count() after the latest removal of one of its entries.

  ReportedPermissions permissions;
  NodeContentState content;
  uint32_t kernel_link_count = 1;                // Belongs to LinkCounts.
  bool may_have_lower_link_count = false;        // The kernel may have discarded a reply that raised it.
  uint32_t minimum_link_count = 0;               // The kernel has at least this, whichever replies it has discarded.
  std::array<uint32_t, 4> reference_expiries{};  // Belongs to NodeReferences.

  // Directories only.
  bool is_being_changed = false;  // A rename or rmdir through this mount is in progress.
  bool is_deleted = false;
  bool expects_create = false;  // This mount has created the directory or an entry in it.
};

// A reference to a node stays valid until the kernel forgets it, which it does not do during a request for that node.
class NodeTable {
 public:
  explicit NodeTable(uint64_t id_offset = 0);

  Node& get_node(NodeId id);
  Node* find_node(NodeId id);
  // Returns the public node of a file other than a directory, or null.
  Node* find_file(FileId file_id);
  // Returns all nodes of a file of any type.
  std::vector<Node*> find_nodes(FileId file_id);
  // Returns the public node of a directory under this name, also if the kernel has dropped its entry, or null.
  Node* find_directory(NodeId parent_id, const std::string& name, FileId file_id);
  // Returns the node of the kernel's entry, or null.
  Node* find_entry(NodeId parent_id, const std::string& name);
  // Returns the public directory nodes that the kernel once resolved this name to, and whose entry it has dropped.
  std::vector<Node*> find_displaced_directories(NodeId parent_id, const std::string& name);
  // Whether a public directory node has this parent.
  bool has_subdirectory(NodeId parent_id) const;
  // Returns the nodes that the kernel passes when it resolves `names` from the root, as far as it has entries.
  std::vector<Node*> find_path(const std::vector<std::string>& names);
  // Returns the node `id`, if it exists, and then those above it in the kernel's tree.
  std::vector<Node*> get_path_to_root(NodeId id);
  // Returns the path of a node below the mount point, as of the latest lookups.
  std::string get_path(NodeId id);
  // Whether `id` is `ancestor_id` or below it.
  bool is_within(NodeId id, NodeId ancestor_id);
  size_t get_entry_count() const { return entry_count_; }
  // Returns the number of entries that have been removed so far.
  uint64_t get_removal_count() const { return removal_count_; }
  // Whether the kernel may have newer attributes than `file`, which is no directory, and was requested at
  // `removal_count`. It discards a reply only if it has changed the inode since its own request.
  bool may_be_overtaken(const Attributes& file, uint64_t removal_count);

  // Returns the node for a reply with `file` under this name, and counts one lookup.
  Node& add_lookup(const Node& parent, const std::string& name, const Attributes& file,
                   NodeVisibility visibility = NodeVisibility::kPublic);
  void forget_lookups(NodeId id, uint64_t lookup_count);
  // Follows the kernel's move of the entry of `node` that has `name`.
  void move_entry(Node& node, NodeId parent_id, const std::string& name, const Node& new_parent,
                  const std::string& new_name);
  // Records an entry of `node`. Its `name` and `parent_id` stay.
  void add_entry(Node& node, NodeId parent_id, const std::string& name);
  // For a failed lookup or a removal, after which the kernel drops its entry.
  void remove_entry(NodeId parent_id, const std::string& name);
  // Returns the least recently used entry, and makes it the most recently used. Requires get_entry_count() > 0.
  const KernelEntry& rotate_oldest_entry();

 private:
  using EntryKey = std::pair<NodeId, std::string>;
  using EntryTable = boost::unordered_flat_map<EntryKey, std::unique_ptr<KernelEntry>>;

  EntryTable& select_table(NodeId parent_id, const std::string& name);
  Node& create_node(const Attributes& file, NodeVisibility visibility);
  void set_name(Node& node, const Node& parent, const std::string& name);
  void remove_from_index(const Node& node);

  NodeId next_id_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<Node>> nodes_;
  boost::unordered_flat_map<FileId, Node*> public_files_;
  std::map<std::pair<EntryKey, FileId>, Node*> public_directories_;
  std::set<std::pair<FileId, NodeId>> other_node_ids_;  // Of the nodes that public_files_ lacks.
  KernelEntry::List<&KernelEntry::usage_hook> entries_by_use_;
  // By the hash of the key. One table with all names would stall the mount for 55 ms when it doubles.
  std::array<EntryTable, 64> entries_;
  size_t entry_count_ = 0;
  uint64_t removal_count_ = 0;
};

}  // namespace hlfs
