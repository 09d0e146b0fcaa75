"""Links of a name that another mount replaces."""
import concurrent.futures
import errno
import os
import time
import uuid

import pytest

from background_calls import repeat_in_background
from known_issues import expect_failure
from test_mount_isolation import mount_in_pid_namespace

pytestmark = pytest.mark.native_only


def test_link_of_a_replaced_symlink_with_two_names_gets_no_enoent(directories):
    local, remote = directories
    # The lookups of this chain delay each link after the lookup of its source.
    (remote / "chain0").mkdir()
    for index in range(30):
        os.symlink(f"chain{index}", remote / f"chain{index + 1}")
    (remote / "source").touch()

    def replace_source(index):
        os.symlink("missing", remote / f"second{index}")
        os.link(remote / f"second{index}", remote / "new", follow_symlinks=False)
        os.rename(remote / "new", remote / "source")
        (remote / f"second{index - 1}").unlink(missing_ok=True)

    with repeat_in_background(replace_source):
        for index in range(100):
            os.link(local / "source", local / "chain30" / str(index), follow_symlinks=False)
    assert len(os.listdir(remote / "chain0")) == 100


def link_replaced_name(local, remote):
    (local / "links").mkdir()
    (local / "source").touch()
    deadline = time.monotonic() + 8
    link_errors = []

    def replace_source(name):
        (remote / name).write_text(name)
        os.rename(remote / name, remote / "source")

    def link_and_unlink(name):
        try:
            os.link(local / "source", local / "links" / name)
        except FileNotFoundError as error:
            link_errors.append(error)
        else:
            os.unlink(local / "links" / name)

    def repeat_operation(operation):
        while time.monotonic() < deadline and not link_errors:
            operation(uuid.uuid4().hex)

    operations = [replace_source] * 3 + [link_and_unlink] * 4
    with concurrent.futures.ThreadPoolExecutor(len(operations)) as executor:
        list(executor.map(repeat_operation, operations))
    assert not link_errors


@pytest.mark.parametrize("replacing_index", [0, 1])
def test_link_of_a_replaced_name_gets_no_enoent(directories, replacing_index):
    with expect_failure("link-of-replaced-name-gets-enoent", is_intermittent=True):
        link_replaced_name(directories[0], directories[replacing_index])


def test_link_of_a_replaced_name_gets_no_enoent_outside_the_pid_namespace(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    with mount_in_pid_namespace(cluster, tmp_path), expect_failure("link-of-replaced-name-gets-enoent",
                                                                   is_intermittent=True):
        with expect_failure("anonymous-open-gets-estale", errno.ESTALE, is_intermittent=True):
            link_replaced_name(tmp_path, cluster.get_mount(0))
