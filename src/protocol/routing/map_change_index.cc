#include "routing/map_change_index.h"

#include <xxhash.h>

#include <string>

namespace hlfs {

Result<proto::ClusterMap> MapChangeIndex::apply_update(const proto::ClusterMap& map, proto::MapUpdate update) {
  const bool is_whole = update.base_version() == 0;
  proto::ClusterMap next = std::move(*update.mutable_map());
  auto servers = std::exchange(*next.mutable_servers(), {});
  auto shards = std::exchange(*next.mutable_shards(), {});
  auto tables = std::exchange(*next.mutable_tables(), {});
  other_fields_ = next;

  auto next_index = update.record_indexes().begin();
  std::string bytes;
  const auto merge_records = [&](std::vector<RecordState>& states, const auto& previous, auto& changed, auto& records) {
    if (!is_whole) records = previous;
    for (auto& record : changed) {
      if (!is_whole && next_index == update.record_indexes().end()) return false;
      const int64_t index = is_whole ? records.size() : *next_index++;
      if (index > records.size()) return false;
      record.SerializeToString(&bytes);
      const uint64_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), index);
      if (index == std::ssize(states)) states.emplace_back();
      if (states[index].hash != hash) states[index] = {hash, next.version()};
      *(index == records.size() ? records.Add() : records.Mutable(static_cast<int>(index))) = std::move(record);
    }
    states.resize(records.size());
    return true;
  };
  // The sender may have skipped the receiver's version, and a forced recovery can give one version two contents.
  if (!merge_records(states_[0], map.servers(), servers, *next.mutable_servers()) ||
      !merge_records(states_[1], map.shards(), shards, *next.mutable_shards()) ||
      !merge_records(states_[2], map.tables(), tables, *next.mutable_tables()) ||
      (!is_whole && compute_checksum() != update.checksum())) {
    return make_error(ErrorCode::kConflict, "the changes of the cluster map since version {} do not fit version {}",
                      update.base_version(), map.version());
  }
  return next;
}

proto::MapUpdate MapChangeIndex::make_update(const proto::ClusterMap& map, uint64_t base_version) const {
  proto::MapUpdate update;
  proto::ClusterMap& changes = *update.mutable_map() = base_version == 0 ? map : other_fields_;
  if (base_version == 0) return update;
  update.set_base_version(base_version);
  update.set_checksum(compute_checksum());
  const auto copy_changed_records = [&](const std::vector<RecordState>& states, const auto& records, auto& changed) {
    for (int index = 0; index < records.size(); ++index) {
      if (states[index].version <= base_version) continue;
      update.add_record_indexes(index);
      *changed.Add() = records[index];
    }
  };
  copy_changed_records(states_[0], map.servers(), *changes.mutable_servers());
  copy_changed_records(states_[1], map.shards(), *changes.mutable_shards());
  copy_changed_records(states_[2], map.tables(), *changes.mutable_tables());
  return update;
}

uint64_t MapChangeIndex::compute_checksum() const {
  uint64_t checksum = 0;
  for (const std::vector<RecordState>& states : states_) {
    for (const RecordState& state : states) checksum += state.hash;
  }
  return checksum;
}

}  // namespace hlfs
