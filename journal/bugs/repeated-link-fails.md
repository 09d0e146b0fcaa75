# The repetition of a link failed with `ESTALE` or `EIO`
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `link` got `ESTALE` while another mount recreated the target's directory (605 of 2,460 calls). It got `EIO`, although the link existed,
  while another mount replaced the source with regular files and symbolic links in turn (79 of 1,258).
- **Cause:** The refusal was keyed by the target's directory, so a repetition in another directory was refused again. And the repetition links whichever
  file has the name, but `create_new_entry` rejects a reply of another type.
- **Fix:** A thread's refusal is keyed by the target's last component, and [the call's paths](link-follows-refusal.md) identify the repetition.
  If the type differs, the reply describes the file that the kernel had resolved, and the next lookup corrects the entry. Callers outside the mount's PID
  namespace share their refusals, and so [can still get `ESTALE`](create-of-recreated-symlink-gets-estale.md).
- **Tests:** `test_mount_replaced_operands.py`.
- **Cost:** One more request if the type differs.
- **Failed attempt:** Replying with the replaced file's true link count of 0 gave concurrent links a false `ENOENT` in 15 of 18 runs. With a count of 1, in none of 32.
