"""Processes, networks and load generators. The cluster classes are those of tests/harness/local_cluster.py."""
