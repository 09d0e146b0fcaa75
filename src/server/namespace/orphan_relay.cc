#include "namespace/orphan_relay.h"

#include "namespace/inode.h"
#include "routing/orphan_blocks.h"

namespace hlfs {
namespace {

constexpr int kListPageSize = 1024;
constexpr int kPollPageSize = 16384;

}  // namespace

Status handle_list_orphans(Shard& shard, Request& request) {
  proto::OrphanPage& page = *request.reply.mutable_orphans();
  // The next leader may give an index that is not applied yet to another orphan.
  const uint64_t end_index = shard.leadership.get_applied_index() + 1;
  const uint64_t first_index = std::min(request.message.list_orphans().first_index(), end_index);
  page.set_next_position(end_index);
  uint64_t last_index = 0;
  request.rows.scan(make_queue_key(Queue::kOrphan, {first_index, FileId{}}),
                    make_queue_key(Queue::kOrphan, {end_index, FileId{}}),
                    [&](std::string_view key, std::string_view /*value*/) {
                      const QueueItem item = parse_queue_key(key);
                      if (page.file_ids_size() >= kListPageSize && item.order != last_index) {
                        page.set_next_position(item.order);
                        page.set_has_more(true);
                        return false;
                      }
                      last_index = item.order;
                      page.add_file_ids(item.file_id);
                      return true;
                    });
  return {};
}

Status handle_renew_orphans(NamespaceShard& shard, Request& request) {
  proto::RenewOrphansReply& reply = *request.reply.mutable_renew_orphans();
  for (const uint64_t id : request.message.renew_orphans().file_ids()) {
    const FileId file_id{id};
    if (!shard.locks.is_readable(make_inode_lock(file_id))) {
      reply.add_skipped_ids(file_id);
      continue;
    }
    if (const Result<Inode> inode = locate_inode(shard, request.rows, file_id)) {
      // All mounts share this handle. One with the sender's id would also keep its locks and its delegation.
      shard.handles.renew(file_id, /*client_id=*/0, nullptr);
    } else if (has_error(inode, ErrorCode::kFileDeleted)) {
      reply.add_deleted_ids(file_id);
    } else {
      reply.add_skipped_ids(file_id);
    }
  }
  return {};
}

Status OrphanRelay::handle_poll_orphans(Request& request) {
  const proto::PollOrphans& message = request.message.poll_orphans();
  if (message.block_bit_count() >= 32) {
    return make_error(ErrorCode::kInvalidArgument, "block_bit_count={} exceeds 31", message.block_bit_count());
  }
  Collection& collection = collections_[message.block_bit_count()];
  collection.last_request_time = shard_.runtime.get_time();
  if (collection.polling.empty()) collection.polling.spawn(poll_sources(collection, message.block_bit_count()));
  proto::OrphanPage& page = *request.reply.mutable_orphans();
  const uint64_t end_sequence = collection.first_sequence + collection.orphans.size();
  uint64_t sequence =
      std::max(message.relay_id() == collection.relay_id ? message.first_sequence() : 0, collection.first_sequence);
  for (; sequence < end_sequence && page.file_ids_size() < kPollPageSize; ++sequence) {
    page.add_file_ids(collection.orphans[sequence - collection.first_sequence].second);
  }
  page.set_next_position(sequence);
  page.set_has_more(sequence < end_sequence);
  page.set_relay_id(collection.relay_id);
  page.set_poll_interval_ms(get_poll_interval() / 1ms);
  return {};
}

std::vector<OrphanRelay::Source> OrphanRelay::list_sources(uint32_t block_bit_count) const {
  const proto::ClusterMap& map = *shard_.router.get_maps().get_map();
  const std::vector<ShardId> collectors = block_bit_count == 0 ? list_orphan_relays(map) : std::vector{shard_.id};
  if (block_bit_count == 0) block_bit_count = get_orphan_block_bit_count(map);
  std::vector<Source> sources;
  if (collectors.size() == 1) {
    for (const ShardId shard : list_block_shards(map, collectors[0], block_bit_count)) sources.push_back({shard});
  } else {
    for (const ShardId shard : collectors) sources.push_back({shard, block_bit_count});
  }
  return sources;
}

Task<> OrphanRelay::poll_sources(Collection& collection, uint32_t block_bit_count) {
  collection.relay_id = shard_.runtime.generate_random();
  std::map<std::pair<ShardId, uint32_t>, Source> sources;
  TaskScope polls;
  const Duration timeout = shard_.options.handle_timeout;
  for (bool is_first_round = true; shard_.runtime.get_time() < collection.last_request_time + timeout;
       is_first_round = false) {
    const std::vector<Source> current_sources = list_sources(block_bit_count);
    if (current_sources.empty()) break;
    for (const Source& current : current_sources) {
      Source& source = sources.try_emplace({current.shard, current.block_bit_count}, current).first->second;
      if (!source.is_polling) polls.spawn(poll_source(collection, source));
      // The first round may follow a failover, which has used up a part of handle_timeout.
      const Duration round_duration = get_poll_interval() / (is_first_round ? 8 : source.block_bit_count > 0 ? 4 : 2);
      // A burst of requests to all sources would delay this shard's clients.
      co_await sleep_for(shard_.runtime, round_duration / std::ssize(current_sources));
    }
    const Instant limit = shard_.runtime.get_time() - timeout;
    for (auto& orphans = collection.orphans; !orphans.empty() && orphans.front().first < limit; orphans.pop_front()) {
      ++collection.first_sequence;
    }
  }
  collection.orphans.clear();
}

Task<> OrphanRelay::poll_source(Collection& collection, Source& source) {
  for (source.is_polling = true; source.is_polling;) {
    ShardCall call = shard_.router.make_call(source.block_bit_count == 0 ? kPeerTimeout : get_poll_interval() / 2);
    if (source.block_bit_count == 0) {
      call.request.mutable_list_orphans()->set_first_index(source.next_position);
    } else {
      proto::PollOrphans& message = *call.request.mutable_poll_orphans();
      message.set_relay_id(source.relay_id);
      message.set_first_sequence(source.next_position);
      message.set_block_bit_count(source.block_bit_count);
    }
    const ShardResult reply = co_await shard_.router.call_shard(source.shard, call);
    source.is_polling = reply && reply->orphans().has_more();
    if (!reply && source.block_bit_count > 0) {
      source.shard = select_next_relay(*shard_.router.get_maps().get_map(), source.shard, source.block_bit_count);
    }
    if (!reply) continue;
    source.relay_id = reply->orphans().relay_id();
    source.next_position = reply->orphans().next_position();
    const Instant now = shard_.runtime.get_time();
    for (const uint64_t file_id : reply->orphans().file_ids()) collection.orphans.emplace_back(now, file_id);
  }
}

}  // namespace hlfs
