"""Programs that run without TARN_CLUSTER, and so on a cluster of their own in ./tarn-data."""

import atexit
import os
import signal
import subprocess
import time
from pathlib import Path

from rig import SCRATCH, program, run, undecided

os.environ.pop("TARN_CLUSTER", None)

COUNTER = r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) try {
  const std::string mode = words[1];
  if (tarn::list("a").empty()) tarn::create<double>("a", tarn::Domain{600, 600});
  const auto a = tarn::open<double, 2>("a");
  if (mode == "add") tarn::forall(a.domain(), [=](Index y, Index x) { a(y, x) += 1; });
  if (mode == "put") a(1, 1) += 1;
  std::printf("%g\n", +a(1, 1));
  std::fflush(stdout);
  if (mode == "stay") std::getchar();
} catch (const tarn::Error& error) {
  std::printf("error: %s\n", error.what());
  return 1;
}
"""


def counter() -> Path:
    """A program that prints a saved count. With `add` or `put` it first adds 1, in a loop or not. With `stay` it waits."""
    return program(COUNTER)


def folder(name: str) -> Path:
    (SCRATCH / name).mkdir()
    return SCRATCH / name


def says(where: Path, *words: object, **options: object) -> str:
    done = run(*words, cwd=where, **options)
    return (
        done.stdout.strip() or f"error: exit code {done.returncode}: {done.stderr.strip()[-200:]}"
    )


def stay(where: Path, exe: Path) -> subprocess.Popen[str]:
    """Starts a program that keeps the cluster in use, as an idle Python prompt does."""
    child = subprocess.Popen(
        [exe, "stay"], cwd=where, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    atexit.register(child.kill)
    child.stdout.readline()
    return child


def nodes() -> list[int]:
    """The node processes of this case, whatever has become of their folders."""
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):  # A glob fails on a process that ends.
        try:
            words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
        except OSError:
            continue
        if words[0].endswith("/tarn-node") and any(
            word.startswith(f"{SCRATCH}/") for word in words
        ):
            found.append(int(pid))
    return found


def until_stopped() -> None:
    deadline = time.time() + 40
    while nodes():
        if time.time() > deadline:
            undecided("the unused cluster did not stop")
        time.sleep(0.1)


@atexit.register
def _stop() -> None:
    for pid in nodes():
        try:
            os.kill(pid, signal.SIGKILL)
        except OSError:
            pass
