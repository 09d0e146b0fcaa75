"""Reads the JUnit reports of the entries. RESULTS_DIRECTORY/NAME/junit.xml belongs to the entry NAME."""
import dataclasses
import pathlib
import xml.etree.ElementTree
from typing import Iterator

PASSED_ISSUE_PROPERTY = "passed_known_issue"
MAXIMUM_MESSAGE_LENGTH = 300


@dataclasses.dataclass(frozen=True)
class CaseResult:
    entry_name: str
    case_name: str
    seconds: float
    failure_messages: list[str]
    passed_issue_slugs: list[str]


def read_case_results(results_directory: pathlib.Path) -> Iterator[CaseResult]:
    for path in sorted(results_directory.rglob("junit.xml")):
        for case in xml.etree.ElementTree.parse(path).iter("testcase"):
            yield CaseResult(
                str(path.parent.relative_to(results_directory)), case.get("name", ""), float(case.attrib["time"]),
                [child.get("message", "") for child in case if child.tag in ("failure", "error")],
                [child.attrib["value"] for child in case.iter("property")
                 if child.attrib["name"] == PASSED_ISSUE_PROPERTY])


def format_summary(results: list[CaseResult]) -> Iterator[str]:
    """Yields the lines that end the output of a run. ctest names only the entries."""
    for result in results:
        for slug in result.passed_issue_slugs:
            yield (f"KNOWN ISSUE DID NOT OCCUR {result.entry_name}::{result.case_name}: if {slug} is fixed, remove its "
                   "expect_failure and its row in docs/known-issues.md. Otherwise set is_intermittent=True")
    for result in results:
        for message in result.failure_messages:
            excerpt = " ".join(message.split())[:MAXIMUM_MESSAGE_LENGTH]
            yield f"FAILED {result.entry_name}::{result.case_name}: {excerpt}"
