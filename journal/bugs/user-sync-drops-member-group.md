# An unprivileged sync dropped a group of which the user is a member

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A file of mode 644 got the user's primary group.
- **Cause:** `sync` used the rule of `put`.
- **Fix:** It keeps each group of the user.
- **Test:** `test_export_targets.py::test_user_keeps_a_group_of_which_it_is_a_member`.
- **Cost:** None.
