# Truncations, seeks and creates in a full bucket deposed leaders

Status: fixed

- **Found by** a developer model, in an audit of all scans after [the hole punch](hole-punch-is-quadratic.md).
- **Symptom.** The truncation of a sparse file of 400,000 blocks caused 21 leader changes. 500 threads that created names in a full hash bucket caused 178 in 18 s.
- **Causes.** These read any number of rows in one step: a truncation's count of allocated bytes, a seek, fsck's digest of a file, the expiry of stable directories, and
  the rows that a move or a relocation of retained blobs skips. Each step of the deletion of truncated blocks passed the tombstones of all earlier ones, and removed up to
  about 30,000 blobs. Each create in a large bucket scanned it, and 256 requests started in one iteration of the loop whatever they cost.
- **Fix.** [Bounded steps](../bounded-steps.md). Both cases now cause no leader change.
- **Tests.** The three other `TruncationScenario.*InBoundedSteps`, `FullBucketIsScannedOnce`, `AllocationCounterTest` and `RequestPacerTest`. No test has enough stable directories,
  or skipped rows of a move or a relocation, to reach the limit of a scan.
