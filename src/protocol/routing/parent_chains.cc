#include "routing/parent_chains.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace hlfs {

ParentChains find_parent_chains(FileId source_id, FileId target_id,
                                const std::function<FileId(FileId)>& get_parent_id) {
  boost::unordered_flat_set<FileId> visited_ids;
  // Returns the first id that is not appended: 0, the root, or one that was visited before.
  const auto append_ancestors = [&](FileId directory_id, std::vector<FileId>& chain) {
    while (directory_id != 0 && directory_id != kRootId && visited_ids.insert(directory_id).second) {
      chain.push_back(directory_id);
      directory_id = get_parent_id(directory_id);
    }
    return directory_id;
  };
  ParentChains chains;
  const FileId source_end_id = append_ancestors(source_id, chains.source_ids);
  const FileId target_end_id = append_ancestors(target_id, chains.target_ids);
  const auto common_ancestor = std::ranges::find(chains.source_ids, target_end_id);
  chains.is_connected =
      common_ancestor != chains.source_ids.end() || (source_end_id == kRootId && target_end_id == kRootId);
  chains.source_ids.erase(common_ancestor, chains.source_ids.end());
  return chains;
}

}  // namespace hlfs
