# A client whose addresses name two clusters with the same keys uses either
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A configuration listed one server of each of two serving clusters. Five of ten `hlfs ls` of an existing file gave `ENOENT`. With the second address
  unused, none did.
- **Cause:** A configuration has the keys but no [creation id](foreign-map-adopted.md), and a new client takes the first map of a server that knows a leader.
- **Not tried:** Store the creation id in the configuration, or refuse if two addresses answer with different ids. The latter makes each start wait for all addresses.
- **Test:** `test_cluster_identity.py::test_client_with_the_addresses_of_two_clusters_reports_no_file_as_missing`, an expected failure.
