# After a denied link, the link of a deleted file's descriptor links another file
Status: fixed

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A caller outside the mount's PID namespace links a name while another client replaces it and removes the directory's write permission. It gets `EACCES`.
  It then opens that name, the file is replaced again, and it links the descriptor to the same target. In 41 of 917 rounds the target became a link of the replacing file.
  Without the denied link, none of 365 did, and the call failed with `ENOENT`.
- **Cause:** The kernel denies the repetition of the first link without a request, so the mount [keeps its refusal](unreadable-link-follows-refusal.md) and takes the second link for that repetition.
- **Fix:** The kernel decides from the mount's replies. So a reply to the same thread id marks the refusal if its mode, owner or type can deny the link: that of any directory, or of the source.
  A link that matches a marked refusal links only the file that the kernel has resolved. If that has no name, the link is refused again, and the repetition of a descriptor's link gets `ENOENT`.
- **Rejected, not built:** Removing the refusal. The mount does not know the groups of such a caller, so each link of a renamed file's descriptor into a directory that only its group may write would fail with `ESTALE`.
- **Cost:** A marked repetition that the kernel has not denied gets `ESTALE`, without an effect, if the source is replaced once more. A call without a refusal pays one lookup in a hash table per `GETATTR`.
- **Limit, not reproduced:** The refusal stays unmarked if the repetition is killed, or denied by a security module or because user 0 lacks a capability.
- **Test:** `test_mount_refused_calls.py::test_link_of_a_deleted_file_fails_after_a_denied_link`.

A tester model measured the fix's cost. Beside a client that replaces the source without a pause, in a directory with mode 0775 of a supplementary group, 562 of 582 links got `ESTALE` instead of none.
With 20 ms between the replacements it was 1 of 416. The mount does not know the groups of thread id 0, and all such callers share that id. The fix stays, because a link of the wrong file is worse than a refusal.
