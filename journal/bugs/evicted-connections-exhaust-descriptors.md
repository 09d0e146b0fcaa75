# Evicted connections took a server's last descriptors
Status: fixed

- **Found by:** repeated runs of the integration tests, at a load average of 230.
- **Symptom:** In `test_more_clients_than_descriptors_are_served`, two servers logged `cannot accept: Too many open files`. A flush could have failed in the same way.
- **Cause:** The listener counted an evicted connection as closed, but the connection's own thread closes it. While that thread got no processor time,
  the listener went on accepting. This was inferred from the code, and reproduced by stalling that thread.
- **Fix:** Until its socket is closed, an evicted connection counts against the descriptors of the handshakes, so the listener waits.
- **Test:** `BulkThreadTest.StalledThreadDoesNotExhaustDescriptors`.
- **Cost:** While descriptors are scarce, a stalled thread delays new connections. Not measured.
