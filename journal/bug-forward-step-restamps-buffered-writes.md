# A forward clock step after a backward one changed the times of buffered writes
Status: fixed

- **Found by:** a tester model, as a regression of [announced steps](bug-clock-step-reverses-mtime.md).
- **Symptom:** With servers 30 s apart, the reference server was restarted. One client's buffered write then got an `mtime` up to 1.8 s
  after that of its later write.
- **Cause:** After the backward step, the hybrid clocks lead the wall time. So correct timestamps lay in the range that the forward
  step skips, and servers added the step to them.
- **Fix:** The skipped range begins at the hybrid time of the step.
- **Test:** `HybridClockTest.ForwardStepSkipsNoTimestampOfALeadingClock`.
- **Cost:** One more clock reading for each timestamp. Not measured.
