"""Changes single records of a valid run into violations, which the checkers must reject."""
import errno
import random
import re
import subprocess

from job_checker import JobChecker, list_possible_values
from local_cluster import HISTORY_TOOL

# The pattern of a line of a final read, and a replacement that makes that read wrong.
HISTORY_CHANGES = {
    "wrong_link_count": (r"(type: FILE_TYPE_REGULAR .*link_count: )", r"\g<1>9"),
    "wrong_content": (r"(length: [1-9]\d* checksum: )\d+", r"\g<1>1"),
    "missing_entry": (r"entries {[^}]*}", ""),
    "false_not_found": (r"^((?:(?!kind:).)* name {.*)outcome { file .*", r'\1outcome { error: "NotFound" }')}


def list_wrong_records(checker):
    """Yields a name, the records to choose from, and a function that returns the wrong record."""
    def list_settled_reads(kind, key_prefix):
        return [record for record in checker.by_kind[kind]
                if record.key.startswith(key_prefix) and len(checker.list_versions(record)) == 1]

    def make_outdated_trees(record):
        changes = checker.by_key["change_tree", 0]
        values = {value for value, _, _ in list_possible_values(changes, record)}
        outdated_value = next(change.value for change in reversed(changes)
                              if change.end_time < record.start_time and change.value not in values)
        return record._replace(value=[outdated_value, *record.value[1:]])

    def change_value(function):
        return lambda record: record._replace(value=function(record.value))

    for key in ("buffered", "mapped", "rewritten"):
        yield f"outdated_{key}_file", list_settled_reads("read_version", key), change_value(lambda value: value - 1)
    yield "wrong_path", list_settled_reads("probe_version", ""), change_value(lambda value: [value[0], not value[1]])
    yield "former_parent", list_settled_reads("read_parity", ""), change_value(lambda value: 1 - value)
    yield "unequal_result", checker.by_kind["compare"], change_value(lambda value: [value[0], None])
    yield "lost_link", checker.by_kind["describe_archive_file"], change_value(lambda value: [1, *value[1:]])
    yield "repeated_increment", checker.by_kind["increment"][5:], change_value(lambda value: value - 1)
    yield "lost_append", checker.by_kind["read_log"], change_value(lambda value: value[1:])
    yield "outdated_tree", checker.by_kind["read_trees"], make_outdated_trees
    yield "failed_call", checker.by_kind["change_tree"], lambda record: record._replace(error=errno.EIO)


def plant_job_violations(records):
    """Yields the name of each violation, and whether it was rejected."""
    for name, candidates, make_wrong_record in list_wrong_records(JobChecker(records)):
        original = random.choice(candidates)
        changed_records = [make_wrong_record(record) if record is original else record for record in records]
        yield name, bool(JobChecker(changed_records).check_all_rules()[1])


def plant_history_violations(directory):
    final_path, changed_path = directory / "final-mount.history", directory / "planted"
    lines = final_path.read_text().splitlines(keepends=True)
    for name, (pattern, replacement) in HISTORY_CHANGES.items():
        index = random.choice([index for index, line in enumerate(lines) if re.search(pattern, line)])
        changed_path.write_text("".join([*lines[:index], re.sub(pattern, replacement, lines[index], count=1),
                                         *lines[index + 1:]]))
        result = subprocess.run([HISTORY_TOOL, "check", directory / "mount.history", changed_path], capture_output=True)
        yield name, result.returncode != 0 and b"states visited" in result.stdout
