# A leader with a stopped clock undoes an acknowledged rename

Status: fixed

**Found by** a tester model.

**Effect.** A leader's machine paused with its clocks and a prepare was delayed. The rename was acknowledged and undone, or left
the file without a name.

**Cause.** The deposed coordinator trusted its lease, and committed with a prepare that arrived after its successor had aborted.

**Fix.** The participant logs a fence for the coordinator's term, and refuses later prepares of it.

**Test.** `ParallelCommitScenario.DeposedCoordinatorDoesNotCommitWithLateIntent`, `FenceSurvivesAPowerLossOfTheParticipant`.

**Cost.** One row per coordinator shard. See [stopped-clocks.md](../stopped-clocks.md).
