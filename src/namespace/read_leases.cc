#include "namespace/read_leases.h"

#include "common/event_counter.h"
#include "namespace/entries.h"
#include "namespace/lookup.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumLeasedFileCount = 256;
// Beyond this many entries on one shard, the files are leased only as lookups approach them.
constexpr int kMaximumEntryCountWithFiles = 32;

uint32_t grant_inode_lease(Shard& shard, const Request& request, const proto::Attributes& attributes) {
  const FileId file_id{attributes.file_id()};
  if (attributes.link_count() == 0 || !shard.locks.is_writable(make_inode_lock(file_id)) ||
      !shard.locks.is_writable(make_names_lock(file_id))) {
    return 0;
  }
  return shard.read_leases.grant(file_id, request.message, request.call.get_channel());
}

void lease_file(Shard& shard, Request& request, FileId directory_id, const proto::NamedEntry& named) {
  if (named.entry().home() != shard.id) return;
  const FileId file_id{named.entry().file_id()};
  std::optional<Inode> inode = Inode::find(request.rows, file_id);
  // An entry with an intent may already be missing from the name set.
  if (!inode || !request.rows.contains(make_name_key(file_id, directory_id, named.name()))) return;
  const uint32_t read_lease_ms = grant_inode_lease(shard, request, inode->get_attributes());
  if (read_lease_ms == 0) return;
  proto::LeasedFile& file = *request.reply.add_leased_files();
  file.set_name(named.name());
  file.set_read_lease_ms(read_lease_ms);
  if (inode->is_directory() && request.message.lease_entries().wants_leases()) {
    file.set_lease_ms(grant_directory_lease(shard, request, file_id));
  }
  file.mutable_attributes()->Swap(&inode->get_attributes());
}

}  // namespace

void offer_read_lease(Shard& shard, Request& request, const proto::Attributes& attributes) {
  if (!request.message.has_read_lease()) return;
  request.reply.set_read_lease_ms(grant_inode_lease(shard, request, attributes));
  if (request.reply.read_lease_ms() == 0 || !request.message.read_lease().has_name()) return;
  const proto::NameReference& name = request.message.read_lease().name();
  const std::string key = make_name_key(FileId{attributes.file_id()}, FileId{name.directory_id()}, name.name());
  request.reply.set_has_leased_name(request.rows.contains(key));
}

void lease_next_files(Shard& shard, Request& request, FileId directory_id, std::string_view key, size_t count) {
  std::vector<proto::NamedEntry> entries;
  request.rows.scan(make_next_key(key), make_bucket_key(directory_id, kBucketCount),
                    [&](std::string_view entry_key, std::string_view value) {
                      entries.push_back(parse_entry_row(entry_key, value));
                      return entries.size() < std::min(count, kMaximumLeasedFileCount);
                    });
  for (const proto::NamedEntry& entry : entries) lease_file(shard, request, directory_id, entry);
}

Status handle_lease_entries(Shard& shard, Request& request) {
  const FileId directory_id{request.message.lease_entries().directory_id()};
  const auto range = request.rows.get_or_default<proto::Range>(make_range_key(directory_id));
  if (range.entry_count() <= shard.options.listing_page_size &&
      shard.locks.is_writable(make_directory_lock(directory_id))) {
    request.reply.set_read_lease_ms(shard.read_leases.grant(directory_id, request.message, request.call.get_channel()));
  }
  if (request.reply.read_lease_ms() == 0) {
    count_event<"read_lease.entries_refused">();
    return {};
  }
  request.reply.set_modified_time(range.modified_time());
  if (range.entry_count() == 0) return {};
  request.rows.scan(make_bucket_key(directory_id, 0), make_bucket_key(directory_id, kBucketCount),
                    [&](std::string_view key, std::string_view value) {
                      *request.reply.add_entries() = parse_entry_row(key, value);
                      return static_cast<uint64_t>(request.reply.entries_size()) < range.entry_count();
                    });
  if (request.reply.entries_size() > kMaximumEntryCountWithFiles) return {};
  for (const proto::NamedEntry& entry : request.reply.entries()) lease_file(shard, request, directory_id, entry);
  return {};
}

}  // namespace hlfs
