"""`tarn.save(..., mode="w")` leaves the old arrays or the new ones, and never neither or some."""

import contextvars
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run
from tarn import _native


def test_an_array_is_corrected_under_its_own_name() -> None:
    places = np.random.default_rng(1).normal(size=9000)  # They need an array of their own.
    plain = xr.DataArray(np.arange(9000.0), {"x": places}, attrs={"units": "K"})
    old = tarn.save(plain, name := new_name(), mode="w")
    handle = tarn.open(name)
    with pytest.raises(tarn.Error, match='mode="w"'):
        tarn.save(old, name)
    new = tarn.save((old[::-1] - old.max()).assign_attrs(units="m"), name, mode="w")
    for found in new, tarn.open_dataarray(name):
        assert tarn.load(found).equals(plain[::-1] - 8999) and found.units == "m"
    with pytest.raises(tarn.Error, match="removed"):
        handle[0] = 1
    with pytest.raises(tarn.Error, match="removed"):
        tarn.save(old + 1, name, mode="w")
    assert tarn.open(name)[0] == 0


def test_a_save_that_fails_replaces_nothing() -> None:
    old = tarn.save(xr.Dataset({"a": ("x", [1.0, 2]), "b": ("x", [3, np.nan])}), name := new_name())
    with pytest.raises(tarn.Error):
        tarn.save((old + 1).astype(int), name, mode="w")
    with pytest.raises(ValueError, match="mode"):
        tarn.save(old + 1, name, mode="a")
    assert old.a.values.tolist() == tarn.open(f"{name}/a")[:].tolist() == [1, 2]


def test_a_dataset_replaces_only_its_own_variables() -> None:
    old = tarn.save(xr.Dataset({key: ("x", [ord(key)]) for key in "abc"}), name := new_name())
    tarn.save(xr.Dataset({"a": old.b, "b": old.a, "d": old.c}), name, mode="w")
    assert [chr(int(one[0])) for one in tarn.open_dataset(name).values()] == list("bacc")


def test_a_dataset_is_opened_all_old_or_all_new(monkeypatch: pytest.MonkeyPatch) -> None:
    plain = xr.Dataset({"a": ("x", [1]), "b": ("x", [1])})
    tarn.save(plain, name := new_name())
    saves, open_array = [plain + 1], tarn.open

    def open_and_replace(member: str) -> tarn.Array:
        array = open_array(member)
        if saves:
            tarn.save(saves.pop(), name, mode="w")
        return array

    monkeypatch.setattr("tarn._xarray.open", open_and_replace)
    assert tarn.load(tarn.open_dataset(name)).equals(plain + 1)


def test_the_name_is_never_free() -> None:
    def count(array: xr.DataArray) -> float:
        for _ in range(10):
            array = tarn.save(array + 1, name, mode="w")
        return float(array[0])

    with ThreadPoolExecutor() as pool:
        name = new_name()
        counting = pool.submit(count, tarn.save(xr.DataArray([0.0]), name))
        while not counting.done():
            assert tarn.names(name) == [name]
    assert counting.result() == 10


def test_an_append_during_the_save_is_kept(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    name, save = new_name(), _native.Unpublished.add
    xr.DataArray(np.ones((3, 2)), {"time": [0, 1, 2]}, ["time", "x"], "v").to_netcdf(
        tmp_path / "a.nc"
    )
    run(TARN, "import", "--append", tmp_path / "a.nc", "--var", "v", "--as", name)
    doubled = tarn.save(tarn.open_dataarray(name) * 2, name, mode="w")

    def save_and_append(*arguments: Any) -> Any:
        made = save(*arguments)
        tarn.open(name).append([[3, 3]], {"time": [3]}).append([[4, 4]], {"time": [4]})
        return made

    monkeypatch.setattr(_native.Unpublished, "add", save_and_append)
    with pytest.raises(tarn.Conflict):
        tarn.save(doubled * 2, name, mode="w")
    assert tarn.open(name)[:, 0].tolist() == [2, 2, 2, 3, 4]


def test_a_write_during_the_save_is_kept(monkeypatch: pytest.MonkeyPatch) -> None:
    old, save = tarn.save(xr.DataArray([1.0, 2]), name := new_name()), _native.Unpublished.add

    def swap() -> None:
        tarn.open(name)[:] = tarn.open(name)[::-1]

    def save_and_swap(*arguments: Any) -> Any:
        made = save(*arguments)
        contextvars.Context().run(swap)  # As another program, whose reads are not the save's.
        return made

    monkeypatch.setattr(_native.Unpublished, "add", save_and_swap)
    with pytest.raises(tarn.Conflict, match="written to it"):
        tarn.save(old * 2, name, mode="w")
    assert tarn.open(name)[:].tolist() == [2, 1]
    assert tarn.save(xr.DataArray([7]), name, mode="w") == 7  # It only assigns, so it comes second.


def test_a_dataset_does_not_pass_for_an_arrays_successor() -> None:
    tarn.save(xr.DataArray([1.0]), name := new_name())
    with pytest.raises(ValueError, match="give the prefix"):
        tarn.save(tarn.open_dataset(name) * 2, name, mode="w")
    tarn.save(tarn.open_dataset(name) * 2, name.removesuffix("v"), mode="w")
    assert tarn.names(name) == [name] and tarn.open(name)[0] == 2
