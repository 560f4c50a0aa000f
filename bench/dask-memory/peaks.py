"""Gives the most memory that a node takes with its worker and interpreters, for three jobs.

The values compress well, to spare the disk. It fails if an answer is wrong, or a node passes --memory.
"""

import argparse
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask.array
import numpy as np
import psutil
import tarn
import xarray as xr

GRID = 360, 720
SAMPLE = {"lat": slice(77, 79), "lon": slice(400, 403)}


def running_peak(series: Any) -> Any:
    return np.maximum.accumulate(series, -1) - series


def in_series(values: xr.DataArray) -> xr.DataArray:
    """Chunks of about 32 MiB. The values are computed first, so that they must be shuffled."""
    rows = max((32 << 20) // (4 * values.sizes["time"] * GRID[1]), 1)
    return (values + 1).chunk({"time": -1, "lat": rows})


JOBS: dict[str, Callable[[xr.DataArray], xr.DataArray]] = {
    "anomalies": lambda a: a - a.mean("time"),
    "transpose": lambda a: in_series(a).transpose("lat", "lon", "time"),
    "function": lambda a: xr.apply_ufunc(
        running_peak,
        in_series(a),
        input_core_dims=[["time"]],
        output_core_dims=[["time"]],
        dask="parallelized",
    ),
}


def make_input(days: int) -> None:
    day = dask.array.arange(days, chunks=32, dtype="f4")[:, None, None] // 30 % 12
    values = day + np.add.outer(np.arange(GRID[0]), np.arange(GRID[1]) // 90).astype("f4")
    with dask.config.set(scheduler=tarn.scheduler):
        tarn.save(xr.DataArray(values, dims=("time", "lat", "lon")), "input")


def run_job(name: str) -> None:
    stored = tarn.open_dataarray("input", chunks={})
    result = tarn.save(JOBS[name](stored), name)
    xr.testing.assert_allclose(
        tarn.load(result[SAMPLE]), JOBS[name](stored[SAMPLE].compute()), 0, 0.1
    )
    tarn.remove(name)


def mebibytes_of(process: psutil.Process) -> int:
    """A page that several processes share is divided among them."""
    with contextlib.suppress(OSError):
        facts = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
        return sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): *(\d+)", facts))) >> 10
    return 0


def peak_during(command: list[str], nodes: list[psutil.Process]) -> list[int]:
    """Of each process of the node that took most."""
    peak: list[int] = []
    with subprocess.Popen(command) as program:
        while program.poll() is None:
            for node in nodes:
                peak = max(peak, list(map(mebibytes_of, [node, *node.children(True)])), key=sum)
            time.sleep(0.05)
    if program.returncode != 0:
        sys.exit(1)
    return peak


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="*", default=list(JOBS), help=", ".join(JOBS))
    parser.add_argument("--memory", type=int, default=512, help="MiB for each of three nodes")
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--times", type=float, default=4, help="the array's size over all memory")
    parser.add_argument("--here", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.here == "input":
        return make_input(int(options.times * 3 * options.memory * 2**18 / np.prod(GRID)))
    if options.here:
        return run_job(options.here)
    is_within = True
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        stack.callback(lambda: subprocess.check_output(["build/bin/tarn", "down", "--dir", folder]))
        settings = "--nodes=3", f"--threads={options.threads}", f"--memory={options.memory}M"
        subprocess.check_output(["build/bin/tarn", "up", "--dir", folder, *settings])
        os.environ["TARN_CLUSTER"] = f"{folder}/cluster.toml"
        nodes = [psutil.Process(int(one.read_text())) for one in Path(folder).glob("node-*.pid")]
        for name in "input", *options.jobs:
            began = time.monotonic()
            peak = peak_during([sys.executable, *sys.argv, "--here", name], nodes)
            seconds = time.monotonic() - began
            print(f"{name}: {seconds:.1f} s, {sum(peak)} MiB, by process {peak}", flush=True)
            is_within &= sum(peak) <= options.memory
    sys.exit(not is_within)


if __name__ == "__main__":
    main()
