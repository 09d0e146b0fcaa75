# The status did not report a server that its witness file blocks
Status: fixed

- **Found by:** a tester model.
- **Symptom:** All servers were restored from before a removal or a growth from one server, without the documented deletion of `*.witness`. The
  status showed every server up, and advised to start the members that are down. With one removed server, the status was healthy, `ok-to-stop` succeeded,
  and a later join timed out. 3 of 3 runs failed, and 0 of 14 with the deletion.
- **Cause:** `ReplicaSupervisor::follow_map` waits for a map of the witnessed version. It logged a warning, but reported nothing to the status.
  Neither did an empty server that refuses its former id for the same reason.
- **Fix:** Both report that version. The status shows `WITNESS_NEWER_THAN_MAP` with its remedy and is not healthy, and `ok-to-stop` does not count
  the server as a remaining voter.
- **Test:** `test_witness_status.py`.
- **Cost:** One more field in the server's status, which other versions ignore, and one more problem code.
