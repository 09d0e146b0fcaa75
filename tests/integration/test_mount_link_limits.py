"""Concurrent links of a name that another mount replaces."""
import concurrent.futures
import os
import time
import uuid

import pytest

from known_issues import expect_failure


@pytest.mark.native_only
def test_link_of_a_replaced_name_gets_no_enoent(directories):
    local, remote = directories
    (local / "links").mkdir()
    (local / "source").touch()
    deadline = time.monotonic() + 8
    link_errors = []

    def replace_with_file(name):
        (remote / name).write_text(name)
        os.rename(remote / name, remote / "source")

    def replace_with_symlink(name):
        os.symlink(name, remote / name)
        os.rename(remote / name, remote / "source")

    def link_source(name):
        try:
            os.link(local / "source", local / "links" / name, follow_symlinks=False)
        except FileNotFoundError as error:
            link_errors.append(error)

    def repeat_operation(operation):
        while time.monotonic() < deadline and not link_errors:
            operation(uuid.uuid4().hex)

    operations = [replace_with_file, replace_with_symlink, link_source, link_source]
    with concurrent.futures.ThreadPoolExecutor(len(operations)) as executor:
        list(executor.map(repeat_operation, operations))
    with expect_failure("link-of-replaced-name-gets-enoent"):
        assert not link_errors
