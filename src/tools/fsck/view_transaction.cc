#include "fsck/view_transaction.h"

#include <algorithm>

#include "fsck/facts.h"

namespace hlfs::fsck {
namespace {

constexpr Duration kCallTimeout = 1min;

}  // namespace

ShardCall make_fsck_call(Router& router, Delivery delivery) {
  ShardCall call = router.make_call(kCallTimeout, delivery);
  call.request.set_is_from_fsck(true);
  return call;
}

proto::ViewQuery make_query(FileId file_id, std::span<const ReportedName> names) {
  proto::ViewQuery query;
  query.set_file_id(file_id);
  for (const ReportedName& name : names) {
    proto::NameReference& reference = *query.add_names();
    reference.set_directory_id(name.directory_id);
    reference.set_name(name.name);
  }
  return query;
}

Task<Result<proto::FileView>> fetch_view(Router& router, ShardId shard, proto::ViewQuery query) {
  ShardCall call = make_fsck_call(router);
  *call.request.mutable_read_view() = std::move(query);
  HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await router.call_shard(shard, call));
  co_return std::move(*reply.mutable_view());
}

Task<Result<LocatedView>> ViewTransaction::read_view(ShardId shard, proto::ViewQuery query) {
  HLFS_CO_TRY_ASSIGN(proto::FileView view, co_await fetch_view(router_, shard, query));
  proto::ViewRewrite& rewrite = rewrites_.emplace_back();
  rewrite.set_shard(shard);
  *rewrite.mutable_query() = std::move(query);
  *rewrite.mutable_desired() = *rewrite.mutable_expected() = std::move(view);
  co_return LocatedView{shard, rewrite.mutable_desired()};
}

Task<Result<LocatedView>> ViewTransaction::read_home_view(proto::ViewQuery query) {
  HLFS_CO_TRY_ASSIGN(const LocatedView birth, co_await read_view(get_birth_shard(FileId{query.file_id()}), query));
  if (birth.has_inode() || !birth.view->has_forward()) co_return birth;
  co_return co_await read_view(ShardId{birth.view->forward().home()}, std::move(query));
}

bool ViewTransaction::has_changes() const {
  return std::ranges::any_of(rewrites_, [](const proto::ViewRewrite& rewrite) {
    return rewrite.expected().SerializeAsString() != rewrite.desired().SerializeAsString();
  });
}

Task<Status> ViewTransaction::commit_changes() {
  ShardCall call = make_fsck_call(router_, Delivery::kExactlyOnce);
  call.request.mutable_rewrite_views()->mutable_rewrites()->Add(rewrites_.begin(), rewrites_.end());
  HLFS_CO_TRY(co_await router_.call_shard(ShardId{rewrites_.front().shard()}, call));
  co_return Status{};
}

std::string describe_name(const ReportedName& name) {
  return fmt::format("directory={:#x} name={}", name.directory_id, quote_bytes(name.name));
}

}  // namespace hlfs::fsck
