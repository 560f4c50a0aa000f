"""Runs each job twice in a new program, on Tarn and on Dask, and compares the answers.

Both get one thread for each core. A time runs from opening the data until the result is in Python,
or is saved if it is large. Dask's workers are running, with their imports done. Tarn's first time
includes starting its workers and their Python. Tarn saves three synced copies, and Dask one that it
doesn't sync. At --scale 1 each data set has 1 GB.
"""

import argparse
import contextlib
import logging
import os
import pickle
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import warnings
from pathlib import Path
from typing import Any

import distributed
import numpy as np
import tarn
import xarray as xr
from lab_jobs import JOBS, Job, invented

IMPORTS = "import dask.array, flox.xarray, numba, scipy.interpolate, xarray, zarr"
CORES = len(os.sched_getaffinity(0))


def on_tarn(job: Job, folder: Path) -> Any:
    result = job.function(tarn.open_dataset(f"{job.data}/", chunks={})).drop_attrs()
    return tarn.save(result, "result") if job.saved else result.compute()


def on_dask(job: Job, folder: Path) -> Any:
    result = job.function(xr.open_zarr(folder / "data/input.zarr")).drop_encoding()
    if not job.saved:
        return result.compute()
    even = {dim: max(sizes) for dim, sizes in result.chunksizes.items()}
    even["time"] = max(even["time"], 100 if job.data == "daily" else 1)
    result.chunk(even).rename("result").to_zarr(folder / "data/result.zarr")
    return xr.open_zarr(folder / "data/result.zarr").result


def measure(system: str, job: Job, folder: Path) -> None:
    exec(IMPORTS)
    is_dask, seconds = system == "dask", []
    with distributed.Client(os.environ["SCHEDULER"]) if is_dask else contextlib.nullcontext():
        for _ in range(2):
            began = time.perf_counter()
            result = (on_dask if is_dask else on_tarn)(job, folder)
            seconds.append(time.perf_counter() - began)
            if job.saved:
                result = result.isel(time=slice(None, None, 31)).compute()
                shutil.rmtree(folder / "data/result.zarr") if is_dask else tarn.remove(
                    "result", now=True
                )
    peak = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    (folder / "data/said").write_bytes(pickle.dumps((seconds, peak, result)))


def agree(job: Job, ours: Any, theirs: Any) -> bool:
    if isinstance(theirs, xr.Dataset):
        return all(agree(job, ours[key], theirs[key]) for key in theirs)
    is_close = np.isclose(ours.transpose(*theirs.dims), theirs, 0, job.atol, True)
    return bool(1 - is_close.mean() <= job.odd)


def compare(name: str, folder: Path) -> Any:
    """Gives Tarn's speed over Dask's, the first time and the second."""
    runs = []
    for system in "tarn", "dask":
        subprocess.run([sys.executable, __file__, name, "--here", system, folder], check=True)
        runs.append(pickle.loads((folder / "data/said").read_bytes()))
    (ours, peak, answer), (theirs, _, expected) = runs
    print(f"{name:20}", *(f"{one:5.2f}" for one in ours + theirs), peak, flush=True)
    assert agree(JOBS[name], answer, expected)
    return np.divide(theirs, ours)


def command(*words: object) -> None:
    subprocess.check_output(["build/bin/tarn", *map(str, words)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="*", default=list(JOBS), help=", ".join(JOBS))
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--here", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    os.environ["PYTHONWARNINGS"] = "ignore"
    if options.here:
        return measure(options.here[0], JOBS[options.jobs[0]], Path(options.here[1]))
    speeds = []
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        stack.callback(command, "down", "--dir", cluster := Path(name, "cluster"))
        threads = max(CORES // 4, 1)
        command(
            "up", "--dir", cluster, "--nodes=4", f"--threads={threads}", f"--memory={2 * threads}G"
        )
        os.environ["TARN_CLUSTER"] = str(cluster / "cluster.toml")
        settings = dict(
            threads_per_worker=1,
            memory_limit="2.5GiB",
            dashboard_address=None,
            silence_logs=logging.ERROR,
        )
        client = stack.enter_context(
            distributed.Client(n_workers=CORES, host="127.0.0.1", **settings)
        )
        client.run(exec, IMPORTS)
        os.environ["SCHEDULER"] = client.scheduler.address
        print("Seconds on Tarn twice, and on Dask twice, and MiB in Tarn's program")
        for data in dict.fromkeys(JOBS[job].data for job in options.jobs):
            invented(data, options.scale).to_zarr(store := Path(name, "data/input.zarr"), mode="w")
            command("import", store, "--as", f"{data}/")
            speeds += [compare(job, Path(name)) for job in options.jobs if JOBS[job].data == data]
            command("rm", "--now", *tarn.names(f"{data}/"))
    for label, column in zip(("fresh", "running"), np.transpose(speeds)):
        mean = statistics.geometric_mean(column)
        print(f"{label}: {mean:.2f} times Dask's speed, and {min(column):.2f} at worst")


if __name__ == "__main__":
    main()
