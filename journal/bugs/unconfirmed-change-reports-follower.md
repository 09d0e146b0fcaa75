# An unconfirmed change reports a follower's refusal

Status: fixed

**Found by** a developer model, in [a run of 650 changes](map-outgrows-log-entry.md) at a load average above 200.

**Effect.** A command ended after 30 s with "the map group has not confirmed the change (NotLeader)". That did not say that the
change could still take effect.

**Cause.** The command asks every member of the map group, and reported the last one's answer. `NotLeader` therefore hid another member's timeout.

**Fix.** The error names the first server with an unknown outcome in the last attempt, and says that the change may take effect and can be repeated.

**Not explained.** Why that run had no confirmation for 30 s. A change of the leader does not suffice: the command repeats its request.
On four servers, 316 commands succeeded through six kills of the leader (at most 1.2 s each), and 171 through six pauses (2.4 s).
Seven succeeded with every sync delayed by 2.5 s (10 s).

**Test.** `OperatorCommandTest.UnconfirmedChangeNamesTheServerThatDoesNotAnswer`. `ChangeFinishesAfterACrashOfTheMapLeaderAtAnyTime` passes
without the fix too.
