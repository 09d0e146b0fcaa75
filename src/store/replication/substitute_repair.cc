#include "replication/substitute_repair.h"

#include <algorithm>
#include <map>
#include <utility>

#include "common/copy_count.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr ptrdiff_t kBlobsPerRequest = 64;
// A substitute leaves this fraction of its capacity to the blobs of which it is a holder.
constexpr uint64_t kCapacityBytesPerFreeByte = 10;

// Returns the state of each blob of `request` on `server`.
Task<std::vector<CopyState>> query_copies(const ReplicaContext& context, ServerId server,
                                          proto::KeepCopiesRequest request) {
  std::vector<CopyState> states(request.blobs_size(), CopyState::kUnverified);
  const auto response = co_await context.call_peer(server, kKeepCopiesMethod, request, {});
  for (int index = 0; response && index < std::min(request.blobs_size(), response->has_file_size()); ++index) {
    if (!response->has_file(index)) states[index] = CopyState::kAbsent;
  }
  co_return states;
}

Task<> repair_batch(const ReplicaContext& context, const proto::Configuration& configuration,
                    proto::KeepCopiesRequest request) {
  std::vector<uint32_t> peers(configuration.voters().begin(), configuration.voters().end());
  peers.insert(peers.end(), configuration.learners().begin(), configuration.learners().end());
  std::erase(peers, context.self.value);
  std::vector<Task<std::vector<CopyState>>> queries;
  queries.reserve(peers.size());
  for (const uint32_t peer : peers) queries.push_back(query_copies(context, ServerId{peer}, request));
  std::map<uint32_t, std::vector<CopyState>> states;
  for (size_t index = 0; auto& answer : co_await wait_for_all(std::move(queries))) {
    states[peers[index++]] = std::move(answer);
  }
  // Two full holders select the same members.
  for (const uint32_t member : configuration.metadata_members()) {
    if (!states.contains(member)) continue;
    proto::KeepCopiesRequest fetch_request;
    fetch_request.set_shard(request.shard());
    fetch_request.set_should_fetch(true);
    std::vector<int> indexes;
    for (int index = 0; index < request.blobs_size(); ++index) {
      const CopyCount count = count_copies(peers, kBlobCopyCount, [&](uint32_t peer) { return states[peer][index]; });
      if (count.possible_count >= count.required_count || states[member][index] != CopyState::kAbsent) continue;
      *fetch_request.add_blobs() = request.blobs(index);
      indexes.push_back(index);
    }
    if (indexes.empty()) continue;
    const std::vector<CopyState> results = co_await query_copies(context, ServerId{member}, std::move(fetch_request));
    for (size_t index = 0; index < indexes.size(); ++index) states[member][indexes[index]] = results[index];
  }
}

}  // namespace

Task<> repair_substitutes(const ReplicaContext& context, ShardId shard, proto::Configuration configuration,
                          std::vector<proto::BlobReference> blobs) {
  for (auto next = blobs.begin(); next != blobs.end();) {
    const auto first = std::exchange(next, next + std::min(kBlobsPerRequest, blobs.end() - next));
    proto::KeepCopiesRequest request;
    request.set_shard(shard);
    request.mutable_blobs()->Assign(first, next);
    co_await repair_batch(context, configuration, std::move(request));
  }
}

Task<> serve_keep_copies(const ReplicaContext& context, const StateMachine& state, ReplicaBlobs& blobs,
                         proto::KeepCopiesRequest request, IncomingCall call) {
  const BlobSpace space = context.disks.get_blob_space();
  if (request.should_fetch() && !blobs.is_holder() &&
      space.available_bytes >= space.capacity_bytes / kCapacityBytesPerFreeByte) {
    std::vector<RequiredBlob> required;
    for (const proto::BlobReference& blob : request.blobs()) {
      if (state.has_blob_row(blob.id())) required.push_back({blob, state.get_applied().index});
    }
    if (!required.empty() && co_await blobs.acquire_blobs(std::move(required)))
      count_event<"replication.substitute_copies_fetched">();
  }
  proto::KeepCopiesResponse response;
  for (const proto::BlobReference& blob : request.blobs()) {
    response.add_has_file((co_await blobs.get_store().contains_blob(blob, /*was_durable=*/true)).value_or(false));
  }
  call.send_reply(response);
}

}  // namespace hlfs
