# A link of a descriptor linked another file after a failed link
Status: fixed

- **Found by:** a tester model, by reading the mount's refusals.
- **Symptom:** A `link` failed with `ENOENT` because another mount had unlinked its source. The thread then linked a descriptor to the same target, and got
  the file that had taken the descriptor's former name: 7 to 24 of 60 rounds. After a failed `unlink`, an `O_PATH` descriptor of that name could not be reopened (`ESTALE`).
- **Cause:** The mount refuses a call with `ESTALE` and remembers it for a minute, to recognize the kernel's repetition. A repetition that fails in
  its lookups sends no request that ends the refusal, so a later call was taken for it.
- **Fix:** A link is the repetition only if it has the refused call's path arguments, or, if they are unreadable, its source.
  The lookup of an `open` ends a refused removal of that name, and an `OPEN` ends every refusal of its thread. [Unreadable calls](unreadable-link-follows-refusal.md) keep a narrower case.
- **Tests:** `test_mount_refused_calls.py`.
- **Cost:** A refused link reads the caller's arguments twice. Not measured.
- **Rejected:** Ending the refusal at a failed lookup. A failed revalidation is followed by a second lookup within the repetition, so a caller could get `ESTALE`.
