#include "client/content_cache.h"

#include <deque>

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

constexpr uint64_t kFetchAlignment = 32 << 10;
constexpr size_t kWindowSegmentCount = 8;  // In flight for one read.
// Approximates the bookkeeping, and the rest of the message whose memory a payload keeps alive.
constexpr size_t kSegmentOverheadBytes = 1024;

constexpr uint64_t align_down(uint64_t value, uint64_t alignment) { return value - value % alignment; }
constexpr uint64_t align_up(uint64_t value, uint64_t alignment) { return align_down(value + alignment - 1, alignment); }

Task<Result<Buffer>> read_from_follower(Session& session, const proto::DelegatedRead& read) {
  const ClusterMapHandle map = session.get_router().get_maps().get_map();
  const proto::ServerRecord* const server = find_server(*map, ServerId{read.server()});
  if (server == nullptr) co_return make_error(ErrorCode::kUnreachable, "server {} is unknown", read.server());
  Buffer content;
  HLFS_CO_TRY(co_await session.get_rpc().call(server->address(), kReadExtentsMethod, read.request(),
                                              {.timeout = kProgressTimeout,
                                               .lane = select_lane(read.request().length()),
                                               .reply_payload = &content,
                                               .traffic_class = TrafficClass::kClientData,
                                               .reply_payload_bytes = read.request().length()}));
  co_return content;
}

}  // namespace

Task<Result<FileContent>> fetch_content(Session& session, FileId file_id, uint64_t offset, size_t length) {
  count_event<"client.content_fetched">();
  for (bool may_delegate = true;; may_delegate = false) {
    ShardCall call = session.make_call();
    call.lane = select_lane(length);
    proto::Read& request = *call.request.mutable_read();
    request.set_file_id(file_id);
    request.set_offset(offset);
    request.set_length(length);
    request.set_may_delegate(may_delegate);
    HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await session.get_router().call_home(file_id, call));
    Result<Buffer> content = std::move(call.reply_payload);
    if (reply.has_delegated_read()) content = co_await read_from_follower(session, reply.delegated_read());
    if (content) co_return FileContent{std::move(*content), std::move(*reply.mutable_attributes())};
    count_event<"client.delegated_read_failed">();
  }
}

ContentCache::Segment* ContentCache::find_segment(const Key& key) {
  const auto next = segments_.upper_bound(key);
  if (next == segments_.begin()) return nullptr;
  Segment& segment = std::prev(next)->second;
  return key < Key{segment.key.file_id, segment.key.data_version, segment.key.offset + segment.length} ? &segment
                                                                                                       : nullptr;
}

// Returns the segment that contains key.offset. A new one ends at `end`, its block's end or the next segment.
ContentCache::Segment ContentCache::get_or_fetch_segment(Key key, uint64_t end) {
  if (const Segment* segment = find_segment(key)) {
    if (segment->data.is_ready()) lru_keys_.splice(lru_keys_.end(), lru_keys_, segment->lru_position);
    return *segment;
  }
  end = std::min(end, align_up(key.offset + 1, kTransferBlockBytes));
  const auto next = segments_.upper_bound(key);
  if (next != segments_.end() && next->first < Key{key.file_id, key.data_version, end}) end = next->first.offset;
  Segment segment{.key = key, .length = end - key.offset};
  segments_.emplace(key, segment);
  tasks_.spawn(fetch_segment(segment));
  return segment;
}

Task<> ContentCache::fetch_segment(Segment segment) {
  const Key& key = segment.key;
  fetching_bytes_ += segment.length;
  Result<FileContent> content = co_await fetch_content(session_, FileId{key.file_id}, key.offset, segment.length);
  fetching_bytes_ -= segment.length;
  if (content && content->attributes.data_version() == key.data_version && content->data.size() == segment.length) {
    complete_segment(key, std::move(content->data));
    co_return;
  }
  segments_.erase(key);
  segment.data.set_value(content.map([](const FileContent&) { return std::optional<Buffer>(); }));
}

void ContentCache::complete_segment(const Key& key, Buffer data) {
  Segment& segment = segments_.at(key);
  segment.data.set_value(std::move(data));
  segment.lru_position = lru_keys_.insert(lru_keys_.end(), key);
  cached_bytes_ += segment.length + kSegmentOverheadBytes;
  while (cached_bytes_ > session_.get_options().content_cache_bytes) remove_segment(lru_keys_.front());
}

// The segment must be complete.
void ContentCache::remove_segment(const Key& key) {
  const auto position = segments_.find(key);
  cached_bytes_ -= position->second.length + kSegmentOverheadBytes;
  lru_keys_.erase(position->second.lru_position);
  segments_.erase(position);
}

// Removes a segment that has been read completely and is unlikely to be read again, so that its memory is reused. A
// scan of a file that cannot fit would otherwise evict every hot file.
void ContentCache::record_read(const Key& key, uint64_t byte_count, const Attributes& file) {
  const ClientOptions& options = session_.get_options();
  const bool is_retained = options.retains_read_content || file.link_count() > 1 || file.size() <= kControlPayloadBytes;
  if (is_retained && file.size() <= options.content_cache_bytes) return;
  Segment* segment = find_segment(key);
  if (segment == nullptr || !segment->data.is_ready()) return;
  segment->read_bytes += byte_count;
  if (segment->read_bytes >= segment->length) remove_segment(segment->key);
}

void ContentCache::insert_whole_file(const Attributes& attributes, Buffer content) {
  const Key key{attributes.file_id(), attributes.data_version(), 0};
  const auto next = segments_.lower_bound(key);
  const bool has_segment = next != segments_.end() && next->first < Key{key.file_id, key.data_version + 1, 0};
  if (content.empty() || has_segment) return;
  segments_.emplace(key, Segment{.key = key, .length = content.size()});
  complete_segment(key, std::move(content));
}

void ContentCache::start_readahead(Key key, uint64_t end, uint64_t file_size) {
  // Data that arrives beyond a fraction of the cache would be evicted before it is read.
  const size_t fetch_limit = session_.get_options().content_cache_bytes / 4;
  end = std::min({end, align_up(key.offset + fetch_limit, kTransferBlockBytes), file_size});
  while (key.offset < end && fetching_bytes_ < fetch_limit) {
    const Segment segment = get_or_fetch_segment(key, end);
    key.offset = segment.key.offset + segment.length;
  }
}

Task<Result<std::optional<BufferList>>> ContentCache::read_range(const Attributes& attributes, uint64_t begin,
                                                                 uint64_t end, uint64_t readahead_bytes) {
  const uint64_t fetch_end = std::min(align_up(end, kFetchAlignment), attributes.size());
  Key key{attributes.file_id(), attributes.data_version(), align_down(begin, kFetchAlignment)};
  std::deque<Segment> window;
  BufferList pieces;
  while (key.offset < end || !window.empty()) {
    while (key.offset < end && window.size() < kWindowSegmentCount) {
      window.push_back(get_or_fetch_segment(key, fetch_end));
      key.offset = window.back().key.offset + window.back().length;
      if (key.offset >= end) start_readahead(key, end + readahead_bytes, attributes.size());
    }
    const Segment& segment = window.front();
    HLFS_CO_TRY_ASSIGN(const std::optional<Buffer> data, co_await segment.data.get_value());
    if (!data) co_return std::nullopt;
    // A segment overlaps the previous one if that was removed, and another reader has fetched the range again.
    pieces.push_back(data->get_slice(begin - segment.key.offset, end - begin));
    begin += pieces.back().size();
    record_read(segment.key, pieces.back().size(), attributes);
    window.pop_front();
  }
  co_return pieces;
}

}  // namespace hlfs
