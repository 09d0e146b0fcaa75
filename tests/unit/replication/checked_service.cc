#include "checked_service.h"

#include <gtest/gtest.h>

#include <sstream>
#include <utility>

#include "common/checksum.h"
#include "replication/blob_rows.h"

namespace hlfs {
namespace {

constexpr const char* kHeadKey = "head";

void add_write(proto::Command& command, std::string key, std::string value) {
  proto::RowWrite& write = *command.add_writes();
  write.set_key(std::move(key));
  write.set_value(std::move(value));
}

}  // namespace

ChainHead read_chain_head(const KeyValueReader& rows) {
  ChainHead head;
  std::istringstream(rows.get(kHeadKey).value_or("0 0")) >> head.count >> head.hash;
  return head;
}

std::vector<proto::BlobReference> list_blob_rows(const KeyValueReader& rows) {
  std::vector<proto::BlobReference> blobs;
  rows.scan(kBlobRowsBegin, kBlobRowsEnd, [&](std::string_view /*key*/, std::string_view value) {
    blobs.push_back(decode_blob_row(value).value());
    return true;
  });
  return blobs;
}

void GroupHistory::record_applied(ChainHead head) {
  EXPECT_EQ(hashes_.emplace(head.count, head.hash).first->second, head.hash) << "divergence at count=" << head.count;
}

void GroupHistory::add_service(CheckedService& service) {
  const Term term = service.get_leadership().get_term();
  EXPECT_TRUE(terms_.insert(term).second) << "a second service in term=" << term;
  services_[term] = &service;
  const Term latest_term = *terms_.rbegin();
  for (const auto& [other_term, other] : services_) {
    EXPECT_FALSE(other_term < latest_term && other->get_leadership().has_lease())
        << "term=" << other_term << " has a lease during term=" << latest_term;
  }
  if (term == latest_term) {
    EXPECT_GE(read_chain_head(service.get_leadership().get_rows()).count, get_applied_count())
        << "the leader of term=" << term << " lacks applied commands";
  }
}

CheckedService::CheckedService(Runtime& runtime, Leadership& leadership, GroupHistory& history)
    : runtime_(runtime),
      leadership_(leadership),
      history_(history),
      proposed_head_(read_chain_head(leadership.get_rows())) {
  history_.add_service(*this);
}

CheckedService::~CheckedService() { history_.remove_service(leadership_.get_term()); }

LogIndex CheckedService::propose_command(proto::Command command, Urgency urgency) {
  proposed_head_ = {proposed_head_.count + 1, proposed_head_.hash * 31 + runtime_.generate_random()};
  add_write(command, kHeadKey, fmt::format("{} {}", proposed_head_.count, proposed_head_.hash));
  const LogIndex expected_index = leadership_.get_next_index();
  EXPECT_EQ(leadership_.propose(command, urgency), expected_index);
  return expected_index;
}

Task<> CheckedService::write_row(std::string key, std::string value) {
  proto::Command command;
  add_write(command, std::move(key), std::move(value));
  const LogIndex index = propose_command(std::move(command));
  const ChainHead head = proposed_head_;
  co_await leadership_.wait_until_applied(index);
  EXPECT_GE(read_chain_head(leadership_.get_rows()).count, head.count);
  history_.record_applied(head);
}

Task<Result<proto::BlobReference>> CheckedService::add_blob(size_t size) {
  std::string content = std::to_string(runtime_.generate_random());
  content.resize(size, 'b');
  HLFS_CO_TRY_ASSIGN(Upload upload, co_await leadership_.upload_blob(Buffer(std::move(content)), /*is_move=*/false));
  proto::Command command;
  *command.add_added_blobs() = upload.blob;
  const LogIndex index = propose_command(std::move(command));
  upload.registration = {};
  co_await leadership_.wait_until_applied(index);
  co_return upload.blob;
}

Task<> CheckedService::delete_blob(proto::BlobId id) {
  proto::Command command;
  *command.add_deleted_blobs() = std::move(id);
  co_await leadership_.wait_until_applied(propose_command(std::move(command)));
}

Task<> CheckedService::check_blob(proto::BlobReference blob) {
  const Result<Buffer> content = co_await leadership_.read_blob(blob, 0, blob.size());
  if (content) EXPECT_EQ(compute_crc32c(content->get_view()), blob.checksum());
  EXPECT_FALSE(has_error(content, ErrorCode::kCorruption)) << content.error().message;
}

Task<> CheckedService::run_random_operation() {
  const uint64_t choice = runtime_.generate_random() % 100;
  const uint64_t number = runtime_.generate_random() >> 8;
  const std::string key = fmt::format("row{}", number % 200);
  if (choice < 45) {
    co_await write_row(key, std::string(number % 700, 'v'));
  } else if (choice < 60) {
    proto::Command command;
    command.add_writes()->set_key(key);
    propose_command(std::move(command), Urgency::kDeferred);
  } else if (choice < 70) {
    const uint64_t applied_count = history_.get_applied_count();
    const uint64_t count = read_chain_head(leadership_.get_rows()).count;
    if (leadership_.has_lease()) EXPECT_GE(count, applied_count) << "a stale read under a lease";
    co_await leadership_.confirm_term();
    EXPECT_GE(count, applied_count) << "a stale read was confirmed";
  } else if (choice < 82) {
    co_await add_blob(number % 6000);
  } else if (choice < 85) {
    co_await leadership_.upload_blob(Buffer("abandoned"), /*is_move=*/false);
  } else if (const auto blobs = list_blob_rows(leadership_.get_rows()); !blobs.empty()) {
    const proto::BlobReference& blob = blobs[number % blobs.size()];
    co_await check_blob(blob);
    if (blobs.size() > 20) co_await delete_blob(blob.id());
  }
}

Task<> CheckedService::run_random_operations(const bool& is_enabled) {
  while (true) {
    if (is_enabled) co_await run_random_operation();
    co_await sleep_for(runtime_, Duration(runtime_.generate_random() % Duration(100ms).count()));
  }
}

}  // namespace hlfs
