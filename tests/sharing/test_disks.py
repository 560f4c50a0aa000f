"""Files that bodies open, and clusters on small file systems that only these tests can see."""

import os
import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from conftest import BUILD, TARN, run

TENANT = BUILD / "bin/tenant"


class Disk:
    def __init__(self, holder: int, folder: Path) -> None:
        self.folder = folder
        self.nodes = folder / "nodes"
        self.prefix = ["nsenter", f"-t{holder}", "-U", "-m", "--preserve-credentials"]
        self.prefix += ["env", f"TARN_CLUSTER={self.nodes}/cluster.toml"]

    def run(self, *command: object) -> str:
        return run(*self.prefix, *command)

    def refusal(self, *command: object) -> str:
        done = subprocess.run([*self.prefix, *map(str, command)], capture_output=True, text=True)
        assert done.returncode == 1, done
        return done.stderr


@contextmanager
def cluster_on_tmpfs(folder: Path, options: str) -> Iterator[Disk]:
    """The mount and the nodes go when the holder's input closes, however this process ends."""
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        pytest.skip("this user can't have mounts of their own")
    script = 'mount -t tmpfs -o "$2" tmpfs "$1" && echo && { read _; "$0" down --dir "$1/nodes"; }'
    command = ["unshare", "-rm", "sh", "-c", script, str(TARN), str(folder), options]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=True) as holder:
        assert holder.stdout and holder.stdout.readline() == b"\n"
        disk = Disk(holder.pid, folder)
        try:
            disk.run(
                TARN, "up", "--dir", disk.nodes, "--nodes", 3, "--threads", 1, "--memory", "64M"
            )
            yield disk
        finally:
            holder.communicate()


def test_a_body_opens_a_netcdf_4_file(tmp_path: Path) -> None:
    xr.DataArray([2.5], name="v").to_netcdf(tmp_path / "a.nc", format="NETCDF4")
    command = [BUILD / "bin/netcdf-body", tmp_path / "a.nc"]
    assert subprocess.check_output(command, env=os.environ | {"HOME": str(tmp_path)}) == b"250\n"


def test_a_folder_mounted_noexec_is_named(tmp_path: Path) -> None:
    with cluster_on_tmpfs(tmp_path, "size=500m,noexec") as disk:
        assert "mounted noexec" in disk.refusal(TENANT, "create", "a")
        assert "131072" in disk.run(TARN, "stats", "a")


def test_nodes_restart_on_a_full_disk(tmp_path: Path) -> None:
    with cluster_on_tmpfs(tmp_path, "size=500m") as disk:
        disk.run(TENANT, "create", "a")
        disk.run(TARN, "down", "--dir", disk.nodes)
        assert "No space" in disk.refusal("cp", "/dev/zero", disk.folder / "filler")
        disk.run(TARN, "up", "--dir", disk.nodes)
        disk.run(TENANT, "rewrite", "a")  # Enough to outgrow the logs' files.
        if os.environ.get("TARN_SANITIZE") == "thread":  # It writes a file as each worker starts.
            disk.run("truncate", "--size=-100M", disk.folder / "filler")
        assert '"mean": 2' in disk.run(TARN, "stats", "a", "--json")
        disk.run(TARN, "rm", "a")
        disk.run("rm", disk.folder / "filler")
        disk.run(TENANT, "create", "a")
        assert disk.run(TENANT, "sum", "a") == "262144\n"


def test_deleted_arrays_give_way_to_writes(tmp_path_factory: pytest.TempPathFactory) -> None:
    file = tmp_path_factory.mktemp("input") / "noise.nc"
    xr.DataArray(np.random.default_rng(1).random(2_000_000), name="v").to_netcdf(file)
    with cluster_on_tmpfs(tmp_path_factory.mktemp("disk"), "size=500m") as disk:
        for _ in range(12):  # Their replicas come to more than the disk.
            disk.run(TARN, "import", file, "--var", "v", "--as", "a")
            disk.run(TARN, "rm", "a")


def test_a_body_that_fills_the_disk_is_stopped(tmp_path: Path) -> None:
    with cluster_on_tmpfs(tmp_path, "size=150m") as disk:
        disk.run(TENANT, "create", "a")
        assert "filling the node's disk" in disk.refusal(TENANT, "litter", "a")
        assert disk.run(TENANT, "sum", "a") == "262144\n"


@pytest.mark.parametrize("policy", ["adaptive", "random"])
def test_a_loop_that_is_far_too_large_is_refused_early(tmp_path: Path, policy: str) -> None:
    with cluster_on_tmpfs(tmp_path, "size=3g") as disk:
        disk.run(TENANT, "create", "old")
        disk.run(TARN, "rm", "old")
        message = disk.refusal(f"TARN_POLICY={policy}", TENANT, "vast", "a")
        assert re.search(
            r"hold 7\S+ TiB.* needs about \S+ .iB of disk.* has \S+ GiB free", message
        ), message
        disk.run(TARN, "undelete", "old")  # No room that it could give would have helped.
        disk.run(TENANT, "sparse", "b")
