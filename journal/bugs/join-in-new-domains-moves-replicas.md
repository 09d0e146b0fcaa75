# A join in new domains moves existing replicas

Status: open

**Found by** a tester model.

**Symptom.** Twelve servers in four racks grow by four servers in four new racks, and 65 of 97 existing groups move a replica. `rebalance plan` predicts that.

**Cause.** With four domains, each group has two voters in one. `MetadataPlanner::improve_group` moves a metadata member as soon as a fifth exists. These groups
then have leaving members during the growth, which [a shutdown](shutdown-during-move-drops-voters.md) or [a failed domain](domain-failure-during-move-blocks.md)
can block.

**Proposed fix.** These moves increase the tolerated failures, so postpone them until the files have moved, and state them in the manual.

**Test.** `test_failure_domains.py::test_join_in_new_domains_moves_no_existing_replica`.
