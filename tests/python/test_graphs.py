"""Dask's graphs on the cluster."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask.array
import numpy as np
import pandas as pd
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run

SERIES: Any = dict(input_core_dims=[["time"]], dask="parallelized", output_dtypes=[float])


@pytest.fixture(scope="module")
def plain() -> xr.DataArray:
    axes = dict(time=pd.date_range("2000", periods=400), lat=np.arange(12.0), lon=np.arange(64.0))
    values = np.random.default_rng(0).normal(280, 3, (400, 12, 64))
    return xr.DataArray(np.where(values > 285, np.nan, values), axes, name="v")


@pytest.fixture(scope="module")
def stored(plain: xr.DataArray) -> xr.DataArray:
    return tarn.save(plain, new_name())


def whole(a: xr.DataArray) -> xr.DataArray:
    return a.chunk({"time": -1, "lat": 4}) if a.chunks else a


IDIOMS: dict[str, Callable[[Any], Any]] = {
    "selection": lambda a: a[37:251, 3, ::5],
    "own function": lambda a: xr.apply_ufunc(lambda s: np.sort(s)[..., 1], whole(a), **SERIES),
    "map_blocks": lambda a: a.map_blocks(lambda block: block - block.mean("lon"), template=a),
    "trend": lambda a: a[:, :2].drop_vars("time").polyfit("time", 1).polyfit_coefficients,
    "interp": lambda a: a.interp(lat=[1.5, 7.25], lon=[2.5, 3.5]),
    "ffill": lambda a: a.ffill("time", limit=2),
    "std": lambda a: a.std("time"),
    "rolling": lambda a: a.rolling(time=5, min_periods=1).mean(),
    "anomalies": lambda a: a.groupby("time.month") - a.groupby("time.month").mean(),
    "computed, then rechunked": lambda a: whole(a * 2).transpose("lon", "lat", "time"),
    "mask": lambda a: a > 280,
}


@pytest.mark.parametrize("idiom", IDIOMS)
def test_an_idiom_gives_numpys_answer(idiom: str, plain: Any, stored: Any) -> None:
    wanted, result = IDIOMS[idiom](plain), IDIOMS[idiom](stored.chunk({"time": 70}))
    assert isinstance(result.data, dask.array.Array)
    for got in result.compute(), tarn.save(result, new_name()).compute():
        assert type(got.data) is np.ndarray and got.dtype == wanted.dtype
        np.testing.assert_allclose(got.transpose(*wanted.dims), wanted, 1e-7, 1e-9)


def test_only_graphs_that_read_the_cluster_run_there(stored: Any, plain: Any) -> None:
    def where(array: Any, **options: Any) -> set[int]:
        pids = array.data.map_blocks(lambda _: np.full((1, 1, 1), os.getpid()), dtype=int)
        return set(pids.compute(**options).ravel())

    assert os.getpid() not in where(stored.chunk({"time": 70}))
    assert where(plain.chunk({"time": 70})) == {os.getpid()}
    assert os.getpid() not in where(plain.chunk({"time": 70}), scheduler=tarn.scheduler)
    assert where(stored.chunk({"time": 70}), scheduler="threads") == {os.getpid()}


def test_chunks_on_opening() -> None:
    name = tarn.create(new_name(), (1000, 180, 360), "f4", dims=("time", "lat", "lon")).name
    assert tarn.open_dataarray(name, chunks={}).data.chunksize == (125, 180, 360)
    assert tarn.open_dataset(name, chunks={"lat": 9}).v.data.chunksize == (1000, 9, 360)
    columns = tarn.open_dataarray(name, chunks={"time": -1, "lat": "auto"})
    assert columns.data.chunksize == (1000, 23, 360) and columns.max() == 0


def test_expressions_and_chunks_mix(stored: Any, plain: Any) -> None:
    before = run(TARN, "ls", ".pending/")
    result = (stored * 2).chunk({"time": 70})[100:200] - stored.mean("time")
    np.testing.assert_allclose(result, (plain * 2)[100:200] - plain.mean("time"))
    assert run(TARN, "ls", ".pending/") == before


def test_dates_and_large_integers() -> None:
    dates = xr.DataArray(np.array(["2000-01-01T06", "NaT", "1850-03-04"], "M8[ns]"), dims="x")
    opened = tarn.save(dates, new_name()).chunk(2)
    assert opened.equals(dates) and tarn.save(opened, new_name()).equals(dates)
    large = tarn.create(new_name(), 3, "i8")
    large[:] = [2**62 + 1, -(2**60) - 1, 0]
    saved = tarn.save(tarn.open_dataarray(large.name, chunks=2) + 2, name := new_name())
    assert list(tarn.open(name)[:]) == list(saved.chunk().values) == list(large[:] + 2)


@pytest.mark.parametrize("shape", [(3, 4, 2, 5, 6), (2, 3, 1, 4, 2, 3)])
def test_five_and_six_axes(shape: tuple[int, ...]) -> None:
    axes = {f"axis{k}": np.arange(extent) * 2 for k, extent in enumerate(shape)}
    plain = xr.DataArray(np.random.default_rng(1).random(shape), axes, name="v")
    chunks = {"axis0": 2, "axis1": 2, "axis4": 3}
    stored = tarn.save(plain, name := new_name())
    for copy in stored, stored.chunk(chunks), plain.chunk(chunks):
        xr.testing.assert_identical(tarn.save(copy, new_name()).compute(), plain)
    for opened in stored.chunk(chunks), xr.open_dataarray(name, engine="tarn"):
        xr.testing.assert_identical(opened[1:, [2, 0], 0].compute(), plain[1:, [2, 0], 0])
    np.testing.assert_allclose(stored.mean("axis0"), plain.mean("axis0"))


def test_a_replacing_save_may_read_the_old_array(plain: Any) -> None:
    old = tarn.save(xr.Dataset({"a": plain, "b": -plain}), folder := new_name()).chunk({"time": 99})
    new = tarn.save(old.rename(a="b", b="a"), folder, mode="w")
    assert new.a.equals(-plain) and new.b.equals(plain)


def test_files_and_other_targets_get_the_values(stored: Any, plain: Any, tmp_path: Path) -> None:
    result = (stored.chunk({"time": 100}) + 1).to_dataset().assign(mean=lambda all: all.v.mean())
    result.to_netcdf(tmp_path / "a.nc")
    result.to_zarr(tmp_path / "a.zarr")
    result.to_zarr(tmp_path / "later.zarr", compute=False).compute()
    for name in "a.nc", "a.zarr", "later.zarr":
        written = xr.load_dataset(tmp_path / name, engine="zarr" if "zarr" in name else None)
        assert written.v.equals(plain + 1) and np.isclose(written["mean"], plain.mean() + 1)
    dask.array.store(result.v.data, target := np.zeros(plain.shape))
    np.testing.assert_array_equal(target, plain + 1)


def test_a_task_raises_its_own_error_and_saves_nothing(stored: Any) -> None:
    def fail_late(block: Any, block_id: Any = None) -> Any:
        if block_id[0] == 3:
            raise KeyError("no such station")
        return block

    chunked = stored.chunk({"time": 70})
    with pytest.raises(KeyError, match="no such station") as raised:
        tarn.save(chunked.copy(data=chunked.data.map_blocks(fail_late, dtype=float)), "failed")
    assert 'raise KeyError("no such station")' in raised.value.__notes__[0]
    halved = chunked.data.map_blocks(lambda block: block.round() / 2, dtype=int)
    with pytest.raises(ValueError, match="declared as int64"):
        tarn.save(chunked.copy(data=halved), "failed")
    assert not tarn.names("failed")


def on_a_node(function: Callable[[], Any]) -> Any:
    return dask.delayed(function)().compute(scheduler=tarn.scheduler)


def test_a_crash_fails_only_its_computation() -> None:
    import ctypes

    with pytest.raises(RuntimeError, match="Segmentation fault"):
        on_a_node(lambda: ctypes.string_at(8))
    assert on_a_node(lambda: 7) == 7


def test_print_reaches_the_program(capfd: pytest.CaptureFixture[str]) -> None:
    on_a_node(lambda: print("from a node"))
    assert capfd.readouterr().out == "from a node\n"


def test_a_task_is_confined(cluster: Path, tmp_path: Path) -> None:
    import socket

    attempts: list[Callable[[], Any]] = [
        lambda: (tmp_path / "written").write_text(""),
        (cluster / "cluster.toml").read_text,
        lambda: socket.socket(),
        lambda: subprocess.run("true"),
        lambda: os.fork(),
    ]
    for attempt in attempts:
        with pytest.raises(PermissionError):
            on_a_node(attempt)


def test_a_task_may_not_use_a_handle(stored: Any) -> None:
    with pytest.raises(TypeError, match="can't use an array by itself"):
        on_a_node(lambda: stored.values)


def test_a_python_that_differs_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    from tarn._graphs.interpreter import packages as module

    packages = module.packages
    monkeypatch.setattr(module, "packages", lambda paths: packages(paths) | {"xclim-0.1"})
    with pytest.raises(ImportError, match=r"lacks \['xclim-0.1'\].*--allow-read"):
        on_a_node(lambda: 0)


def test_what_memory_cannot_hold_is_refused_at_once() -> None:
    vast = tarn.open_dataarray(tarn.create(new_name(), (1000, 1000, 1000), "f4").name)
    for values in vast, vast.chunk():
        with pytest.raises(MemoryError, match="tarn.save"):
            values.expand_dims(member=10**4).compute()
