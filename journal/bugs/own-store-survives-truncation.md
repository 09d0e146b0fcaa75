# A mount's own mapped store survived its truncation

Status: fixed

- **Found by** a developer model, when `test_concurrent_truncations_remove_the_stores_of_both_mounts[different_sizes]` failed in 12 of 24 runs under load.
- **Symptom.** One mount truncated a file with dirty pages to two pages, while another truncated it to three. The first one's store in the third page reappeared.
- **Cause.** The reply to a truncation had the latest size that the mount knew. After the other mount's extension, the kernel therefore kept the dirty page, and wrote it back.
- **Fix.** The reply has at most the size of the truncation. The usual update then raises the kernel's size.
- **Test.** That one.
- **Cost.** One more update of the size in that race.
