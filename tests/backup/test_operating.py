"""`tarn backup` and `tarn restore`, as an operator uses them."""

import os
import signal
import subprocess
import sys
import textwrap
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import BUILD, IS_SANITIZED, TARN, local_cluster

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="needs the Python package")

PRELUDE = """
import numpy as np, pytest, tarn, xarray as xr
def noise(*shape):
    return np.random.default_rng(1).integers(-2**63, 2**63 - 1, shape)
"""
MAKE_NOISE = "tarn.create('a', (400, 4096), 'int64', block=(1, 4096))[...] = noise(400, 4096)"
CHECK_NOISE = "assert (tarn.open('a')[...] == noise(400, 4096)).all()"


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def start(self, *command: object, user: str = "") -> "subprocess.Popen[str]":
        home = Path(f"{self.folder}-{user}") if user else self.folder
        return subprocess.Popen(
            [str(word) for word in command],
            env={**os.environ, "TARN_CLUSTER": str(home / "cluster.toml")},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def tarn(self, *arguments: object, user: str = "", code: int = 0) -> str:
        return outcome(self.start(TARN, *arguments, user=user), code)

    def python(self, program: str, user: str = "") -> None:
        outcome(self.start(sys.executable, "-c", PRELUDE + textwrap.dedent(program), user=user))

    def add_user(self, user: str) -> None:
        self.tarn("user", "key", user, "--to", f"{self.folder}-{user}")

    def signal(self, node: int, number: int) -> None:
        os.kill(int((self.folder / f"node-{node}.pid").read_text()), number)


Up = Callable[[int], Cluster]


@pytest.fixture(scope="session", autouse=True)
def cluster() -> None:
    """Each test starts its own."""


@pytest.fixture
def up(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Up]:
    with ExitStack() as stack:
        yield lambda nodes: Cluster(
            stack.enter_context(local_cluster(tmp_path_factory.mktemp("cluster") / "nodes", nodes))
        )


def outcome(process: "subprocess.Popen[str]", code: int = 0) -> str:
    output, _ = process.communicate()
    assert process.returncode == code, output
    return output


def files_in(folder: Path) -> list[Path]:
    """From the smallest."""
    return sorted((p for p in folder.rglob("*") if p.is_file()), key=lambda p: p.stat().st_size)


def bytes_in(folder: Path) -> int:
    return sum(path.stat().st_size for path in files_in(folder))


def await_that(condition: Callable[[], object], process: "subprocess.Popen[str]") -> None:
    while not condition():
        assert process.poll() is None, process.communicate()
        time.sleep(0.001)


def test_everything_comes_back_in_clusters_of_other_sizes(up: Up, tmp_path: Path) -> None:
    old = up(5)
    for user in ("ann", "bob"):
        old.add_user(user)
    old.tarn("user", "quota", "ann", "9T")
    old.tarn("user", "class", "bob", "background")
    old.python(
        """
        for kind in ("block", "block_cyclic", "cyclic"):
            a = tarn.create(kind, (301, 203), "int64", distribution=kind, block=(16, 16))
            a[...] = noise(301, 203)
            a[7, 9] = 5
        tarn.create("sparse", (2**40,), attrs={"units": "K"})[2**39] = 1.5
        tarn.create("empty", (0, 5), growing=True)
        tarn.create("days", (2, 5000), growing=True).append(np.ones((1, 5000)))
        places = np.sort(noise(9000))
        tarn.save(xr.DataArray(np.arange(9000.0), {"x": places}, "x", name="t"), "labelled")
        """,
        "ann",
    )
    old.tarn("share", "labelled", "bob")
    old.tarn("backup", tmp_path / "b")
    for nodes in (3, 7):
        new = up(nodes)
        assert "Restored 7 arrays" in new.tarn("restore", tmp_path / "b", "--with-shares")
        for user in ("ann", "bob"):
            new.add_user(user)
        assert new.tarn("user", "list") == old.tarn("user", "list")
        assert new.tarn("ls") == old.tarn("ls")
        new.python(
            """
            expected = noise(301, 203)
            expected[7, 9] = 5
            for kind in ("block", "block_cyclic", "cyclic"):
                a = tarn.open(kind)
                assert (a[...] == expected).all() and a.sum() == expected.sum()
                a[...] = 1
                assert a.sum() == expected.size
            sparse = tarn.open("sparse")
            assert sparse[2**39] == 1.5 and sparse.attrs["units"] == "K"
            assert tarn.open("empty").append(np.ones((1, 5))).sum() == 5
            assert tarn.open("days").append(np.ones((9, 5000))).sum() == 50000
            """,
            "ann",
        )
        new.python(
            """
            assert tarn.names() == ["labelled"]
            assert (xr.open_dataset("labelled", engine="tarn").x == np.sort(noise(9000))).all()
            """,
            "bob",
        )


def test_only_changes_are_written_and_pruning_frees_the_rest(up: Up, tmp_path: Path) -> None:
    old = up(3)
    old.python(MAKE_NOISE)
    old.tarn("backup", tmp_path)
    first = bytes_in(tmp_path)
    old.python("tarn.open('a')[::100] = noise(4, 4096)")
    old.tarn("backup", tmp_path)
    assert bytes_in(tmp_path) < 1.02 * first
    old.tarn("restore", tmp_path, "a", "--backup", 1, "--as", "first")
    old.python(
        """
        assert (tarn.open("first")[...] == noise(400, 4096)).all()
        tarn.remove("first")
        changed = np.arange(400) % 10 != 1
        tarn.open("a")[changed] = noise(400, 4096)[changed]
        """
    )
    old.tarn("backup", tmp_path)
    assert "Kept 1 of 3" in old.tarn("backup", tmp_path, "--prune", 1)
    assert bytes_in(tmp_path) < 1.02 * first
    assert len(old.tarn("backup", tmp_path, "--list").splitlines()) == 2
    new = up(4)
    assert "no backup 1" in new.tarn("restore", tmp_path, "--backup", 1, code=1)
    new.tarn("restore", tmp_path)
    new.python(CHECK_NOISE)


def test_tags_come_back_frozen_and_share_their_blocks(up: Up, tmp_path: Path) -> None:
    old, new = up(3), up(4)
    old.python(MAKE_NOISE + "; tarn.open('a')[5, 5] = noise(400, 4096)[5, 5]")
    old.tarn("backup", tmp_path / "b")
    alone = bytes_in(tmp_path / "b")
    old.tarn("tag", "a", "v1")
    old.tarn("cp", "a", "copy")
    old.python("tarn.open('a').append(noise(1, 4096))")
    old.tarn("backup", tmp_path / "b")
    new.tarn("restore", tmp_path / "b")
    new.tarn("backup", tmp_path / "again")
    assert max(bytes_in(tmp_path / "b"), bytes_in(tmp_path / "again")) < 1.02 * alone
    assert new.tarn("ls") == old.tarn("ls")
    new.tarn("restore", tmp_path / "b", "a@v1", "--as", "thawed")
    new.python("tarn.open('a')[...] = tarn.open('thawed')[0] = 0")
    new.tarn("rm", "--now", "copy")
    for command in ("down", "up"):
        new.tarn(command, "--dir", new.folder)
    new.python(
        """
        with pytest.raises(tarn.Error, match="is a tag"):
            tarn.open("a@v1")[0, 0] = 1
        assert (tarn.open("a@v1")[...] == noise(400, 4096)).all()
        """
    )


def test_a_running_cluster_loses_nothing_and_regains_no_share(up: Up, tmp_path: Path) -> None:
    lab = up(3)
    for user in ("ann", "bob"):
        lab.add_user(user)
    lab.python("for n in 'ab': tarn.create('job/' + n, (2**18,))[...] = 1", "ann")
    lab.tarn("share", "job/a", "bob")
    lab.tarn("backup", tmp_path)
    for command in ("backup", "restore"):
        assert "only the operator" in lab.tarn(command, tmp_path, user="ann", code=1)
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.rglob("*"))
    assert "job/b" in lab.tarn("backup", tmp_path, "--list", "--backup", 1)

    lab.python("tarn.remove('job/a'); tarn.open('job/b')[...] = 2", "ann")
    assert "has none" in lab.tarn("restore", tmp_path, code=1)
    assert '"job/b" exists' in lab.tarn("restore", tmp_path, "job/", code=1)
    assert 'no "job"' in lab.tarn("restore", tmp_path, "job", code=1)
    lab.tarn("user", "quota", "ann", "5M")
    assert "quota" in lab.tarn("restore", tmp_path, "job/", "--as", "old/", code=1)
    lab.tarn("restore", tmp_path, "job/a")
    lab.python("assert [tarn.open(n).mean() for n in tarn.names()] == [1, 2]", "ann")
    assert "job/a" not in lab.tarn("ls", user="bob")

    lab.tarn("rm", "job/a", "job/b")
    lab.tarn("restore", tmp_path)
    assert "job/a" in lab.tarn("ls", user="ann") and "job/a" not in lab.tarn("ls", user="bob")
    assert "neither empty" in lab.tarn("backup", tmp_path / "data", code=1)


