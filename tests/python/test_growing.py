"""Appending to arrays."""

from pathlib import Path

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run


def test_appended_values_follow_the_old_ones() -> None:
    values = np.random.default_rng(1).normal(size=(7, 40, 50)).astype("f4")
    first = tarn.create(new_name(), (0, 40, 50), "f4", growing=True)
    array = first.append(values[:1]).append(values[1:1]).append(values[1:])
    assert array.shape == values.shape
    np.testing.assert_array_equal(tarn.open(array.name)[...], values)


def test_what_does_not_fit_is_refused_and_changes_nothing() -> None:
    array = tarn.create(new_name(), (2, 40, 50), "i2", growing=True)
    with pytest.raises(ValueError, match="shape"):
        array.append(np.zeros((40, 50), "i2"))
    with pytest.raises(ValueError, match="would change"):
        array.append(np.full((1, 40, 50), 0.5))
    with pytest.raises(tarn.Error, match="no coordinate"):
        array.append(np.zeros((1, 40, 50), "i2"), coords={"time": [1]})
    assert array[...].shape == tarn.open(array.name).shape == (2, 40, 50)
    with pytest.raises(tarn.Error, match="not made to grow"):
        tarn.create(new_name(), (3, 40), block=(2, 40)).append(np.zeros((1, 40)))


def test_a_handle_adds_to_no_other_array_of_its_name() -> None:
    array = tarn.create(new_name(), (0, 2), "f4", growing=True)
    tarn.rename(array.name, new_name())
    tarn.create(array.name, (0, 2), "i4", growing=True)
    with pytest.raises(tarn.Conflict, match="replaced"):
        array.append(np.ones((1, 2)))
    assert tarn.open(array.name).shape == (0, 2)


def test_nothing_stale_is_kept_or_copied(tmp_path: Path) -> None:
    time = ("time", [0], {"units": "days since 2000-01-01", "actual_range": [0, 0]})
    places = np.random.default_rng(1).random(9000)  # Too large to be kept in the array.
    day = xr.DataArray(np.ones((1, 9000)), [time, ("x", places)], attrs={"actual_range": [1, 1]})
    day.rename("v").to_netcdf(tmp_path / "a.nc")
    name = new_name()
    run(TARN, "import", "--append", tmp_path / "a.nc", "--var", "v", "--as", name)
    before = tarn.open(name)
    after = before.append(np.full((1, 9000), 5), coords={"time": [1]})
    assert "actual_range" in before.attrs
    assert "actual_range" not in {**after.attrs, **tarn.open_dataarray(name).time.attrs}
    assert list(before.coords["time"]) == [0]
    assert list(tarn.create(new_name(), 9000, dims=["x"], like=before).coords["x"]) == list(places)
    assert list(tarn.create(new_name(), 9000, dims=["x"], like=after).coords["x"]) == list(places)
