# A killed `hlfs get` leaves a partial file under its final name
Status: fixed

- **Found by:** a tester model, from the documentation of 0.1.0.
- **Symptom:** A new local file of up to 4 MiB was short after a kill.
- **Cause:** Small files were created under their final name, which is atomic only in the cluster.
- **Fix:** Every local regular file is written under a temporary name and renamed.
- **Test:** `test_file_commands_races.py::test_killed_get_leaves_no_partial_file_under_the_final_name`.
- **Cost:** One local rename for each file.
