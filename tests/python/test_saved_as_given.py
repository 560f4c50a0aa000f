"""A save or an append keeps every variable and every value, or refuses."""

from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name

LEVELS = xr.Dataset(
    {"ta": (("time", "lev"), [[250.0], [251]]), "ps": ("time", [1000.0, 900]), "p0": 7.0},
    {"time": [0, 1], "lev": ("lev", [0.5], {"formula_terms": "sigma: lev ps: ps p0: p0"})},
)


def day(time: int, value: Any, **attributes: str) -> xr.DataArray:
    return xr.DataArray([value], {"time": [time]}, attrs=attributes)


def test_a_formulas_term_can_be_replaced_by_itself() -> None:
    tarn.save(LEVELS, folder := new_name())
    tarn.save(tarn.open_dataarray(f"{folder}/ps") * 100, f"{folder}/ps", mode="w")
    assert tarn.open_dataset(folder).equals(LEVELS.assign(ps=LEVELS.ps * 100))


def test_a_replacement_keeps_the_variables_among_its_labels() -> None:
    tarn.save(LEVELS, folder := new_name(), append_dim="time")
    assert tarn.names(folder) == [name := f"{folder}/ta"]
    for unfit in LEVELS.ta[:1], LEVELS.ta[::-1]:
        with pytest.raises(ValueError, match="'ps', which does not fit"):
            tarn.save(unfit, name, mode="w")
    tarn.save(tarn.open_dataarray(name) - 1, name, mode="w")
    assert tarn.open_dataset(folder).equals(LEVELS.assign(ta=LEVELS.ta - 1))


@pytest.mark.parametrize("chunks", [False, True])
@pytest.mark.parametrize("first, fit, unfit", [(np.float32(1), 0.5, 0.1), (True, 0, 5)])
def test_an_append_changes_no_value(chunks: bool, first: Any, fit: Any, unfit: Any) -> None:
    tarn.save(day(0, first), name := new_name(), append_dim="time")
    good, bad = (day(1, one).chunk() if chunks else day(1, one) for one in (fit, unfit))
    with pytest.raises(ValueError, match="these values"):
        tarn.save(bad, name, append_dim="time")
    assert tarn.save(good, name, append_dim="time").values.tolist() == [first, fit]


def test_an_append_drops_an_attribute_that_is_no_longer_true() -> None:
    tarn.save(day(0, 1.0, source="model", title="t"), name := new_name(), append_dim="time")
    with pytest.warns(UserWarning, match="source"):
        longer = tarn.save(day(1, 1.0, source="radar"), name, append_dim="time")
    assert longer.attrs == {"title": "t"}


def test_a_task_stores_no_infinity_for_a_large_number() -> None:
    large = tarn.save(day(0, 2.7e43), new_name()).chunk()
    with pytest.raises(ValueError, match="too large"):
        tarn.save(large.copy(data=large.data.map_blocks(np.abs, dtype="f4")), new_name())


def test_a_fine_time_that_is_written_later_is_not_rounded() -> None:
    array = tarn.create(new_name(), 1, dims="x", attrs={"units": "seconds"})
    opened = tarn.open_dataarray(array.name, decode_timedelta=True)
    array[0] = 4e-7
    with pytest.raises(tarn.Error):
        opened.values


@pytest.mark.parametrize("unit", ["s", "us", "ns"])
def test_dates_keep_their_resolution(unit: str) -> None:
    plain = xr.DataArray([1.0, 2], {"time": np.array(["2020-01-01", "2020-01-02"], f"M8[{unit}]")})
    saved = tarn.save(plain, new_name())
    assert saved.time.dtype == plain.time.dtype and saved.time.identical(plain.time)
    assert float(saved.integrate("time")) == float(plain.integrate("time"))


def test_chunked_dates_go_to_files(tmp_path: Any) -> None:
    dates = xr.DataArray(np.array(["2020-01-01", "2020-01-03"], "M8[ns]"), dims="x")
    opened = tarn.save(dates, new_name()).chunk(1).to_dataset(name="v")
    opened.to_netcdf(tmp_path / "a.nc")
    opened.to_zarr(str(tmp_path / "a.zarr"))
    assert xr.load_dataset(tmp_path / "a.nc").v.equals(dates)
    assert xr.load_dataset(tmp_path / "a.zarr", engine="zarr").v.equals(dates)
