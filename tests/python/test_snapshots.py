"""One result comes from one state of the arrays, while another thread writes them."""

import itertools
import pickle
import threading
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name


@pytest.fixture
def changing() -> Iterator[xr.DataArray]:
    """At each instant, all its elements are equal."""
    array = tarn.create(new_name(), (6, 5), dims=("time", "x"))
    done = threading.Event()

    def write() -> None:
        for value in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            array[...] = value

    writer = threading.Thread(target=write)
    writer.start()
    yield tarn.open_dataarray(array.name)
    done.set()
    writer.join()


def test_variables_and_computed_coordinates(changing: xr.DataArray) -> None:
    data = xr.Dataset(
        {"least": changing.min("time"), "first": changing[0], "last": changing[-1]},
        {"most": changing.max("time"), "row": changing[2]},
    )
    for _ in range(5):
        saved = tarn.save(data, new_name()), tarn.save(data["least"], new_name()).to_dataset()
        for result in data, *saved:
            assert len({float(one[0]) for one in tarn.load(result).variables.values()}) == 1


def test_xarrays_own_ways_into_python(changing: xr.DataArray, tmp_path: Path) -> None:
    data = xr.Dataset({f"v{k}": changing[k] + 0 for k in range(6)}, {"most": changing.max("time")})
    for k in range(2):
        paths = [str(tmp_path / f"{k}{end}") for end in ("a.nc", "b.nc", "c.nc", "d.nc", ".zarr")]
        data.to_netcdf(paths[0])
        data["v0"].to_netcdf(paths[1])
        xr.save_mfdataset([data[["v0", "v1"]], data[["v2"]]], paths[2:4])
        data.to_zarr(paths[4])
        results = {
            "to_netcdf": xr.load_dataset(paths[0]),
            "a DataArray's": xr.load_dataset(paths[1]),
            "save_mfdataset": xr.merge(map(xr.load_dataset, paths[2:4]), compat="override"),
            "to_zarr": xr.load_dataset(paths[4], engine="zarr"),
            "as_numpy": data.as_numpy(),
            "to_dict": xr.Dataset.from_dict(data.to_dict()),
            "to_dataframe": data.to_dataframe().to_xarray().drop_vars("x"),
        }
        for how, result in results.items():
            assert len(np.unique(list(result.variables.values()))) == 1, how
    assert isinstance(data["v0"].data, tarn.LazyArray)


def test_wrapped_functions_still_pickle(changing: xr.DataArray, tmp_path: Path) -> None:
    for function in xr.save_mfdataset, xr.Dataset.to_netcdf:
        assert pickle.loads(pickle.dumps(function)) is function
    changing.to_dataset().to_zarr(tmp_path / "one.zarr")
    assert len(np.unique(xr.load_dataset(tmp_path / "one.zarr", engine="zarr").v)) == 1
