"""Checks directed_counters.txt against the sources. The argument is the path of simulation_campaign."""

import re
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
COUNTER_FILE = Path(__file__).with_name("directed_counters.txt")


def read_sources(directory: str, *suffixes: str) -> str:
    return "\n".join(path.read_text() for path in (REPOSITORY / directory).rglob("*") if path.suffix in suffixes)


def list_campaign_counters(campaign_path: str) -> set[str]:
    """Without a seed, every counter that is linked into the campaign stays at zero."""
    output = subprocess.check_output([campaign_path, "--count", "0"], text=True)
    return set(re.findall(r"stayed at zero: (.*)", output)[0].split())


def list_errors(campaign_path: str) -> list[str]:
    counters = set(re.findall(r'count_event<"([^"]+)">', read_sources("src", ".cc", ".h")))
    test_sources = read_sources("tests", ".cc", ".py")
    entries = [line.split() for line in COUNTER_FILE.read_text().splitlines() if not line.startswith("#")]
    errors = []
    for counter, test_name, *flags in entries:
        test = re.search(rf"^(\w*TEST\w*\(\w+, |def ){test_name}[()].*?^[^\s]", test_sources, re.MULTILINE | re.DOTALL)
        if counter not in counters:
            errors.append(f"the counter {counter} does not exist")
        elif test is None:
            errors.append(f"the test {test_name} does not exist")
        elif flags != ["effect_only"] and counter.partition(".")[2] not in test[0]:
            errors.append(f"the test {test_name} does not name the counter {counter}")
    unlisted_counters = counters - list_campaign_counters(campaign_path) - {entry[0] for entry in entries}
    return errors + [f"{counter} is neither in the campaign nor in {COUNTER_FILE.name}"
                     for counter in sorted(unlisted_counters)]


if __name__ == "__main__":
    sys.exit("\n".join(list_errors(sys.argv[1])) or None)
