#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "fsck/fsck_report.h"
#include "routing/router.h"

namespace hlfs::fsck {

// Returns a call that a shard executes despite ShardRecord.awaits_rebuild.
ShardCall make_fsck_call(Router& router, Delivery delivery = Delivery::kIdempotent);
// A `file_id` of 0 queries the entries of `names`.
proto::ViewQuery make_query(FileId file_id, std::span<const ReportedName> names = {});
Task<Result<proto::FileView>> fetch_view(Router& router, ShardId shard, proto::ViewQuery query);

struct LocatedView {
  ShardId shard;
  proto::FileView* view = nullptr;

  bool has_inode() const { return view->has_copy() && !view->is_retained(); }
  const proto::Inode& get_inode() const { return view->copy().inode(); }
  bool has_name() const { return has_inode() && get_inode().attributes().link_count() > 0; }
  bool is_directory() const { return get_inode().attributes().type() == proto::FILE_TYPE_DIRECTORY; }
};

// An optimistic transaction. The caller reads views without locks, and edits them. The commit locks the rows of all of
// them at once, and succeeds only if none has changed. So it never acts on a half-resolved change of a client.
class ViewTransaction {
 public:
  explicit ViewTransaction(Router& router) : router_(router) {}

  Router& get_router() { return router_; }
  // The view lives as long as the transaction. Edit at most one view of each row.
  Task<Result<LocatedView>> read_view(ShardId shard, proto::ViewQuery query);
  // Reads the view of the file's birth shard, and follows its forward row. The result has no inode if the file is gone.
  Task<Result<LocatedView>> read_home_view(proto::ViewQuery query);

  // Adds a line of ASCII text about an edit.
  template <class... Arguments>
  void describe_change(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    descriptions_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  const std::vector<std::string>& get_descriptions() const { return descriptions_; }
  bool has_changes() const;
  // Fails with kStaleEntry, and without an effect, if a view is outdated.
  Task<Status> commit_changes();

 private:
  Router& router_;
  std::deque<proto::ViewRewrite> rewrites_;
  std::vector<std::string> descriptions_;
};

std::string describe_name(const ReportedName& name);

}  // namespace hlfs::fsck
