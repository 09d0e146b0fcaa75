#include "shard/access_table.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace hlfs {
namespace {

using enum SubjectKind;

// A generation ends once it has both the minimum size and the minimum age, or the maximum size.
constexpr size_t kMinimumGenerationSize = 1024;
constexpr size_t kMaximumGenerationSize = 8192;
constexpr Duration kMinimumGenerationAge = 4s;

uint64_t get_sender_id(const proto::ShardRequest& request) {
  return request.has_sender() ? request.sender().client_id() : request.client_id();
}

AccessSubject make_name_subject(const proto::NameReference& name) {
  return make_subject(kName, name.directory_id(), name.name());
}

// Returns 0 unless `request` changes the content or attributes of a file, which every change of its names does.
uint64_t get_changed_file_id(const proto::ShardRequest& request) {
  return request.write().file_id() | request.set_attributes().file_id() | request.punch_hole().file_id() |
         request.set_xattr().file_id() | request.link().file_id() | request.remove().file_id() |
         request.rename().file_id();
}

uint64_t get_read_file_id(const proto::ShardRequest& request) {
  return request.get_attributes().file_id() | request.read().file_id() | request.seek().file_id() |
         request.get_xattr().file_id() | request.change_lock().file_id() | request.renew_handle().file_id() |
         request.get_layout().directory_id() | request.recall().file_id() | request.change_delegation().file_id();
}

// Returns 0 unless `request` drops this shard's range of a directory. The home of an rmdir may have one.
uint64_t get_dropped_directory_id(const proto::ShardRequest& request) {
  return request.remove().is_directory() ? request.remove().file_id()
                                         : request.prepare().intent().action().drop_range().directory_id();
}

boost::container::static_vector<const proto::NameReference*, 2> list_changed_names(const proto::ShardRequest& request) {
  if (request.has_create()) return {&request.create().name()};
  if (request.has_link()) return {&request.link().target()};
  if (request.has_remove()) return {&request.remove().name()};
  if (request.has_rename()) return {&request.rename().source(), &request.rename().target()};
  const proto::Action& action = request.prepare().intent().action();
  if (action.has_put_entry()) return {&action.put_entry().name()};
  if (action.has_remove_entry()) return {&action.remove_entry().name()};
  return {};
}

}  // namespace

AccessSubject make_subject(SubjectKind kind, uint64_t file_id, std::string_view name) {
  return {kind, boost::hash_value(std::tuple(kind, file_id, name))};
}

AccessSubjects list_accessed_subjects(const proto::ShardRequest& request) {
  AccessSubjects subjects;
  for (const proto::NameReference* name : list_changed_names(request)) {
    subjects.push_back(make_name_subject(*name));
    subjects.push_back(make_subject(kEntries, name->directory_id()));
  }
  if (request.has_lookup()) subjects.push_back(make_name_subject(request.lookup().name()));
  if (request.get_attributes().has_name()) subjects.push_back(make_name_subject(request.get_attributes().name()));
  if (request.link().has_source()) subjects.push_back(make_name_subject(request.link().source()));
  if (request.has_begin_listing()) subjects.push_back(make_subject(kListing, request.begin_listing().directory_id()));
  if (request.has_get_entry_change())
    subjects.push_back(make_subject(kListing, request.get_entry_change().directory_id()));
  if (const FileId file_id = get_accessed_file_id(request); file_id != 0)
    subjects.push_back(make_subject(kFile, file_id));
  return subjects;
}

AccessSubjects list_changed_subjects(const proto::ShardRequest& request) {
  AccessSubjects subjects;
  for (const proto::NameReference* name : list_changed_names(request)) {
    subjects.push_back(make_name_subject(*name));
    subjects.push_back(make_subject(kListing, name->directory_id()));
  }
  if (const uint64_t file_id = get_changed_file_id(request)) {
    subjects.push_back(make_subject(kFile, file_id));
    if (request.has_set_attributes() || request.has_rename() || request.remove().is_directory())
      subjects.push_back(make_subject(kLease, file_id));
    if (request.has_rename() || request.remove().is_directory()) subjects.push_back(make_subject(kParent, file_id));
  }
  if (const uint64_t directory_id = get_dropped_directory_id(request)) {
    for (const SubjectKind kind : {kListing, kEntries}) subjects.push_back(make_subject(kind, directory_id));
  }
  return subjects;
}

