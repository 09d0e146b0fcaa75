# A large append never ended beside small appends

Status: fixed

- **Found by** a tester model.
- **Symptom.** `cat 8MiB >> log` hung beside four loggers, and the servers wrote 3.2 GiB of abandoned blobs in 20 s.
- **Cause.** An append that crosses a block boundary is split by the current size and uploaded. Each append that committed
  meanwhile moved the boundary and restarted the upload.
- **Fix.** Before its second upload the append reserves the file, and other writes wait for it.
- **Test.** `AppendContentionTest`.
- **Cost.** Those writes wait for one upload. Not measured.
