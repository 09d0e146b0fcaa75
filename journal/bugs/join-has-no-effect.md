# A join succeeds and has no effect

Status: fixed

**Found by** a tester model.

**Effect.** `cluster join` exited with 0 for a machine that was being removed, with a corrected domain, or for a new machine that
advertised a member's address.

**Cause.** Any address in the map counted as a repeated join.

**Fix.** Each case fails and names its remedy.

**Test.** `test_membership_commands.py::test_join_during_the_removal_is_refused`,
`test_join_of_a_member_address_must_match_the_member`.

**Cost.** A repeated join must have the same attributes, or none.
