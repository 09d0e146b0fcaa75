#pragma once

#include <cstddef>
#include <vector>

#include "layout/name_hash.h"
#include "proto/rows.pb.h"

namespace hlfs {

// The buckets with begin <= bucket < end.
struct BucketRun {
  Bucket begin;
  Bucket end;
};

// A set of buckets, stored as the sorted bounds of its runs.
class BucketSet {
 public:
  BucketSet() = default;
  BucketSet(Bucket begin, Bucket end) { append_run({begin, end}); }
  explicit BucketSet(const proto::BucketRuns& runs) : bounds_(runs.bounds().begin(), runs.bounds().end()) {}

  proto::BucketRuns to_proto() const;
  std::vector<BucketRun> get_runs() const;
  size_t get_bucket_count() const;
  bool empty() const { return bounds_.empty(); }
  bool contains(Bucket bucket) const;

  // `run` must not begin before the end of the last run.
  void append_run(BucketRun run);

  BucketSet operator|(const BucketSet& other) const;
  BucketSet operator&(const BucketSet& other) const;
  BucketSet operator-(const BucketSet& other) const;
  bool operator==(const BucketSet& other) const = default;

 private:
  BucketSet combine_with(const BucketSet& other, bool (*is_member)(bool in_this, bool in_other)) const;

  std::vector<Bucket> bounds_;
};

bool contains_bucket(const proto::BucketRuns& runs, Bucket bucket);

}  // namespace hlfs
