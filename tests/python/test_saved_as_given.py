"""A save or an append keeps every variable and every value, or refuses."""

from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run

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


def test_a_formula_keeps_its_terms_but_no_copy_of_an_array(tmp_path: Any) -> None:
    tarn.save(LEVELS, folder := new_name())
    alone = tarn.open_dataset(f"{folder}/ta")
    assert "ps" not in alone and alone.lev.attrs == LEVELS.lev.attrs
    tarn.save(alone, folder, mode="w")
    assert tarn.open_dataset(folder).identical(LEVELS)
    run(TARN, "export", f"{folder}/", tmp_path / "a.nc")
    assert xr.load_dataset(tmp_path / "a.nc").lev.formula_terms == LEVELS.lev.formula_terms


def test_an_export_takes_the_array_for_an_imported_copy_of_a_term(tmp_path: Any) -> None:
    LEVELS.to_netcdf(tmp_path / "a.nc")
    run(TARN, "import", tmp_path / "a.nc", "--var", "ta", "--as", f"{(folder := new_name())}/ta")
    tarn.save(LEVELS.ps + 13, f"{folder}/ps")
    run(TARN, "export", f"{folder}/", tmp_path / "b.nc")
    assert xr.load_dataset(tmp_path / "b.nc").equals(LEVELS.assign(ps=LEVELS.ps + 13))


def test_a_replacement_keeps_coordinates_that_no_variable_uses() -> None:
    data = xr.Dataset({"v": ("x", [1.0, 2])}, {"depth": [5, 10, 20]})
    tarn.save(data, folder := new_name())
    tarn.save(tarn.open_dataarray(f"{folder}/v") + 1, f"{folder}/v", mode="w")
    assert tarn.open_dataset(folder).identical(data + 1)


@pytest.mark.parametrize("given", [[np.nan, 50], [np.nan, np.nan]])
def test_gaps_in_latitudes_do_not_hide_other_places(given: list[float]) -> None:
    def row(time: int, lat: list[float]) -> xr.DataArray:
        places = {"time": [time], "lat": ("x", lat, {"units": "degrees_north"})}
        return xr.DataArray([[1.0, 2]], places, ("time", "x"))

    tarn.save(row(0, [10, np.nan]), name := new_name(), append_dim="time")
    with pytest.raises(ValueError, match="'lat'"):
        tarn.save(row(1, given), name, append_dim="time")
    assert len(tarn.save(row(1, [10, np.nan]), name, append_dim="time")) == 2


@pytest.mark.parametrize(
    "issued", [["2026-01-01", "NaT", "2026-01-03"], ["NaT", "2026-01-02", "NaT"]]
)
def test_an_append_takes_missing_dates_and_flags(issued: list[str]) -> None:
    labels = {"issued": ("time", np.array(issued, "M8[ns]")), "good": ("time", [True, False, True])}
    days = xr.DataArray([1.0, 2, 3], {"time": [0, 1, 2], **labels}, "time")
    name = new_name()
    for k in range(3):
        saved = tarn.save(days[k : k + 1], name, append_dim="time")
    assert saved.equals(days) and saved.good.dtype == bool


def test_a_replacement_goes_on_growing() -> None:
    days = xr.DataArray(
        np.ones((6, 3)), {"time": xr.date_range("2026", periods=6, freq="6h")}, ("time", "x")
    )
    tarn.save(days[:2], name := new_name(), append_dim="time")
    tarn.step(lambda: tarn.save(days[::4], name, mode="w"))
    assert tarn.save(days[5:], name, append_dim="time").equals(days[[0, 4, 5]])
    tarn.save(xr.DataArray([1.0], dims="x"), name := new_name())
    tarn.save(xr.DataArray(np.ones(5000), dims="x"), name, mode="w")
    assert tarn.open(name).block[0] > 1


def test_a_duration_with_no_unit_takes_that_of_the_dates() -> None:
    dates = xr.DataArray(np.array(["2020-01-01", "2020-01-03"], "M8[ns]"), dims="x")
    saved = tarn.save(dates, new_name())
    for count in 5, 5000:
        later = np.asarray(saved.data + np.timedelta64(count))
        assert (later == dates.values + np.timedelta64(count)).all()


def test_a_view_of_dates_follows_its_parent_exactly() -> None:
    stored = xr.DataArray([45000, 45001, 45002], dims="x", attrs={"units": "days since 1900-01-01"})
    dates = tarn.save(stored, new_name())
    view = dates[1:]
    dates += np.timedelta64(1, "s")
    saved = tarn.save(view, name := new_name())
    assert (
        saved.values
        == xr.decode_cf(stored.to_dataset(name="v")).v.values[1:] + np.timedelta64(1, "s")
    ).all()
    assert (xr.open_dataarray(name, engine="tarn").values == saved.values).all()


@pytest.mark.parametrize("fill", [{}, {"fill_value": -1}])
def test_missing_labels_are_filled_along_any_axes(fill: dict[str, Any]) -> None:
    plain = xr.DataArray(
        np.arange(24).reshape(2, 3, 4), {key: range(n) for key, n in zip("abc", (2, 3, 4))}
    )
    saved = tarn.save(plain, new_name())
    for wanted in {"b": [2, 7, 0]}, {"a": [5, 1], "c": [9, 3, 0]}, {"c": [8]}:
        assert (
            saved.reindex(wanted, **fill)
            .compute()
            .identical(plain.reindex(wanted, **fill).rename("v"))
        )
    stacked = [one.stack(z=["b", "c"])[:, 2:].unstack(**fill) for one in (saved, plain)]
    assert stacked[0].equals(stacked[1])
