# The rebuild after a restore of staggered copies can time out
Status: open

- **Found by:** `HLFS_LOSS_SEED_COUNT=800 cluster_simulation_test --gtest_filter='*RestoreImportsMovedFilesFromOlderCopies'`. The suite's 10 seeds pass.
- **Symptom:** The rebuild of seed 95 timed out. An earlier seed left an fsck violation, whose number and kind were not recorded. Seeds change with the build.
- **Cause of a timeout in another build:** `lost_found.cc` reads a duplicate whose blob is missing. `convert_blob_deletion` turns that `kNotFound` into a
  `kConflict`, which is repeated until the timeout.
- **Test:** None is marked.