def test_damage_is_named_and_never_restored(up: Up, tmp_path: Path) -> None:
    old, new = up(3), up(3)
    old.python(MAKE_NOISE)
    old.tarn("backup", tmp_path)
    *indices, pack = files_in(tmp_path / "data/000001/0")
    manifests = [tmp_path / "manifests/000001", tmp_path / "data/000001/manifest"]
    nothing = new.tarn("ls")
    for twins in (manifests, sorted(indices), [pack]):
        whole = twins[0].read_bytes()
        for contents in (whole[:-1], whole[:-9] + bytes([whole[-9] ^ 1]) + whole[-8:]):
            for path in twins:
                path.write_bytes(contents)
            assert str(twins[0]) in old.tarn("backup", tmp_path, "--verify", code=1)
            assert str(twins[0]) in new.tarn("restore", tmp_path, code=1)
            assert new.tarn("ls") == nothing
        for path in twins:
            path.write_bytes(whole)
    pack.unlink()
    assert "Nothing was deleted" in old.tarn("backup", tmp_path, "--prune", 1, code=1)
    old.tarn("backup", tmp_path)
    assert "1 is damaged.\nBackup 2 is whole" in old.tarn("backup", tmp_path, "--verify", code=1)
    new.tarn("restore", tmp_path)
    new.python(CHECK_NOISE)


