"""An operation looks a name up once, and nothing that can fail follows its commit."""

import sys
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run

PLACES = np.random.default_rng(1).random(9000)  # Too large to be kept in the array.


def forecast(number: int) -> xr.DataArray:
    return xr.DataArray(np.full(3, number), [("time", np.arange(3) + number)], attrs={"n": number})


def daily() -> tarn.Array:
    model = new_name()
    tarn.save(xr.DataArray(np.zeros((1, 9000)), [("time", [0]), ("x", PLACES)]), model)
    return tarn.create(new_name(), (1, 9000), like=tarn.open(model), growing=True)


def append_elsewhere(name: str, day: int) -> None:
    code = f"tarn.open({name!r}).append(numpy.full((1, 9000), {day}), coords=dict(time=[{day}]))"
    run(sys.executable, "-c", "import numpy, tarn\n" + code)


def after_each_open(monkeypatch: pytest.MonkeyPatch, meddle: Callable[[], object]) -> None:
    plain = tarn.open

    def opening(name: str) -> tarn.Array:
        array = plain(name)
        meddle()
        return array

    for module in ("tarn._datasets", "tarn._xarray"):
        monkeypatch.setattr(f"{module}.open", opening)


@pytest.mark.parametrize("opener", [tarn.open_dataarray, lambda name: tarn.open_dataset(name).v])
def test_an_array_that_is_replaced_opens_as_one(
    monkeypatch: pytest.MonkeyPatch, opener: Callable[[str], Any]
) -> None:
    name, spares = new_name(), [new_name() for _ in range(4)]
    for number, one in enumerate([name, *spares]):
        tarn.save(forecast(number), one)

    def replace() -> None:
        tarn.rename(name, new_name())
        tarn.rename(spares.pop(), name)

    after_each_open(monkeypatch, replace)
    opened = opener(name)
    assert len(spares) < 4
    assert int(opened[0]) == int(opened.time[0]) == opened.attrs["n"]


def test_an_array_that_grows_opens_at_one_length(monkeypatch: pytest.MonkeyPatch) -> None:
    name, days = daily().name, iter(range(1, 9))
    after_each_open(monkeypatch, lambda: append_elsewhere(name, next(days)))
    opened = tarn.open_dataarray(name)
    assert next(days) > 1
    assert list(opened[:, 0].values) == list(opened.time.values) == [0]


def test_a_handle_outlives_its_coordinates_but_cannot_append() -> None:
    old = daily()
    for day in (1, 2):
        append_elsewhere(old.name, day)
        if day == 1:
            old = tarn.open(old.name)  # These coordinates are its alone.
    assert list(old.coords["time"]) == [0, 1]
    mean = tarn.create(new_name(), 9000, dims=["x"], like=old)
    assert (tarn.open(mean.name).coords["x"] == PLACES).all()
    with pytest.raises(tarn.Conflict):
        old.append(np.ones((1, 9000)), coords={"time": [3]})


def test_an_append_keeps_attributes_that_were_set_since_the_open() -> None:
    array = daily()
    run(TARN, "set", array.name, "comment=checked")
    assert array.append(np.ones((1, 9000)), coords={"time": [1]}).attrs["comment"] == "checked"


def test_a_handle_appends_to_its_array_under_a_new_name_until_that_grows() -> None:
    array, name = daily(), new_name()
    tarn.rename(array.name, name)
    array = array.append(np.ones((1, 9000)), coords={"time": [1]})
    append_elsewhere(name, 2)
    with pytest.raises(tarn.Conflict):
        array.append(np.ones((1, 9000)), coords={"time": [3]})
    assert list(tarn.open(name).coords["time"]) == list(tarn.open(name)[:, 0]) == [0, 1, 2]


def test_a_dataset_is_saved_whole_or_not_at_all(monkeypatch: pytest.MonkeyPatch) -> None:
    folder, plain = new_name(), tarn._native.Unpublished.add

    def saving(*arguments: Any) -> Any:
        made = plain(*arguments)
        tarn.create(f"{folder}/b", 1)
        return made

    monkeypatch.setattr(tarn._native.Unpublished, "add", saving)
    with pytest.raises(tarn.Error, match="exists"):
        tarn.save(xr.Dataset({"a": forecast(1), "b": forecast(1)}), folder)
    assert tarn.names(folder) == [f"{folder}/b"]


def test_what_cannot_be_opened_is_not_saved(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail(*arguments: object, **options: object) -> None:
        raise ValueError("it can't be decoded")

    name = new_name()
    monkeypatch.setattr(xr, "decode_cf", fail)
    with pytest.raises(ValueError, match="can't be decoded"):
        tarn.save(xr.DataArray([1], [("time", [0])]), name)
    assert tarn.names(name) == []
