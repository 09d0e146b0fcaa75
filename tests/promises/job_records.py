"""The record of a job's calls: one JSON array for each call, with times in seconds of the wall clock."""
import collections
import json
import time

Record = collections.namedtuple("Record", "kind key start_time end_time error value")


class RecordFile:
    def __init__(self, path):
        self.file = open(path, "ab", buffering=0)

    def record_call(self, kind, key, function, interval=None):
        """Calls `function`, and returns a Record of its result or errno. `interval` replaces the call's times."""
        start_time, error, value = time.time(), 0, None
        try:
            value = function()
        except OSError as failure:
            error, value = failure.errno or -1, str(failure)
        record = Record(kind, key, *(interval or (start_time, time.time())), error, value)
        self.file.write(json.dumps(record).encode() + b"\n")
        return record


def read_records(paths):
    records = [Record(*json.loads(line)) for path in paths for line in path.read_text().splitlines()]
    return sorted(records, key=lambda record: record.start_time)
