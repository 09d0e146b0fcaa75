# Small changes over a slow uplink never completed beside another client's reads

Status: fixed

- **Found by** a tester model, as a regression of [the confirmation of changes](delayed-request-follows-retry.md).
- **Symptom.** At 1 Mbit/s, 60 writes of 16,000 bytes were unfinished after 80 s if another client had the file open.
- **Cause.** Each confirmation queued behind the client's other payloads for over 2 s. The client then sent that payload again, which kept the queue full.
- **Fix.** A client repeats its unconfirmed changes one at a time, so the queue drains.
- **Rejected design.** A longer wait for the confirmation blocks the readers for as long.
- **Test.** `SenderConfirmationTest.SmallWritesThatFillASlowLinkFinishBesideAReader`.
- **Cost.** Such a client sends its payloads more than once: those writes took 49 s in one run, and 21 s without the other client.
