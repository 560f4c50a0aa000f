"""Runs the same xarray code on Tarn and on Dask with flox, in turn, each in a fresh process."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import psutil
import tarn
import xarray as xr

GRID = (360, 720)
TARN = Path("build/bin/tarn")
SAMPLE = {"lat": [0, 77, 359], "lon": [3, 400, 719]}
# "saved" stores the climatology and the anomalies. "reduced" gives a map of their spread.
TASKS = ("saved", "reduced")
# "Dask-sel" subtracts a selection of the climatology, which Dask does sooner than groupby's minus.
SYSTEMS = ("Dask", "Dask-sel", "Tarn")


def make_input(path: Path, gib: float, chunk: int) -> None:
    """Daily temperatures in float32, with seasons, noise and some missing cells."""
    import dask.array

    days = round(gib * 2**30 / (4 * GRID[0] * GRID[1]))
    dates = pd.date_range("1990-01-01", periods=days)
    coords = {"time": dates, "lat": np.linspace(-89.75, 89.75, 360), "lon": np.arange(720) / 2}
    noise = dask.array.random.normal(size=(days, *GRID), chunks=(chunk, *GRID))
    a = xr.DataArray(noise, coords, list(coords))
    season = np.cos(a.time.dt.dayofyear / 58.1).chunk(chunk) * a.lat / 5
    a = (a + season + 300 - abs(a.lat) / 2).where((a.lat < 60) | (a.lon > 50))
    a.astype("f4").to_dataset(name="tas").to_zarr(path, consolidated=False)


def measure(system: str, task: str, folder: Path, threads: int) -> None:
    """Prints the seconds, once some of the answers have been checked in float64."""
    import dask
    import flox  # noqa: F401  # xarray would do without it.

    def open_zarr(name: str) -> Any:
        return xr.open_zarr(folder / name, consolidated=False).tas

    def save(data: Any, name: str) -> Any:
        if system == "Tarn":
            return tarn.save(data, name)
        data = data.drop_vars("month") if name == "anomalies" else data
        data.to_dataset(name="tas").to_zarr(folder / name, mode="w", consolidated=False)
        return open_zarr(name)

    dask.config.set(num_workers=threads)
    start = time.perf_counter()
    tas = tarn.open_dataarray("tas") if system == "Tarn" else open_zarr("input.zarr")
    normal = save(tas.groupby("time.month").mean(), "normal")
    if system != "Tarn":
        normal = normal.load()  # It is quicker so.
    if system == "Dask-sel":
        daily = normal.chunk().sel(month=tas.time.dt.month).chunk(time=tas.chunks[0])
        anomalies = tas - daily
    else:
        anomalies = tas.groupby("time.month") - normal
    if task == "saved":
        result = save(anomalies.astype("f4"), "anomalies")
    else:
        result = anomalies.std("time").as_numpy()
    seconds = time.perf_counter() - start

    model = np.load(folder / "sample.npy")
    np.testing.assert_allclose(
        result.isel(SAMPLE).values,
        model if task == "saved" else model.std(axis=0),
        rtol=1e-7 if system == "Tarn" else 1e-3,
        atol=1e-12 if system == "Tarn" else 1e-3,  # Dask works in float32.
    )
    print(seconds)


def resident(processes: list[psutil.Process]) -> int:
    total = 0
    for process in processes:
        try:
            total += sum(one.memory_info().rss for one in [process, *process.children(True)])
        except psutil.NoSuchProcess:  # A worker has just ended.
            pass
    return total


def timed(command: list[str], nodes: list[psutil.Process]) -> tuple[float, float, float]:
    """The seconds, and the peak GiB of the program and of any node with its workers."""
    with psutil.Popen(command, stdout=subprocess.PIPE) as program:
        peaks = np.zeros(2)
        while program.poll() is None:
            now = resident([program]), max((resident([node]) for node in nodes), default=0)
            peaks = np.maximum(peaks, np.array(now) / 2**30)
            time.sleep(0.1)
        return float(program.stdout.read()), peaks[0], peaks[1]


def compare(options: argparse.Namespace, folder: Path) -> None:
    make_input(folder / "input.zarr", options.gib, options.chunk)
    sample = xr.open_zarr(folder / "input.zarr", consolidated=False).tas.isel(SAMPLE).load()
    by_month = sample.astype("f8").groupby("time.month")
    np.save(folder / "sample.npy", (by_month - by_month.mean()).values)
    subprocess.run(
        [TARN, "import", folder / "input.zarr", "--var", "tas", "--as", "tas"], check=True
    )
    os.sync()
    nodes = [psutil.Process(int(file.read_text())) for file in folder.glob("cluster/node-*.pid")]
    runs: dict[tuple[str, str], list[tuple[float, float, float]]] = {}
    for _ in range(options.rounds):
        for task in options.tasks:
            for system in options.systems:
                command = [sys.executable, __file__, system, task, str(folder), str(options.cores)]
                figures = timed(command, nodes if system == "Tarn" else [])
                runs.setdefault((task, system), []).append(figures)
                print(f"{task} on {system}: {figures[0]:.2f} s", file=sys.stderr)
                for name in ("normal", "anomalies"):
                    tarn.remove(name)
                    subprocess.run(["rm", "-rf", folder / name], check=True)
                os.sync()  # What Dask left unwritten would slow the next run.
    print(f"{options.gib} GiB, {options.cores} cores, {options.nodes} nodes of {options.memory}")
    print("task     system    seconds (range)      peak GiB: program, any node")
    for (task, system), found in runs.items():
        seconds, program, node = np.transpose(found)
        times = f"{np.median(seconds):.2f} ({min(seconds):.2f}-{max(seconds):.2f})"
        print(f"{task:8} {system:9} {times:20} {max(program):.2f}, {max(node):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gib", type=float, default=8)
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--memory", default="1GiB", help="each node's cap")
    parser.add_argument("--chunk", type=int, default=16, help="days in each of Dask's chunks")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--tasks", nargs="+", choices=TASKS, default=TASKS)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    with tempfile.TemporaryDirectory(prefix="xarray-bench.", dir="build") as folder:
        cluster = Path(folder, "cluster")
        threads = max(options.cores // options.nodes, 1)
        sizes = f"--nodes {options.nodes} --threads {threads} --memory {options.memory}".split()
        os.environ["TARN_CLUSTER"] = str(cluster / "cluster.toml")
        try:
            subprocess.run([TARN, "up", "--dir", cluster, *sizes], check=True, stdout=sys.stderr)
            compare(options, Path(folder))
        finally:
            subprocess.run([TARN, "down", "--dir", cluster], stdout=sys.stderr)


if __name__ == "__main__":
    if sys.argv[1:2] in ([system] for system in SYSTEMS):
        measure(sys.argv[1], sys.argv[2], Path(sys.argv[3]), int(sys.argv[4]))
    else:
        main()
