"""What the cases share: a scratch folder, local clusters, programs and a verdict.

A case is run by `./run`, which puts this folder on its path. It exits 0 if the product is right, 1 if it shows the
bug, and 2 if it could not tell. Its last line says what it saw.
"""

import atexit
import contextlib
import glob
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path
from typing import Any, Iterable, NoReturn

BIN = Path(sys.argv[1]).resolve()
TARN, HERE = BIN / "tarn", Path(sys.argv[0]).resolve().parent
SCRATCH = Path(tempfile.mkdtemp(prefix="case-"))
SCRATCH.chmod(0o755)
atexit.register(shutil.rmtree, SCRATCH, ignore_errors=True)
os.chdir(SCRATCH)


def _end(code: int, line: str) -> NoReturn:
    print(" ".join(line.split()), flush=True)
    sys.exit(code)


def verdict(right: bool, saw: str) -> NoReturn:
    _end(0 if right else 1, f"{'right' if right else 'BUG'}: {saw}")


def undecided(why: str) -> NoReturn:
    _end(2, f"UNDECIDED: {why}")


def _crashed(*error: Any) -> None:
    traceback.print_exception(*error)
    undecided(f"the case itself failed: {error[1]!r}")


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: undecided("stopped at the time limit"))


def run(
    *words: object, env: dict[str, str] | None = None, limit: float = 120, **more: Any
) -> subprocess.CompletedProcess[str]:
    """Runs a command. One that outlasts its limit is killed, and has the code 124."""
    command = [str(word) for word in words]
    try:
        return subprocess.run(
            command,
            env=os.environ | (env or {}),
            text=True,
            errors="replace",
            capture_output=True,
            timeout=limit,
            **more,
        )
    except subprocess.TimeoutExpired as late:
        return subprocess.CompletedProcess(
            command, 124, (late.stdout or b"").decode(errors="replace"), f"no end in {limit} s"
        )


def must(*words: object, **options: Any) -> str:
    """Runs a step of the set-up, and gives its output."""
    done = run(*words, **options)
    if done.returncode:
        undecided(
            f"{Path(done.args[0]).name} {' '.join(done.args[1:2])} exited {done.returncode}: {(done.stdout + done.stderr)[-300:]}"
        )
    return done.stdout


def program(source: str, *flags: object, name: str = "program") -> Path:
    """Compiles C++ text."""
    (SCRATCH / f"{name}.cpp").write_text(source)
    must(TARN, "c++", f"{name}.cpp", "-o", name, *flags, limit=600)
    return SCRATCH / name


def children(pid: int) -> list[int]:
    found: list[int] = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        try:
            found += map(int, Path(path).read_text().split())
        except OSError:
            pass
    return found


def signal_each(pids: Iterable[int], number: int) -> None:
    """Any of them may have ended by itself."""
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Cluster:
    """Nodes of the case's own, each a process, on loopback."""

    def __init__(self, nodes: int = 3, *flags: object) -> None:
        self.dir = Path(tempfile.mkdtemp(dir=SCRATCH)) / "cluster"
        self.env = {
            "TARN_CLUSTER": str(self.dir / "cluster.toml"),
            "PYTHONPATH": f"{BIN}/../lib/python:{BIN}/../python",
        }
        atexit.register(self.down)
        self.up("--nodes", nodes, *(flags or ("--threads", 1, "--memory", "256M")))

    def up(self, *flags: object) -> None:
        must(TARN, "up", "--dir", self.dir, *flags)

    def down(self) -> None:
        for file in self.dir.glob("node-*.pid"):
            try:
                pid = int(file.read_text())  # On a full disk it may be empty.
                if str(self.dir) in Path(f"/proc/{pid}/cmdline").read_text():
                    os.kill(pid, signal.SIGCONT)
            except (OSError, ValueError):
                pass
        run(TARN, "down", "--dir", self.dir)

    def pid(self, node: int) -> int:
        return int((self.dir / f"node-{node}.pid").read_text())

    def signal(self, node: int, number: int) -> None:
        os.kill(self.pid(node), number)

    def workers(self) -> list[int]:
        nodes = [int(file.read_text()) for file in self.dir.glob("node-*.pid")]
        return [worker for node in nodes for worker in children(node)]

    def run(
        self, *words: object, env: dict[str, str] | None = None, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        return run(*words, env=self.env | (env or {}), **options)

    def tarn(self, *words: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return self.run(TARN, *words, **options)

    def python(self, source: str, **options: Any) -> subprocess.CompletedProcess[str]:
        return self.run("/usr/bin/python3", "-c", source, **options)

    def start(self, *words: object, env: dict[str, str] | None = None) -> subprocess.Popen[str]:
        pipe = subprocess.PIPE
        child = subprocess.Popen(
            [str(w) for w in words],
            env=os.environ | self.env | (env or {}),
            text=True,
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
        )
        atexit.register(child.kill)
        return child
