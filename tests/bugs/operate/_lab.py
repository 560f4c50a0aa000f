"""A shared cluster, as docs/operate/machines.md sets one up, and its users."""

import atexit
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

from rig import BIN, HERE, SCRATCH, TARN, must, run, undecided

PYTHON = "/usr/bin/python3"


def until(condition: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


def is_root() -> bool:
    return os.getuid() == 0 and Path("/proc/self/uid_map").read_text().split()[2] != "1"


def isolate(flag: str) -> None:
    """Starts the case again from its top, in a namespace of its own."""
    if os.environ.get("CASE_IS_ISOLATED"):
        return
    flags = f"-{flag}" if is_root() else f"-r{flag}"
    must("unshare", flags, "true")
    SCRATCH.rmdir()
    os.chdir(HERE)
    os.execvpe(
        "unshare",
        ["unshare", flags, PYTHON, Path(sys.argv[0]).name, str(BIN)],
        os.environ | {"CASE_IS_ISOLATED": "1"},
    )


def small_disk(options: str) -> Path:
    """A tmpfs that only this case sees. Call it first."""
    isolate("m")
    disk = SCRATCH / "disk"
    disk.mkdir()
    must("mount", "-t", "tmpfs", "-o", options, "tmpfs", disk)
    atexit.register(run, "umount", "-l", disk)
    return disk


def free_port(hosts: list[str]) -> int:
    while True:
        port = random.randrange(10000, 30000)
        try:
            for host in hosts:
                with socket.socket() as probe:
                    probe.bind((host, port))
            return port
        except OSError:
            pass


def said(done: subprocess.CompletedProcess[str], most: int = 200) -> str:
    lines = (done.stdout + done.stderr).strip().splitlines()
    return lines[-1][:most] if lines else f"exit {done.returncode}"


class User:
    """Somebody with a key."""

    def __init__(self, folder: Path) -> None:
        self.env = {
            "TARN_CLUSTER": str(folder / "cluster.toml"),
            "PYTHONPATH": f"{BIN}/../lib/python:{BIN}/../python",
        }

    def run(self, *words: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return run(*words, env=self.env, **options)

    def must(self, *words: object, **options: Any) -> str:
        return must(*words, env=self.env, **options)

    def tarn(self, *words: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return self.run(TARN, *words, **options)

    def python(self, source: str, **options: Any) -> subprocess.CompletedProcess[str]:
        return self.run(PYTHON, "-c", source, **options)

    def start(self, *words: object) -> subprocess.Popen[str]:
        pipe = subprocess.PIPE
        child = subprocess.Popen(
            [str(w) for w in words],
            env=os.environ | self.env,
            text=True,
            stdin=pipe,
            stdout=pipe,
            stderr=subprocess.STDOUT,
        )
        atexit.register(child.kill)
        return child


class Lab(User):
    """Nodes started by `tarn node`, each on a loopback address of its own, and the operator's key.

    As under the systemd unit, the nodes don't run as root. `before` goes in front of each node's command.
    Each has a session, and so a share of the cores, of its own. Its workers would otherwise give way to every other test.
    """

    def __init__(
        self,
        count: int = 3,
        *flags: object,
        racks: bool = False,
        data: Path | None = None,
        before: tuple[object, ...] = (),
        threads: int = 1,
    ) -> None:
        self.dir = Path(tempfile.mkdtemp(dir=SCRATCH))
        self.setup, self.data = self.dir / "setup", data or self.dir / "data"
        self.net = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        self.port = free_port([self.host(node) for node in range(count + 2)])
        self.flags, self.before = flags, before
        self.account = random.randrange(200000, 900000) if is_root() else None
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        super().__init__(self.setup)
        hosts = [self.host(node) + (f"@rack{node}" if racks else "") for node in range(count)]
        must(
            TARN,
            "init",
            "--dir",
            self.setup,
            "--port",
            self.port,
            "--threads",
            threads,
            "--memory",
            "256M",
            *hosts,
        )
        self.data.mkdir(exist_ok=True)
        if self.account:
            for path in (self.dir, self.data, self.setup, self.setup / "node.key"):
                os.chown(path, self.account, self.account)
        atexit.register(self.stop_all)
        for node in range(count):
            self.start_node(node)
        if not until(self.serves, 40):
            undecided(f"the cluster did not start: {self.last_words(0)}")

    def host(self, node: int) -> str:
        return f"{self.net}.{node + 1}"

    def start_node(self, node: int, *more: object) -> None:
        flags = [str(flag).replace("HOST", self.host(node)) for flag in (*self.flags, *more)]
        words = [
            *self.before,
            TARN,
            "node",
            "--cluster",
            self.setup / "cluster.toml",
            "--id",
            node,
            "--dir",
            self.data / f"node-{node}",
            *flags,
        ]
        who = (
            {"user": self.account, "group": self.account, "extra_groups": []}
            if self.account
            else {}
        )
        with open(self.dir / f"node-{node}.log", "a") as log:
            self.nodes[node] = subprocess.Popen(
                [str(w) for w in words],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                **who,
            )

    def stop_node(self, node: int) -> None:
        self.nodes[node].kill()
        self.nodes[node].wait()

    def stop_all(self) -> None:
        for node in self.nodes:
            self.stop_node(node)
        run("chmod", "-R", "u+rwx", self.data)

    def ended(self) -> list[int]:
        return [node for node, process in self.nodes.items() if process.poll() is not None]

    def last_words(self, node: int) -> str:
        return "".join(
            (self.dir / f"node-{node}.log").read_text(errors="replace").splitlines()[-1:]
        )

    def status(self) -> dict[str, Any]:
        done = self.tarn("status", "--json")
        return json.loads(done.stdout) if done.returncode == 0 else {}

    def serves(self) -> bool:
        status = self.status()
        return bool(status.get("serving")) and all(
            node["state"] == "up" for node in status["nodes"]
        )

    def user(self, name: str) -> User:
        self.must(TARN, "user", "key", name, "--to", self.dir / f"for-{name}")
        return User(self.dir / f"for-{name}")
