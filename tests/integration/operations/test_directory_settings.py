"""Which directories a server uses, also with the command line of the systemd unit."""
import configparser
import os
import string
import subprocess

import pytest

from local_cluster import HLFS_BINARY, REPOSITORY, run_hlfs


@pytest.fixture
def config_path(tmp_path):
    run_hlfs("cluster", "init", tmp_path, "127.0.0.1")
    return tmp_path / "server.conf"


def append_line(path, line):
    path.write_text(f"{path.read_text()}{line}\n")


def read_service_section():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((REPOSITORY / "packaging/hlfs-server@.service").read_text().replace("\\\n", ""))
    return unit["Service"]


def get_unit_arguments(directory):
    """Expands ExecStart for the instance disk0, with `directory` in place of the credentials and of /var/lib."""
    service = read_service_section()
    environment = dict(assignment.split("=") for assignment in service["Environment"].split())
    words = (word for word in service["ExecStart"].split()[1:] if word != "$HLFS_OPTIONS")
    return [string.Template(word).substitute(environment).replace("/var/lib", "%d").replace("%d", str(directory))
            .replace("%i", "disk0") for word in words]


def create_cluster_with_unit(directory):
    with subprocess.Popen([HLFS_BINARY, *get_unit_arguments(directory)]) as server:
        try:
            run_hlfs("--config", directory / "admin.conf", "cluster", "create", "127.0.0.1")
        finally:
            server.terminate()


@pytest.mark.parametrize("option", ["--data-directory", "--blob-directory", "--witness-directory"])
@pytest.mark.parametrize("value", ["{0}/a,{0}/b", "{0}/a {0}/b", "{0}/disk*"])
def test_option_with_several_directories_creates_nothing(config_path, tmp_path, option, value):
    append_line(config_path, f"data_directory = {tmp_path}/data")
    result = run_hlfs("--config", config_path, "server", "run", option, value.format(tmp_path), check=False, timeout=30)
    assert result.returncode == 1 and "expected one directory" in result.stderr
    assert sorted(os.listdir(tmp_path)) == ["admin.conf", "client.conf", "server.conf"]


def test_unit_uses_the_configured_data_directory(config_path, tmp_path):
    (tmp_path / "hlfs-witness").mkdir()
    append_line(config_path, f"data_directory = {tmp_path}/data")
    create_cluster_with_unit(tmp_path)
    assert (tmp_path / "data/identity").exists() and not (tmp_path / "hlfs").exists()


def test_unit_does_not_abandon_the_data_in_its_default_directory(config_path, tmp_path):
    (tmp_path / "hlfs-witness").mkdir()
    create_cluster_with_unit(tmp_path)
    append_line(config_path, f"data_directory = {tmp_path}/data")
    result = run_hlfs(*get_unit_arguments(tmp_path), check=False, timeout=30)
    assert result.returncode == 1 and "hlfs/disk0 contains a server's data" in result.stderr


def test_unit_accepts_no_data_in_a_temporary_directory():
    service = read_service_section()
    assert "PrivateTmp" not in service and service["ReadOnlyPaths"].split() == ["/tmp", "/var/tmp"]