// A link without a source reveals whether the file has any name.
bool hides_link_count(const proto::ShardRequest& request) {
  if (request.has_rename() || request.link().has_source()) return request.hides_link_count();
  return request.has_remove() || request.lookup().options().hides_link_count() ||
         request.get_attributes().options().hides_link_count();
}

bool observes_link_count(const proto::ShardRequest& request) {
  return (get_changed_file_id(request) != 0 || request.has_lookup() || request.has_get_attributes() ||
          request.has_recall()) &&
         !hides_link_count(request);
}

FileId get_accessed_file_id(const proto::ShardRequest& request) {
  return FileId{get_changed_file_id(request) | get_read_file_id(request)};
}

void AccessTable::insert_access(AccessSubject subject, uint64_t client_id, Instant time) {
  if (recent_.size() >= kMinimumGenerationSize) {
    const Instant now = runtime_.get_time();
    if (recent_.size() >= kMaximumGenerationSize || now >= rotation_time_ + kMinimumGenerationAge) {
      horizon_ = std::max(horizon_, rotation_time_);
      lease_horizon_ = std::max(lease_horizon_, std::exchange(rotation_time_, now) + lease_duration_);
      older_ = std::exchange(recent_, {});
    }
  }
  Accesses& accesses = recent_[subject.second];
  if (accesses.client_id != client_id) {
    accesses.other_time = std::max(accesses.other_time, std::min(accesses.time, time));
    accesses.other_client_id = time > accesses.time ? std::exchange(accesses.client_id, client_id) : client_id;
  }
  accesses.time = std::max(accesses.time, time);
}

void AccessTable::record_access(AccessSubject subject, const proto::ShardRequest& request) {
  const Duration duration = subject.first == kLease ? lease_duration_ : 0s;
  insert_access(subject, get_sender_id(request), runtime_.get_time() + duration);
}

// The other shard's last answer precedes every reply that this one sends now.
void AccessTable::record_takeover(AccessSubject subject) {
  insert_access(subject, /*client_id=*/0, runtime_.get_time() - 1ns);
}

void AccessTable::record_marker() {
  horizon_ = runtime_.get_time();
  ++marker_count_;
}

bool AccessTable::has_later_access(const proto::ShardRequest& request) const {
  if (!request.has_sender()) return false;
  Instant contact_time = Instant::min();
  for (const proto::Sender::Contact& contact : request.sender().contacts()) {
    if (contact.shard() == shard_ && contact.term() == term_) contact_time = Instant(Duration(contact.clock_ns()));
  }
  return std::ranges::any_of(list_changed_subjects(request), [&](const AccessSubject& subject) {
    Instant time = subject.first == kLease ? lease_horizon_ : horizon_;
    for (const Generation* generation : {&recent_, &older_}) {
      const auto found = generation->find(subject.second);
      if (found == generation->end()) continue;
      const Accesses& accesses = found->second;
      time = std::max(time, accesses.client_id == get_sender_id(request) ? accesses.other_time : accesses.time);
    }
    return time >= contact_time;
  });
}

std::vector<uint64_t> AccessTable::list_latest_clients(AccessSubject subject, Instant start_time) const {
  std::vector<uint64_t> client_ids;
  for (const Generation* generation : {&recent_, &older_}) {
    const auto found = generation->find(subject.second);
    if (found == generation->end()) continue;
    if (found->second.time >= start_time) client_ids.push_back(found->second.client_id);
    if (found->second.other_time >= start_time) client_ids.push_back(found->second.other_client_id);
  }
  return client_ids;
}

}  // namespace hlfs
