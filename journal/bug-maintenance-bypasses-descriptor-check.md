# A change during a maintenance passes the check of descriptor limits
Status: open

- **Found by:** a tester model.
- **Symptom:** While a server with a limit of 256 open files was in maintenance, `server set --weight` lowered the weights of the rest of its
  domain. After `maintenance end`, it exited in one run, and got 45 replicas and 2,006 EMFILE errors in the other. Without the maintenance, the
  change is refused.
- **Cause** (from reading): The planner postpones moves to a server in maintenance, so `check_added_replicas` does not count them.
  `maintenance end` plans them without a check.
- **Why it is open:** No fix was attempted, for lack of time. The check's second plan could clear `is_in_maintenance`.
- **Test:** `test_maintenance_descriptor_limit.py::test_concentration_during_a_maintenance_is_refused`, an expected failure.
