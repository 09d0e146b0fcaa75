# A new leader committed the name change of a killed process after its retry

Status: fixed

- **Found by** a developer model, by reading; reproduced in the simulator.
- **Symptom.** A process was killed during an unlink or rename whose prepare, or its reply, was delayed. Its retry opened the name and
  wrote the file. The coordinator then failed, and its successor removed the name.
- **Cause.** Only the coordinator checked the request's expiry. A recovery commits whenever all intents exist, and reads did not wait
  for the coordinator's own part.
- **Fix.** A prepare carries the expiry. A participant marks a late intent, which makes the coordinator commit serially and a recovery
  abort. Once the provisional record is proposed, lookups of the changed names wait at the coordinator too.
- **Test.** `LateNameChangeTest`.
- **Cost.** A transaction commits serially if its coordinator has not heard from a participant's current leader, or not for about half
  an hour. A lookup of a name that is being changed waits for the decision: [some seconds](pending-renames-block-healthy-directory.md) if a participant fails.
  `ActionResult` has one more field. Speed was not measured.
