"""Of several `tarn init`s at once for one folder, one succeeds, and its keys match."""

import subprocess
import time

from _shared_cluster import free_ports
from rig import SCRATCH, TARN, run, undecided, verdict


def try_once(name: str, count: int) -> tuple[int, str]:
    """How many of the commands succeeded, and what a node says of the operator's key if it refuses that."""
    folder = SCRATCH / name
    words = [
        TARN,
        "init",
        "--dir",
        folder,
        "--threads",
        1,
        "--memory",
        "64M",
        "--nodes-per-host",
        3,
        "--port",
        free_ports(3),
        "127.0.0.1",
    ]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    codes = [
        one.wait()
        for one in [subprocess.Popen(list(map(str, words)), **quiet) for _ in range(count)]
    ]
    node = subprocess.Popen(
        [
            TARN,
            "node",
            "--cluster",
            folder / "cluster.toml",
            "--id",
            "0",
            "--dir",
            SCRATCH / f"{name}-node",
        ],
        **quiet,
    )
    try:
        for _ in range(20):
            time.sleep(0.1)
            said = run(TARN, "status", "--cluster", folder / "cluster.toml")
            line = next(
                (one for one in said.stdout.splitlines() if one.startswith("0 ")), said.stderr
            )
            if "Connection refused" not in line:
                break
    finally:
        node.kill()
        node.wait()
    return codes.count(0), line if "key" in line else ""


if try_once("control", 1) != (1, ""):
    undecided("one `tarn init` alone doesn't work")
both, end = 0, time.time() + 60
for number in range(150):
    succeeded, refusal = try_once(f"try-{number}", 3)
    both += succeeded > 1
    if refusal:
        verdict(False, f"in try {number + 1}, {succeeded} of 3 exited 0, and then: {refusal}")
    if time.time() > end:
        break
verdict(both == 0, f"more than one succeeded in {both} of {number + 1} tries")
