"""Repeats graphs, imports and exports until SIGTERM. Each must give the bits that it gave at first.

Its arguments are the command `tarn`, and a folder that the nodes may write.
It prints an empty line after each, and for each error when the call began and ended, and its text.
"""

import itertools
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import dask
import numpy as np
import tarn
import xarray as xr

T = TypeVar("T")
VALUES = np.random.default_rng(0).integers(1000, size=(96, 32, 200)).astype(float)
dask.config.set({"tarn.may-differ": ["disturb"]})  # It keeps state on purpose.


def insist(call: Callable[[], T]) -> T:
    while True:
        began = time.monotonic_ns()
        random.seed(1)
        try:
            return call()
        except tarn.Error as error:
            is_unknown = int(isinstance(error, tarn.OutcomeUnknown))
            print(began, time.monotonic_ns(), is_unknown, *str(error).split(), flush=True)
            time.sleep(0.1)


def stored() -> xr.DataArray:
    return tarn.open_dataarray("graphs/input", chunks={"time": 12})


def wayward() -> xr.DataArray:
    """Its functions draw random numbers and keep state, before and after a shuffle."""
    seen: list[float] = []

    def disturb(block: Any) -> Any:
        seen.append(random.random())
        return block + np.random.rand() + np.random.default_rng().random(block.shape) + sum(seen)

    early = (maps := stored()).data.map_blocks(disturb, meta=VALUES[:0])
    series = (early - early.mean(0)).rechunk((-1, 4, -1)).cumsum(0)
    return maps.copy(data=series.map_blocks(disturb, meta=VALUES[:0]))


def saved(make: Callable[[], xr.DataArray]) -> Any:
    """A try that failed has saved nothing, and one of unknown outcome all or nothing."""
    absent: list[str] = []

    def save() -> str:
        absent.append(name := f"graphs/{time.monotonic_ns()}")
        try:
            tarn.save(make(), name)
        except tarn.OutcomeUnknown as unknown:
            call = unknown.id
            if not insist(lambda: tarn.settle(call)):
                raise
        return absent.pop()

    name = insist(save)
    assert not set(absent) & set(insist(lambda: tarn.names("graphs/")))
    values = insist(lambda: tarn.open(name)[...])
    insist(lambda: tarn.remove(name))
    return values


def anomalies() -> xr.DataArray:
    doubled = 2 * stored()
    return (doubled - doubled.max("time")).chunk({"time": -1, "y": 4}).T


def on_nodes(*words: object) -> None:
    command = [sys.argv[1], *map(str, words), "--on", "nodes"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode in (0, 1), done
    if "may still" in done.stderr:
        raise tarn.OutcomeUnknown(done.stderr, "")
    if done.returncode:
        raise tarn.Error(done.stderr)


def imported(files: list[Path]) -> Any:
    absent: list[str] = []

    def load() -> str:
        absent.append(name := f"imports/{time.monotonic_ns()}")
        try:
            on_nodes("import", *files, "--var", "v", "--as", name)
        except tarn.OutcomeUnknown:
            absent.pop()
            raise
        return absent.pop()

    last = insist(load)
    values = insist(lambda: tarn.open(last)[...])
    for name in insist(lambda: tarn.names("imports/")):
        assert name not in absent and np.array_equal(insist(lambda: tarn.open(name)[...]), values)
        insist(lambda: tarn.remove(name))
    return values


def exported(store: Path) -> Any:
    insist(lambda: on_nodes("export", "graphs/input", store, "--chunks", "time=4"))
    values = xr.load_dataset(store, engine="zarr").input.values
    shutil.rmtree(store)
    return values


def main() -> None:
    stops: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: stops.append(number))
    tarn.save(xr.DataArray(VALUES, dims=("time", "y", "x")), "graphs/input")
    files = [Path(sys.argv[2], f"{k}.nc") for k in range(12)]
    for file, days in zip(files, np.split(np.arange(len(VALUES)), len(files))):
        times = "time", days, {"units": "days since 2000-01-01"}
        xr.DataArray(VALUES[days], {"time": times}, ("time", "y", "x"), "v").to_netcdf(file)
    jobs: list[Callable[[], Any]] = [
        lambda: saved(anomalies),
        lambda: saved(wayward),
        lambda: insist(lambda: wayward().std("time").values),
        lambda: imported(files),
        lambda: exported(Path(sys.argv[2], "out.zarr")),
    ]
    calm = [job() for job in jobs]
    assert np.array_equal(calm[0], 2 * (VALUES - VALUES.max(0)).T)
    assert np.array_equal(calm[-1], VALUES) and np.array_equal(calm[-2], VALUES)
    for job, expected in itertools.cycle(zip(jobs, calm)):
        assert job().tobytes() == expected.tobytes()
        print(flush=True)
        if stops:
            return


if __name__ == "__main__":
    main()
