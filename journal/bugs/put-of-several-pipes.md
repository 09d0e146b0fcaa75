# `hlfs put` of several pipes replaces files with FIFOs

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `hlfs put R1.fq R2.fq /run1` of two FIFOs exited with 0, read neither, and replaced both existing files with FIFOs. `cp` reads them.
- **Cause:** `put_files` streamed only a single source. `copy_entry` recreated a special file also without `-r`.
- **Fix:** Without `-r`, each job of `put` streams such a source. The jobs run in parallel, so one program may write to several of the pipes.
  A socket fails, as in `cp`. `get` still recreates a special file, because it has no content in the cluster.
- **Test:** `test_file_commands_streams.py::test_put_reads_several_pipes`.
- **Cost:** As with `cp`, `put * DIRECTORY` now waits for the writer of a FIFO among its sources.
