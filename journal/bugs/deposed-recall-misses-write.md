# An open missed a recalled write that went to a new leader

Status: fixed

- **Found by:** campaign seed 3028189.
- **Symptom:** an open read the old content, although another client's `write` had returned before it, under a delegation. The write was not lost.
- **Cause:** the home's leader recalled the write, and was then paused with stopped clocks. The holder sent its write to the successor, and answered the recall. The former leader
  then replied with its own attributes. The followers had attested its term when the open was sent, which proves nothing about the time of the holder's answer.
- **Fix:** after the holders have answered, the leader confirms its term with a round of heartbeats. A file without another client's delegation needs none. The added latency was not measured.
- **Test:** `OpenSeesAWriteThatItsRecallHasSentToTheSuccessor` failed with 12 of 12 seeds before the fix.
