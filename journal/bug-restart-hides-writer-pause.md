# A restart of the home hides the pause of a writer, whose next write gets an early `mtime`

Status: open

- **Found by** the developer model of [the correction after a pause](bug-paused-writer-gets-early-mtime.md), as the cases that it leaves.
- **Symptom.** A client is paused with stopped clocks while the leader of its open file restarts and leads again. A write before the client's next reply is too early by the length of the pause.
- **Cause.** The home cannot tell whether the cluster's time stepped before its start. A pause and a forward step look the same to it.
- **Other cases**, from reading the code: the home's wall time steps during the pause, file times still lead after a backward step,
  the client does not answer the home's query within 0.5 s, or the pause is shorter than 100 ms plus 5% of the time for which the write is buffered.
- **Why it is open.** A correction despite a possible step [changed correct times](bug-forward-step-restamps-buffered-writes.md). Not tried: a history of steps that survives restarts,
  which [missed steps](bug-missed-clock-step-reverses-mtime.md) need too. A lower threshold would add a round trip to more writes.
- **Test.** `test_paused_writer_times.py::test_write_after_a_pause_with_a_server_restart_has_a_later_mtime`, an expected failure.
