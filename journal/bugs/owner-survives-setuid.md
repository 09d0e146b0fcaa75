# New files belong to root after a process drops its privileges
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** Owner 0:0 after `setuid(1000)`.
- **Cause:** The client read its credentials once.
- **Fix:** It reads them at each creation.
- **Test:** `test_library_process.py::test_new_file_belongs_to_the_current_user`.
- **Cost:** A few system calls for each new file.
