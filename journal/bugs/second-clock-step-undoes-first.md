# A second clock step undid the first
Status: fixed

- **Found by:** a tester model, as a regression of [announced steps](clock-step-reverses-mtime.md).
- **Symptom:** After steps of 600 s and 30 s within 2 s, file times missed the second one and ran at 7/8 of the real rate.
- **Cause:** The second announcement replaced a step that had applied but was not yet part of the reference's sample.
- **Fix:** The sample first includes the applied step.
- **Test:** `HybridClockTest.SecondStepKeepsTheFirst`.
- **Cost:** None.
