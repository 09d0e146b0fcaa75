"""Marks the assertions that fail because of an open bug. docs/known-issues.md lists these bugs."""
import contextlib
from typing import Iterator

import pytest

from entry_results import PASSED_ISSUE_PROPERTY
from local_cluster import REPOSITORY

# The bugs whose blocks have passed in the running test, although they are not intermittent.
unexpectedly_passed_slugs: set[str] = set()


@contextlib.contextmanager
def expect_failure(bug_slug: str, error_number: int | None = None, *, is_intermittent: bool = False) -> Iterator[None]:
    """Ends the test as an expected failure if the block fails an assertion.

    The pool's summary lists a test that passes through the block to its end, unless `is_intermittent`. Set that if the
    bug depends on a race, a random placement or the kernel's version. Any other exception fails the test.

    With `error_number`, the expected failure is instead an OSError with that errno. `bug_slug` names the file
    journal/bugs/SLUG.md.
    """
    journal_path = REPOSITORY / "journal" / "bugs" / f"{bug_slug}.md"
    assert journal_path.exists(), f"bug_slug={bug_slug} has no file {journal_path}"
    try:
        yield
    except AssertionError if error_number is None else OSError as error:
        if getattr(error, "errno", None) != error_number:
            raise
        pytest.xfail(f"{bug_slug}: {error}")
    if not is_intermittent:
        unexpectedly_passed_slugs.add(bug_slug)


def record_unexpected_passes(item: pytest.Item, report: pytest.TestReport) -> None:
    """Adds them to the JUnit report. They are no failure, since no test can prove that a race always occurs."""
    if report.passed:
        item.user_properties.extend((PASSED_ISSUE_PROPERTY, slug) for slug in sorted(unexpectedly_passed_slugs))
    unexpectedly_passed_slugs.clear()
