# Five domains of unequal size do not tolerate two failed ones

Status: open

**Found by** a tester model.

**Symptom.** A new cluster of 13 equal servers in five racks is healthy. After the failure of two racks, 12 of 104 shards have no leader.

**Cause.** `MetadataPlanner::select_host` and `improve_group` rank `is_overloaded`, a limit of 1.5 times a server's share of metadata, above the domain rule.
One voter in each rack needs about 1.75 here.

**Proposed fix.** With five or more domains, let the domain rule precede the load up to a much higher ratio. Report the remaining groups under
`SHARED_FAILURE_DOMAIN`, which examines only blob holders.

**Test.** `test_failure_domains.py::test_two_of_five_unequal_domains_have_no_majority_of_a_shard`. It examines the placement.
