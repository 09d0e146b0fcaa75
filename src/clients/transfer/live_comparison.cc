#include "transfer/live_comparison.h"

#include <map>

namespace hlfs {
namespace {

using XattrValues = std::map<std::string, std::string>;

Task<Result<XattrValues>> read_xattrs(Client& client, const Attributes& file) {
  XattrValues values;
  if (file.xattr_count() == 0) co_return values;
  HLFS_CO_TRY_ASSIGN(const std::vector<std::string> names, co_await client.list_xattrs(get_file_id(file)));
  for (const std::string& name : names) {
    Result<std::string> value = co_await client.get_xattr(get_file_id(file), name);
    if (has_error(value, ErrorCode::kNoAttribute)) continue;
    HLFS_CO_TRY_ASSIGN(values[name], std::move(value));
  }
  co_return values;
}

// Skips the ranges that are holes in both files.
Task<Result<bool>> have_equal_bytes(OpenFile& first, OpenFile& second, uint64_t size,
                                    const std::atomic<bool>& is_canceled) {
  for (uint64_t offset = 0; offset < size; offset += kTransferBlockBytes) {
    if (is_canceled) co_return make_error(ErrorCode::kCanceled);
    uint64_t data_offset = size;
    for (OpenFile* file : {&first, &second}) {
      const Result<uint64_t> found = co_await file->seek(offset, SeekTarget::kData);
      if (!has_error(found, ErrorCode::kPastEndOfFile)) HLFS_CO_TRY(found);
      data_offset = std::min(data_offset, found.value_or(size));
    }
    offset = data_offset;
    HLFS_CO_TRY_ASSIGN(const Buffer first_block, co_await first.read(offset, kTransferBlockBytes));
    HLFS_CO_TRY_ASSIGN(const Buffer second_block, co_await second.read(offset, kTransferBlockBytes));
    if (first_block.get_view() != second_block.get_view()) co_return false;
  }
  co_return true;
}

Task<Result<LiveComparison>> compare_existing_file(Client& snapshot, Client& live, const Attributes& source,
                                                   const std::atomic<bool>& is_canceled) {
  HLFS_CO_TRY_ASSIGN(Attributes current, co_await live.get_attributes(get_file_id(source)));
  if (current.link_count() == 0 || current.type() != source.type()) co_return LiveComparison{};
  LiveComparison comparison{.has_equal_content = true};
  if (is_regular_file(source) &&
      (current.data_version() != source.data_version() || !current.write_delegations().empty())) {
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<OpenFile> live_file, co_await live.recall_and_open_file(current));
    HLFS_CO_TRY_ASSIGN(current, co_await live.get_attributes(get_file_id(source)));
    comparison.has_equal_content = current.size() == source.size();
    if (comparison.has_equal_content && current.data_version() != source.data_version()) {
      HLFS_CO_TRY_ASSIGN(const std::unique_ptr<OpenFile> snapshot_file, snapshot.open_file(source));
      HLFS_CO_TRY_ASSIGN(comparison.has_equal_content,
                         co_await have_equal_bytes(*snapshot_file, *live_file, source.size(), is_canceled));
    }
  }
  HLFS_CO_TRY_ASSIGN(const XattrValues source_xattrs, co_await read_xattrs(snapshot, source));
  HLFS_CO_TRY_ASSIGN(const XattrValues live_xattrs, co_await read_xattrs(live, current));
  std::vector<std::string_view>& differences = comparison.metadata_differences;
  if (current.mode() != source.mode()) differences.emplace_back("mode");
  if (current.user_id() != source.user_id()) differences.emplace_back("owner");
  if (current.group_id() != source.group_id()) differences.emplace_back("group");
  if (current.modify_time() != source.modify_time()) differences.emplace_back("modification time");
  if (live_xattrs != source_xattrs) differences.emplace_back("extended attributes");
  comparison.live_attributes = std::move(current);
  co_return comparison;
}

}  // namespace

Task<Result<LiveComparison>> compare_with_live_file(Client& snapshot, Client& live, const Attributes& source,
                                                    const std::atomic<bool>& is_canceled) {
  Result<LiveComparison> comparison = co_await compare_existing_file(snapshot, live, source, is_canceled);
  if (has_error(comparison, ErrorCode::kFileDeleted) || has_error(comparison, ErrorCode::kNotFound))
    co_return LiveComparison{};
  co_return comparison;
}

}  // namespace hlfs
