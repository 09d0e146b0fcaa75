# Five domains of unequal size do not tolerate two failed ones

Status: fixed

**Found by** a tester model.

**Symptom.** A new cluster of 13 equal servers in five racks is healthy. After the failure of two racks, 12 of 104 shards have no leader.

**Cause.** `MetadataPlanner::select_host` and `improve_group` rank `is_overloaded`, a limit of 1.5 times a server's share of metadata, above the domain rule.
One voter in each rack needs about 1.75 here.

**Fix.** The limit is 4 times the share if the domains other than the four largest have a tenth of the weight. That suffices for five domains in every group.

**Cost.** A server of a small domain has up to 3.5 times its share of metadata. Below a tenth, the old limit remains, and the status does not name the groups with two voters in a domain.

**Test.** `test_failure_domains.py::test_two_of_five_unequal_domains_have_no_majority_of_a_shard`. It examines the placement.
