"""Several results as one, and appends by `tarn.save`."""

import subprocess
import sys
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name


def test_a_named_step_saves_all_once() -> None:
    folder = new_name()
    tarn.save(xr.DataArray([1.0, 2]), f"{folder}/total")

    def night() -> None:
        total = tarn.save(tarn.open_dataarray(f"{folder}/total") + 1, f"{folder}/total", mode="w")
        tarn.save(total.chunk() * 2, f"{folder}/double", mode="w")
        assert tarn.names(folder) == [f"{folder}/total"] and tarn.open(f"{folder}/total")[0] == 1

    assert [tarn.step(night, name=folder) for _ in range(2)] == [True, False]
    assert [tarn.open(name)[0] for name in tarn.names(folder)] == [4, 2]


def test_a_step_that_fails_saves_nothing_and_may_run_again() -> None:
    folder = new_name()

    def failing() -> None:
        tarn.save(xr.DataArray([1.0]), f"{folder}/a")
        raise KeyError

    def hiding_a_failure() -> None:
        tarn.save(xr.DataArray([1.0]), f"{folder}/a")
        with pytest.raises(tarn.Error):
            tarn.save(xr.Dataset({"b": ("x", [1.0]), "c": ("x", [np.nan])}).chunk(), ".hidden")

    with pytest.raises(KeyError):
        tarn.step(failing, name=folder)
    with pytest.raises(tarn.Error, match="one of its saves failed"):
        tarn.step(hiding_a_failure, name=folder)
    assert not tarn.names(folder)
    assert tarn.step(lambda: tarn.save(xr.DataArray([1.0]), f"{folder}/a"), name=folder)


def test_of_two_rivals_the_first_to_save_wins() -> None:
    import contextvars

    name = new_name()

    def slower() -> None:
        tarn.save(xr.DataArray([1.0]), name, mode="w")
        contextvars.Context().run(tarn.step, lambda: tarn.save(xr.DataArray([2.0]), name), name)

    assert not tarn.step(slower, name=name) and tarn.open(name)[0] == 2


def test_a_write_to_any_array_that_a_step_replaces_is_kept() -> None:
    names = [tarn.create(new_name(), 1).name for _ in range(2)]

    def both() -> None:
        for name in names:
            tarn.save(tarn.open_dataarray(name) + 1, name, mode="w")
        subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({names[0]!r})[0] = 7"])

    with pytest.raises(tarn.Conflict):
        tarn.step(both)
    assert [tarn.open(name)[0] for name in names] == [7, 0]


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
@pytest.mark.parametrize("chunks", [None, 1])
def test_appends(calendar: str, chunks: Any) -> None:
    axis = "time", [0, 24, 30, 31], {"units": "hours since 2000-01-01", "calendar": calendar}
    numbers = xr.Dataset({"v": (("time", "x"), np.arange(8.0).reshape(4, 2))}, {"time": axis})
    whole, name = xr.decode_cf(numbers).v.assign_coords(x=[5, 6]), new_name()
    whole.time.encoding.clear()
    given = whole.chunk(chunks) if chunks else whole
    for part in given[:2], given[2:3], given[3:]:
        saved = tarn.save(part, name, "a", append_dim="time")
    assert saved.equals(whole) and tarn.open_dataarray(name).equals(whole)
    with pytest.raises(tarn.Error, match="out of order"):
        tarn.save(given[3:], name, append_dim="time")
    with pytest.raises(ValueError, match="first"):
        tarn.save(given, new_name(), append_dim="x")


def test_an_append_of_chunks_need_not_fit_in_python(monkeypatch: pytest.MonkeyPatch) -> None:
    values = np.random.default_rng(0).integers(1000, size=(70, 200, 300), dtype="i2")
    whole = xr.DataArray(values, {"time": range(70), "x": range(300)}, ("time", "y", "x"))
    later = tarn.save(whole, new_name())[3:].chunk({"time": 20}).astype(float).T
    tarn.save(whole[:3], name := new_name(), append_dim="time")
    with monkeypatch.context() as patch:
        patch.setattr("tarn._native.available_memory", lambda: 1 << 20)
        with pytest.raises(ValueError, match="would change these values"):
            tarn.save(later.where(later.time < 69), name, append_dim="time")
        with pytest.raises(ValueError, match="'x'"):
            tarn.save(later[::-1], name, append_dim="time")
        saved = tarn.save(later, name, append_dim="time")
    assert saved.dtype == "i2" and saved.equals(whole)