def test_interrupted_commands_harm_nothing(up: Up, tmp_path: Path) -> None:
    """A node that is paused holds each command up for seconds."""
    old, new = up(3), up(4)
    old.python(MAKE_NOISE)
    old.tarn("backup", tmp_path)
    first = bytes_in(tmp_path)
    old.python("tarn.open('a')[...] = ~noise(400, 4096)")
    old.signal(2, signal.SIGSTOP)
    backup = old.start(TARN, "backup", tmp_path)
    await_that(lambda: list(tmp_path.glob("data/000002/[0-9]/*")), backup)
    backup.kill()
    outcome(backup, -signal.SIGKILL)
    old.signal(2, signal.SIGCONT)
    assert "Kept 1 of 1" in old.tarn("backup", tmp_path, "--prune", 1)
    assert bytes_in(tmp_path) <= first

    new.signal(3, signal.SIGSTOP)
    restore = new.start(TARN, "restore", tmp_path)
    blobs = new.folder / "node-1/store/blobs.data"
    await_that(lambda: blobs.stat().st_size > 2**20, restore)
    restore.kill()
    outcome(restore, -signal.SIGKILL)
    new.tarn("restore", tmp_path)
    new.python(CHECK_NOISE + "; tarn.open('a')[...] = 7")
    new.signal(3, signal.SIGCONT)
    new.tarn("backup", tmp_path, "--verify")
    new.python("assert (tarn.open('a')[...] == 7).all()")


@pytest.mark.parametrize("when", ["before", "before, by another name", "after"])
def test_no_step_is_saved_twice_in_undeleted_arrays(up: Up, tmp_path: Path, when: str) -> None:
    def bank(cluster: Cluster, role: str, code: int = 0) -> str:
        return outcome(cluster.start(BUILD / "bin/backup-bank", role), code)

    def undelete(cluster: Cluster) -> None:
        for name in ("checking", "savings", "counts"):
            cluster.tarn("rm", name)
            if "another name" in when:
                cluster.tarn("undelete", name, "--as", "moved")
                cluster.python(f"tarn.rename('moved', '{name}')")
            else:
                cluster.tarn("undelete", name)

    def check_refused(cluster: Cluster) -> None:
        assert "another array is now" in bank(cluster, "resume", -signal.SIGABRT)
        cluster.python("assert tarn.open('counts')[0] == 10")

    old, new = up(3), up(4)
    bank(old, "create")
    bank(old, "resume")
    if when != "after":
        undelete(old)
        check_refused(old)
    old.tarn("backup", tmp_path)
    new.tarn("restore", tmp_path)
    if when == "after":
        undelete(new)
    check_refused(new)
