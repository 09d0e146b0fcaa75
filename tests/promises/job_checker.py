"""Checks the records of job_recorder.py."""
import bisect
import collections
import errno
import math

# The documented refusal of a mount that is late for a directory's move.
PERMITTED_ERRORS = {("read_parity", errno.ESTALE)}


def list_possible_values(changes, record):
    """`changes` are one writer's. Returns (value, begin, end) for each value that `record` may have seen, and when."""
    first = max(bisect.bisect(changes, record.start_time, key=lambda change: change.end_time) - 1, 0)
    last = bisect.bisect(changes, record.end_time, key=lambda change: change.start_time)
    return [(changes[index].value, max(changes[index].start_time, record.start_time),
             min(changes[index + 1].end_time if index + 1 < len(changes) else math.inf, record.end_time))
            for index in range(first, last)]


def check_real_time_order(records, get_position):
    """Yields each record, and whether its position exceeds that of all records that ended before it began."""
    ended_records, index, maximum = sorted(records, key=lambda record: record.end_time), 0, -1
    for record in records:
        while ended_records[index].end_time < record.start_time:
            maximum, index = max(maximum, get_position(ended_records[index])), index + 1
        yield record, get_position(record) > maximum


class JobChecker:
    """Each check_ method yields (rule, record, holds)."""

    def __init__(self, records):
        self.records = records
        self.by_kind, self.by_key = collections.defaultdict(list), collections.defaultdict(list)
        for record in records:
            if not record.error:
                self.by_kind[record.kind].append(record)
                self.by_key[record.kind, record.key].append(record)

    def list_versions(self, record):
        return [value for value, _, _ in list_possible_values(self.by_key["write_version", record.key], record)]

    def check_errors(self):
        for record in self.records:
            yield "no_error", record, not record.error or (record.kind, record.error) in PERMITTED_ERRORS

    def check_versions(self):
        for record in self.by_kind["read_version"]:
            rule = f"open_sees_{record.key.rstrip('0123456789')}_file"
            yield rule, record, record.value in self.list_versions(record)
        for record in self.by_kind["probe_version"]:
            (version, exists), versions = record.value, self.list_versions(record)
            yield "path_follows_rename", record, version in versions if exists else versions != [version]
        for record in self.by_kind["read_parity"]:
            yield "parent_follows_move", record, record.value in {value % 2 for value in self.list_versions(record)}

    def check_comparisons(self):
        for record in self.by_kind["compare"]:
            yield record.key, record, record.value[0] == record.value[1]
        for record in self.by_kind["describe_archive_file"]:
            yield "archive_is_unchanged", record, record.value == self.by_key[record.kind, record.key][0].value

    def check_counter(self):
        increments = self.by_kind["increment"]
        counts = collections.Counter(record.value for record in increments)
        for record, is_ordered in check_real_time_order(increments, lambda record: record.value):
            yield "lock_excludes", record, is_ordered and counts[record.value] == 1
        for record in self.by_kind["read_counter"]:
            yield "counter_is_complete", record, record.value == len(increments)

    def check_log(self):
        for log in self.by_kind["read_log"]:
            positions = {key: position for position, key in enumerate(log.value)}
            appended_keys = [record.key for record in self.by_kind["append"]]
            yield "append_occurs_once", log, sorted(log.value) == sorted(appended_keys)
            for record, is_ordered in check_real_time_order(self.by_kind["append"],
                                                            lambda record: positions.get(record.key, -1)):
                yield "appends_are_ordered", record, is_ordered

    def check_trees(self):
        """All trees must have had their observed states at one instant of the call."""
        for record in self.by_kind["read_trees"]:
            intervals = [[(begin, end) for value, begin, end in
                          list_possible_values(self.by_key["change_tree", index], record) if value == digest]
                         for index, digest in enumerate(record.value)]
            yield f"{record.key}_trees_equal_one_state", record, any(
                all(any(begin <= instant <= end for begin, end in tree_intervals) for tree_intervals in intervals)
                for tree_intervals in intervals for instant, _ in tree_intervals)

    def check_all_rules(self):
        """Returns the number of checks of each rule, and the records that violate each."""
        check_counts, violations = collections.Counter(), collections.defaultdict(list)
        for check in (self.check_errors, self.check_versions, self.check_comparisons, self.check_counter,
                      self.check_log, self.check_trees):
            for rule, record, holds in check():
                check_counts[rule] += 1
                if not holds:
                    violations[rule].append(record)
        return check_counts, violations
