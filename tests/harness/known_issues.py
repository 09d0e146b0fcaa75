"""Marks the assertions that fail because of an open bug. docs/known-issues.md lists these bugs."""
import contextlib
from typing import Iterator

import pytest

from local_cluster import REPOSITORY


@contextlib.contextmanager
def expect_failure(bug_slug: str, error_number: int | None = None) -> Iterator[None]:
    """Ends the test as an expected failure if the block fails an assertion. The block may also pass.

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
