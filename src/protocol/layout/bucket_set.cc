#include "layout/bucket_set.h"

#include <algorithm>
#include <iterator>

#include "common/check.h"

namespace hlfs {
namespace {

template <class Bounds>
bool is_inside_run(const Bounds& bounds, Bucket bucket) {
  return (std::upper_bound(bounds.begin(), bounds.end(), bucket) - bounds.begin()) % 2 == 1;
}

}  // namespace

bool contains_bucket(const proto::BucketRuns& runs, Bucket bucket) { return is_inside_run(runs.bounds(), bucket); }

bool BucketSet::contains(Bucket bucket) const { return is_inside_run(bounds_, bucket); }

proto::BucketRuns BucketSet::to_proto() const {
  proto::BucketRuns runs;
  runs.mutable_bounds()->Assign(bounds_.begin(), bounds_.end());
  return runs;
}

std::vector<BucketRun> BucketSet::get_runs() const {
  std::vector<BucketRun> runs;
  for (size_t index = 0; index + 1 < bounds_.size(); index += 2) runs.push_back({bounds_[index], bounds_[index + 1]});
  return runs;
}

size_t BucketSet::get_bucket_count() const {
  size_t bucket_count = 0;
  for (const BucketRun& run : get_runs()) bucket_count += run.end - run.begin;
  return bucket_count;
}

void BucketSet::append_run(BucketRun run) {
  if (run.begin >= run.end) return;
  HLFS_CHECK(bounds_.empty() || bounds_.back() <= run.begin, "begin={} is before the last run's end", run.begin);
  if (!bounds_.empty() && bounds_.back() == run.begin) {
    bounds_.back() = run.end;
  } else {
    bounds_.insert(bounds_.end(), {run.begin, run.end});
  }
}

BucketSet BucketSet::combine_with(const BucketSet& other, bool (*is_member)(bool, bool)) const {
  std::vector<Bucket> bounds;
  std::ranges::set_union(bounds_, other.bounds_, std::back_inserter(bounds));
  BucketSet result;
  for (size_t index = 0; index + 1 < bounds.size(); ++index) {
    const Bucket begin = bounds[index];
    if (is_member(contains(begin), other.contains(begin))) result.append_run({begin, bounds[index + 1]});
  }
  return result;
}

BucketSet BucketSet::operator|(const BucketSet& other) const {
  return combine_with(other, [](bool in_this, bool in_other) { return in_this || in_other; });
}

BucketSet BucketSet::operator&(const BucketSet& other) const {
  return combine_with(other, [](bool in_this, bool in_other) { return in_this && in_other; });
}

BucketSet BucketSet::operator-(const BucketSet& other) const {
  return combine_with(other, [](bool in_this, bool in_other) { return in_this && !in_other; });
}

}  // namespace hlfs
