# One silent name server blocks every new connection

Status: fixed

**Found by** a tester model.

**Cause.** The handshake timeout of 5 s included `getaddrinfo`, and glibc asks the second name server after 5 s.

**Fix.** The timeout starts after the lookup, and a slow lookup uses the previous result; see [name-resolution.md](../name-resolution.md).

**Test.** `test_server_discovery.py::test_names_work_with_a_silent_name_server_and_idle_client_follows_its_seed_name`.

**Cost.** A thread for each name that is being resolved. Not measured.
