"""A target with a trailing slash is a directory, also in a list and in the methods for one file."""
import pytest

from test_python_copies import filesystem, select_file_systems  # noqa: F401


@pytest.mark.parametrize("method", ["put", "put_file", "copy", "cp_file"])
def test_directory_target_keeps_each_file(filesystem, tmp_path, method):  # noqa: F811
    source_filesystem, _ = select_file_systems(filesystem, method.removesuffix("_file"))
    contents = {f"{tmp_path}/a": b"a", f"{tmp_path}/b": b"b"}
    source_filesystem.pipe(contents)
    target = f"{tmp_path}/results/"
    if method == "cp_file":
        filesystem.mkdir(target)
    if method.endswith("_file"):
        for source in contents:
            getattr(filesystem, method)(source, target)
    else:
        getattr(filesystem, method)(list(contents), [target] * 2, recursive=method == "copy")
    assert filesystem.cat(filesystem.find(target)) == {target + "a": b"a", target + "b": b"b"}
