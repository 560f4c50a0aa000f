"""Drawn files of netCDF4, h5py and Zarr. Each import gives what was written, or names what is in doubt."""

import random
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest
import zarr
from conftest import TARN, new_name
from samples import through

CHUNK = 2


@dataclass
class Drawn:
    """Values from 0 to 99, in chunks of which only some are written."""

    draws: random.Random
    path: str
    values: Any
    written: list[tuple[slice, ...]]

    @staticmethod
    def of(seed: int) -> "Drawn":
        draws = random.Random(seed)
        shape = [draws.randint(2, 5) for _ in range(draws.randint(1, 3))]
        kind = draws.choice("i1 u1 i2 u2 i4 u4 i8 f4 f8".split())
        chunks = [
            tuple(slice(k * CHUNK, min(k * CHUNK + CHUNK, n)) for k, n in zip(position, shape))
            for position in np.ndindex(*[-(-n // CHUNK) for n in shape])
        ]
        share = draws.choice([0.5, 0.8, 1])
        return Drawn(
            draws,
            draws.choice(["v", "g/v", "g/h/v"]),
            np.random.default_rng(seed).integers(0, 100, shape).astype(kind),
            [chunk for chunk in chunks if draws.random() < share],
        )

    def write(self, variable: Any) -> Any:
        """Gives what the variable then holds."""
        held = np.full(self.values.shape, np.nan)
        for chunk in self.written:
            variable[chunk] = held[chunk] = self.values[chunk]
        return held


def with_netcdf4(file: Path, drawn: Drawn) -> Any:
    draws, shape = drawn.draws, drawn.values.shape
    with netCDF4.Dataset(file, "w") as root:
        if draws.random() < 0.5:
            root.set_fill_off()
        names = "zyx"[-len(shape) :]
        for name, length in zip(names, shape):
            root.createDimension(name, draws.choice([length, None]))
            root.createVariable(name, "f8", name)[:] = range(length)
        variable = root.createVariable(
            drawn.path,
            drawn.values.dtype,
            tuple(names),
            chunksizes=[CHUNK] * len(shape),
            zlib=draws.random() < 0.5,
            fill_value=draws.choice([None, None, 111]),
        )
        held = drawn.write(variable)
        # A byte has no default that stands for a masked cell.
        if drawn.written and (drawn.values.itemsize > 1 or "_FillValue" in variable.ncattrs()):
            cell = tuple(part.start for part in draws.choice(drawn.written))
            variable[cell], held[cell] = np.ma.masked, np.nan
    return held


def with_h5py(file: Path, drawn: Drawn) -> Any:
    draws, values = drawn.draws, drawn.values
    with h5py.File(file, "w", libver=draws.choice(["earliest", "v110"])) as root:
        dataset = root.create_dataset(
            drawn.path,
            values.shape,
            values.dtype.newbyteorder(draws.choice("<>")),
            chunks=(CHUNK,) * values.ndim,
            compression=draws.choice([None, "gzip"]),
            fillvalue=draws.choice([None, 0, 111]),
        )
        return drawn.write(dataset)


def with_a_virtual_dataset(file: Path, drawn: Drawn) -> Any:
    held = with_h5py(file.with_name("source"), drawn)
    layout = h5py.VirtualLayout((2, *held.shape), drawn.values.dtype)
    layout[1] = h5py.VirtualSource("source", drawn.path, held.shape)
    with h5py.File(file, "w", libver="v110") as root:
        root.create_virtual_dataset(drawn.path, layout)
    return np.stack([held * np.nan, held])


def with_zarr(file: Path, drawn: Drawn) -> Any:
    draws, values = drawn.draws, drawn.values
    array = zarr.open_group(file).create(
        drawn.path,
        shape=values.shape,
        dtype=values.dtype,
        chunks=CHUNK,
        order=draws.choice("CF"),
        fill_value=draws.choice([None, 111]),
    )
    if draws.random() < 0.5:
        array.attrs["_ARRAY_DIMENSIONS"] = list("zyx"[-values.ndim :])
    return drawn.write(array)


@pytest.mark.parametrize("seed", range(100))
def test_an_import_gives_what_was_written(tmp_path: Path, seed: int) -> None:
    drawn, file = Drawn.of(seed), tmp_path / "in"
    writers = with_netcdf4, with_netcdf4, with_h5py, with_a_virtual_dataset, with_zarr
    held = writers[seed % len(writers)](file, drawn)
    command = [str(TARN), "import", str(file), "--var", drawn.path, "--as", new_name()]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        assert np.isnan(held).any() and "--fill missing" in done.stderr
    result, _ = through(file, variable=drawn.path, options="--fill missing" * done.returncode)
    np.testing.assert_array_equal(result.v, held)
