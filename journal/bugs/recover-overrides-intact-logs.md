# `cluster recover` overrode the intact logs of a running server
Status: fixed

- **Found by:** a model that read the code. The simulator reproduced it.
- **Symptom:** The command accepted a named server that was still reading its log. A lagging and an empty member then continued without
  it, and all 20 acknowledged files were lost. The same command is refused once that server has started.
- **Cause:** A server answers before its replicas are open, and a status without replicas counted as an empty disk. Also, one lost
  replica made a server count as lost in all of its groups.
- **Fix:** The status says that the server is starting (`SERVER_STARTING`). The command waits up to 15 s for the start, and then refuses.
  Each of its requests lists the replicas that a named server still has, and their groups keep waiting for it.
- **Test:** `ForcedRecoveryTest`.
- **Cost:** Two fields on the wire. A named server whose replica cannot open must be stopped before that group can be recovered.
