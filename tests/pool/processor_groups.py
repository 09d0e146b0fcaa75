"""Describes the processors as ctest resources.

A resource is a group of 4 processors, with a slot for each tenth of a processor. An entry reserves the slots for its
recorded CPU usage and a margin, or all slots of a group. ctest may allocate one resource twice to an entry, so the
groups have two resource types, and an entry that needs 8 processors requests one group of each.
"""
import math
import os
from typing import Any

GROUP_SIZE = 4
SLOTS_PER_PROCESSOR = 10
RESOURCE_TYPES = ("even", "odd")
# In each group. It bounds the effect of a missing or outdated cost, and the memory of the concurrent entries.
MINIMUM_SLOT_COUNT = SLOTS_PER_PROCESSOR
# The recorded usage is a mean, and that of a run in which the entry shared its processors.
USAGE_MARGIN = 1.5


class ProcessorGroups:
    def __init__(self, processors: set[int]) -> None:
        group_size = min(GROUP_SIZE, len(processors))
        names = [str(processor) for processor in sorted(processors)]
        self.group_ids = ["_".join(names[index * group_size:(index + 1) * group_size])
                          for index in range(len(names) // group_size)]
        self.slots_per_group = group_size * SLOTS_PER_PROCESSOR
        self.slot_seconds_by_type = dict.fromkeys(RESOURCE_TYPES[:len(self.group_ids)], 0.0)

    def get_maximum_entry_count(self) -> int:
        return len(self.group_ids) * self.slots_per_group // MINIMUM_SLOT_COUNT

    def get_resource_specification(self) -> dict[str, Any]:
        resources = [{"id": group_id, "slots": self.slots_per_group} for group_id in self.group_ids]
        return {"version": {"major": 1, "minor": 0},
                "local": [{name: resources[index::2] for index, name in enumerate(self.slot_seconds_by_type)}]}

    def add_request(self, group_count: int, is_exclusive: bool, seconds: float, cpu_seconds: float) -> str:
        """Returns the RESOURCE_GROUPS property of an entry. It names the resource types with the least work so far."""
        types = sorted(self.slot_seconds_by_type, key=self.slot_seconds_by_type.__getitem__)[:group_count]
        used_slot_count = math.ceil(USAGE_MARGIN * SLOTS_PER_PROCESSOR * cpu_seconds / seconds / len(types))
        # ctest starts any entry that fits, so a request for most of a group would wait until the end of the run.
        shared_slot_count = max(min(used_slot_count, self.slots_per_group // 2), MINIMUM_SLOT_COUNT)
        slot_count = self.slots_per_group if is_exclusive else shared_slot_count
        for name in types:
            self.slot_seconds_by_type[name] += slot_count * seconds
        return ",".join(f"{name}:{slot_count}" for name in types)


def get_allocated_processors() -> set[int]:
    """Returns the processors that ctest has allocated to this process."""
    allocations = (os.environ[f"CTEST_RESOURCE_GROUP_0_{name.upper()}"]  # Such as "id:0_1_2_3,slots:5".
                   for name in os.environ["CTEST_RESOURCE_GROUP_0"].split(","))
    return {int(name) for allocation in allocations for name in allocation.removeprefix("id:").split(",")[0].split("_")}
