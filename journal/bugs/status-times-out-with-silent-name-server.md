# The status reports running servers as down beside a silent name server
Status: open

- **Seen:** once, with a load average above 100 on 32 processors. One server did not reply within 2 s, and the connection to another timed out.
- **Cause:** unknown. From reading: the other seeds are resolved 250 ms after the first, which leaves 1.75 s of the query's timeout.
  A lack of processor time may have used that up. It was not reproduced.
- **Test:** `test_server_discovery.py::test_names_work_with_a_silent_name_server_and_idle_client_follows_its_seed_name`.
