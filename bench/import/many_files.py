"""Times `tarn import` of compressed NetCDF files, in turn with --on here and --on nodes."""

import argparse
import contextlib
import functools
import os
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np


def tarn(*words: object) -> str:
    return subprocess.check_output(["build/bin/tarn", *map(str, words)], text=True)


def make_file(folder: Path, shape: list[int], number: int) -> Path:
    with netCDF4.Dataset(path := folder / f"{number:05}.nc", "w") as file:
        for name, length in zip(axes := ("time", "lat", "lon"), shape):
            file.createDimension(name, length)
            file.createVariable(name, "f8", name)[:] = np.arange(length)
        file["time"][:] += number * shape[0]
        file["time"].units = "days since 2000-01-01"
        values = (np.random.default_rng(number).normal(280, 2, shape) * 256).round() / 256
        file.createVariable("tas", "f4", axes, zlib=True, complevel=1)[:] = values
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1000)
    parser.add_argument("--shape", type=int, nargs=3, default=[2, 180, 360], help="of each file")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        (files := Path(name, "files")).mkdir()
        with ProcessPoolExecutor() as pool:
            make = functools.partial(make_file, files, options.shape)
            paths = list(pool.map(make, range(options.files)))
        stack.callback(tarn, "down", "--dir", cluster := Path(name, "cluster"))
        tarn("up", "--dir", cluster, "--nodes", options.nodes)
        os.environ["TARN_CLUSTER"] = str(cluster / "cluster.toml")
        summaries = set()
        for site in ["here", "nodes"] * options.repeats:
            began = time.monotonic()
            tarn("import", *paths, "--var", "tas", "--as", "tas", "--on", site)
            print(f"{site}: {time.monotonic() - began:.2f} s", flush=True)
            summaries.add(tarn("stats", "tas", "--json"))
            tarn("rm", "--now", "tas")
        assert len(summaries) == 1, summaries


if __name__ == "__main__":
    main()
