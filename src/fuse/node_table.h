#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "client/types.h"

namespace hlfs {

// Names an inode of the kernel. Never reused.
using NodeId = uint64_t;
inline constexpr NodeId kRootNodeId = 1;

// The content that a node's page cache may hold.
struct PageCacheState {
  uint64_t data_version = 0;
  bool is_older_content_dropped = false;
};

// The latest lookups of a node that followed each other closely.
struct LookupSeries {
  Instant first_time;
  Instant last_time;
  uint64_t count = 0;
};

// A private node is returned by a single lookup, so what the kernel does to its inode affects no other process. The
// name's public node, which the kernel then drops from its tree, returns with the next lookup.
enum class NodeVisibility : uint8_t { kPublic, kPrivate };

// An inode of the kernel. A file has one node per name: the kernel completes a rename between two names of one inode
// without a request, which is wrong if another mount renamed the source to the target between the two lookups.
struct Node : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  NodeId id = 0;
  NodeId parent_id = 0;  // 0 for the root and for a shared node.
  EntryName name;        // Where the file was last found.
  FileId file_id;
  proto::FileType type = proto::FILE_TYPE_REGULAR;
  uint64_t lookup_count = 0;
  LookupSeries lookup_series;               // Directories only.
  Instant cached_until = Instant::min();    // Until then the kernel may resolve the directory without a request.
  Instant uncached_until = Instant::min();  // Until then its entry gets no timeout.
  NodeId public_node_id = 0;                // Of the name of a private node, if it has one.
  Instant changed_at = Instant::min();      // When the latest successful SETATTR began.
  Instant resolved_at = Instant::min();     // The time of the latest lookup; directories only.
  uint32_t handle_count = 0;
  uint32_t page_cache_handle_count = 0;
  std::optional<PageCacheState> page_cache;
  std::optional<uint64_t> locked_data_version;  // The version at which taking a lock last dropped the pages.
  bool has_subdirectory = false;                // A lookup in this directory has found one.
  bool is_private = false;
  bool is_working_directory = false;
  bool is_being_renamed = false;  // A directory, through this mount.
  bool is_deleted = false;        // As far as the PathMonitor has found.
  bool is_name_missing = false;   // The kernel has dropped the entry of `name`.
  bool expects_create = false;    // This mount has created the directory or an entry in it.
};

// The nodes that the kernel knows. A reference stays valid until the kernel forgets the node, which it does not do
// during a request for that node.
class NodeTable {
 public:
  NodeTable();

  Node& get_node(NodeId id);
  Node* find_node(NodeId id);
  Node* find_child(NodeId parent_id, const std::string& name);
  // Like find_child, but null if the kernel has dropped the entry. Otherwise a lookup of the name is a revalidation.
  Node* find_entry(NodeId parent_id, const std::string& name);
  Node* find_public_child(NodeId parent_id, const std::string& name);
  // Whether the kernel still has a directory that it once resolved this name to, and that a lookup has not found again.
  bool has_displaced_directory(NodeId parent_id, const std::string& name);
  // Returns the nodes above `id` in the kernel's tree, without the root.
  std::vector<NodeId> get_ancestor_ids(NodeId id);
  // Without the root.
  size_t get_node_count() const { return nodes_.size() - 1; }

  // Returns the node of `file` under this name, and counts one lookup.
  Node& add_lookup(const Node& parent, const std::string& name, const Attributes& file,
                   NodeVisibility visibility = NodeVisibility::kPublic);
  // The same for the one node of `file` that belongs to no name.
  Node& add_shared_lookup(const Attributes& file);
  void forget_lookups(NodeId id, uint64_t lookup_count);
  // Follows a rename through this mount, for which the kernel moves its own entry.
  void move_node(Node& node, const Node& new_parent, const std::string& new_name);
  // For a failed lookup or a removal, after which the kernel drops its entry.
  void mark_as_missing(NodeId parent_id, const std::string& name);
  // Returns the least recently used node, and makes it the most recently used. Requires get_node_count() > 0.
  Node& rotate_oldest_node();

 private:
  using ChildKey = std::pair<NodeId, std::string>;
  using ChildTable = boost::unordered_flat_map<ChildKey, Node*>;

  ChildTable& select_table(NodeId parent_id, const std::string& name);
  Node& add_lookup(NodeId parent_id, EntryName name, const Attributes& file, NodeVisibility visibility);
  void detach_node(const Node& node);
  void mark_as_used(Node& node);

  NodeId next_id_ = kRootNodeId + 1;
  boost::intrusive::list<Node, boost::intrusive::constant_time_size<false>> nodes_by_use_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<Node>> nodes_;
  // By the hash of the key. One table with all names would stall the mount for 55 ms when it doubles.
  std::array<ChildTable, 64> children_;
  std::set<std::pair<ChildKey, NodeId>> displaced_directories_;  // Another file has taken their name.
};

}  // namespace hlfs
