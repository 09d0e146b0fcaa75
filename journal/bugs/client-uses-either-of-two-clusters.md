# A client whose addresses name two clusters with the same keys uses either
Status: fixed while both clusters answer

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A configuration listed one server of each of two serving clusters. Five of ten `hlfs ls` of an existing file gave `ENOENT`. With the second address
  unused, none did.
- **Cause:** A configuration has the keys but no [creation id](foreign-map-adopted.md), and a new client takes the first map of a server that knows a leader.
- **Fix:** After its first map, a client asks each configured address that this map does not list. If one has a leader and another creation id, the client fails with both addresses and ids, before any call.
- **Remainder:** If one cluster is silent, the client sees exactly what it sees with a right configuration and a dead server, which must work. Only an id in the configuration would tell them apart, but
  `cluster init` writes those files before the id exists. Addresses that the first map lists are not asked, because each start would then connect to all servers.
- **Cost:** None if the map lists all configured addresses, or there is only one. Otherwise one concurrent connection for each other address, and 1 s at each start while one is silent. Before, only clusters of one or two servers had that cost.
- **Test:** `test_cluster_identity.py::test_client_with_the_addresses_of_two_clusters_reports_no_file_as_missing`, with one and with three servers in each cluster.
