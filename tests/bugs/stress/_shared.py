"""A cluster that treats a program as `tarn node` does: it comes with a user's key, so its worker is killed at 256 MiB above --memory."""

import time
from pathlib import Path
from subprocess import Popen
from typing import NoReturn

from rig import SCRATCH, TARN, Cluster, children, must, program, undecided, verdict

PRELUDE = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
#include <thread>
using tarn::Domain, tarn::Index;
using Word = std::uint64_t;

inline Word scramble(Word k) {
  k = (k + 1) * 0x9e3779b97f4a7c15;
  return ((k ^ k >> 29) * 0xbf58476d1ce4e5b9) >> 16;
}

template <class T, int Rank>
auto fresh(const std::string& name, Domain<Rank> domain) {
  tarn::remove(name);
  return tarn::create<T>(name, domain);
}

bool is_right(bool control);

int main(int count, char**) try {
  std::puts(is_right(count > 1) ? "the right answer" : "a wrong answer");
} catch (const tarn::Error& error) {
  std::printf("%s\n", error.what());
}
"""


def must_fit(source: str, memory: str, threads: int = 2, limit: float = 70, **env: str) -> NoReturn:
    """The source defines is_right(). The control must give the right answer, and then the case must, with no worker killed."""
    job: Path = program(PRELUDE + source)
    cluster = Cluster(3, "--threads", threads, "--memory", memory)
    must(TARN, "user", "key", "ann", "--to", SCRATCH / "ann", env=cluster.env)
    env["TARN_CLUSTER"] = str(SCRATCH / "ann/cluster.toml")

    def outcome(*words: str) -> str:
        done = cluster.run(job, *words, env=env, limit=limit)
        return done.stdout.strip() or done.stderr[-200:]

    if (said := outcome("control")) != "the right answer":
        undecided(f"the control: {said}")
    said = outcome()
    kills = sum(
        log.read_text().count("was killed for using") for log in cluster.dir.glob("node-*/node.log")
    )
    if said.startswith("no end") and kills == 0:
        undecided(said)
    verdict(
        said == "the right answer" and kills == 0,
        f"{kills} workers were killed for their memory; {said}",
    )


def mebibytes(pid: int) -> float:
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024
    except (OSError, IndexError):
        return 0


def peak_while(cluster: Cluster, programs: list[Popen[str]]) -> float:
    nodes, peak = [cluster.pid(node) for node in range(3)], 0.0
    while any(child.poll() is None for child in programs):
        peak = max(peak, *(sum(map(mebibytes, [pid, *children(pid)])) for pid in nodes))
        time.sleep(0.01)
    if any(child.returncode for child in programs):
        undecided("".join(child.stderr.read() for child in programs))
    return peak
