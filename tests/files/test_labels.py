"""Coordinates, and the other variables that a variable names."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr
from conftest import TARN, imported, refusal, run
from numpy.testing import assert_array_equal
from samples import Given, netcdf, through

NAN = np.nan


@pytest.mark.parametrize(
    ("stored", "attributes", "expected"),
    [
        ([0.0, 1, -9999], {"_FillValue": -9999.0}, [0, 1, NAN]),
        ([0, 1, -9], {"missing_value": -9}, [0, 1, NAN]),
        ([0, 1, 9.969209968386869e36], {}, [0, 1, NAN]),
        (np.array([0, 1, -(2**31) + 1], "i4"), {}, [0, 1, NAN]),
        ([0, 1, 2**62 + 1], {"_FillValue": -1}, [0, 1, 2**62 + 1]),
        ([-1, 0, 1], {"_FillValue": 0}, [-1, 0, 1]),
        ([5, 6, 0], {"_FillValue": 0}, [5, 6, NAN]),
        ([0.0, 180, 270], {"valid_range": [-180.0, 180]}, [0, 180, 270]),
        (np.array([1, 2, -56], "i1"), {"valid_range": np.array([0, 255], "i2")}, [1, 2, 200]),
    ],
)
def test_an_axis(tmp_path: Path, stored: Any, attributes: dict[str, Any], expected: Any) -> None:
    file = netcdf(tmp_path / "a.nc", {"v": ("x", [1.0, 2, 3], {}), "x": ("x", stored, attributes)})
    result, warnings = through(file)
    assert list(map(float, result.x.values)) == pytest.approx(expected, nan_ok=True)
    assert result.x.values[2] == expected[2] or np.isnan(expected[2])
    assert warnings == ""


def test_scalars_and_bounds_can_be_missing(tmp_path: Path) -> None:
    variables: dict[str, Given] = {
        "v": ("x", [1.0], {"coordinates": "height"}),
        "x": ("x", [1.0], {"bounds": "edges"}),
        "edges": ("x two", [[0.0, -9]], {"_FillValue": -9.0}),
        "height": ("", -9.0, {"_FillValue": -9.0}),
    }
    result, _ = through(netcdf(tmp_path / "a.nc", variables))
    assert np.isnan(result.height)
    assert_array_equal(result.edges, [[0, NAN]])


@pytest.mark.parametrize("names", ["/geo/lat /lon", "../../geo/lat lon", "/geo/lat, ../../lon"])
def test_references_by_path(tmp_path: Path, names: str) -> None:
    variables: dict[str, Given] = {
        "lon": ("pixel", [4.0, 5], {}),
        "geo/lat": ("pixel", [50.0, 51], {"bounds": "edges"}),
        "geo/edges": ("pixel two", [[49.0, 51], [50, 52]], {}),
        "geo/pixel": ("pixel", [7, 8], {}),
        "a/edges": ("pixel two", np.zeros((2, 2)), {}),
        "a/b/v": ("pixel", [1.0, 2], {"coordinates": names}),
    }
    file = netcdf(tmp_path / "a.nc", variables, title="root", source="root")
    with netCDF4.Dataset(file, "a") as dataset:
        dataset["a"].source = "group"
    result, warnings = through(file, variable="a/b/v")
    assert (result.v.attrs["coordinates"], warnings) == ("lat lon", "")
    assert result.attrs == {"title": "root", "source": "group"}
    assert_array_equal(result[result.lat.bounds], [[49, 51], [50, 52]])
    assert_array_equal(result.pixel, [7, 8])


def test_a_group_hides_a_dimension(tmp_path: Path) -> None:
    variables: dict[str, Given] = {
        "level": ("level", [1000.0, 500], {}),
        "height": ("level", [0.0, 5], {}),
        "soil/v": ("level!", [1.0, 2], {"coordinates": "height"}),
    }
    result, warnings = through(netcdf(tmp_path / "a.nc", variables), variable="soil/v")
    assert list(result.variables) == ["v"] and "another group's" in warnings


def test_two_coordinates_of_one_name(tmp_path: Path) -> None:
    variables: dict[str, Given] = {
        "a/lat": ("x", [1.0], {}),
        "b/lat": ("x", [2.0], {}),
        "v": ("x", [0.0], {"coordinates": "b/lat a/lat"}),
    }
    result, warnings = through(netcdf(tmp_path / "a.nc", variables))
    assert result.lat == [2] and '"a/lat" was not kept' in warnings


def test_all_that_is_named_is_kept(tmp_path: Path) -> None:
    names = {
        "cell_measures": "area: area volume: volcello",
        "ancillary_variables": "flag",
        "grid_mapping": "crs: x",
    }
    variables: dict[str, Given] = {
        "v": ("lev x", np.ones((2, 2)), names),
        "lev": ("lev", [0.9, 0.5], {"formula_terms": "ap: ap b: lev ps: ps"}),
        "x": ("x", [0.0, 1], {"formula_terms": "a: ap b: absent"}),
        "ap": ("lev", [0.0, 2e4], {}),
        "ps": ("x", [1e5, 9e4], {}),
        "area": ("x", [1.0, 2], {}),
        "flag": ("lev x", np.eye(2, dtype="i1"), {}),
        "crs": ("", 0, {"grid_mapping_name": "latitude_longitude"}),
    }
    result, warnings = through(netcdf(tmp_path / "a.nc", variables))
    assert warnings == "" and names.items() <= result.v.attrs.items()
    for name, (_, values, _) in variables.items():
        assert_array_equal(result[name], values)
    assert result.lev.formula_terms == "ap: ap b: lev ps: ps" and result.x.attrs == {}
    assert result.external_variables == "volcello"


def test_a_large_ancillary_variable_is_left_out(tmp_path: Path) -> None:
    length = 2**21 + 1
    variables: dict[str, Given] = {
        "v": ("x", np.zeros(length, "i1"), {"ancillary_variables": "error"}),
        "error": ("x", np.zeros(length), {}),
    }
    result, warnings = through(netcdf(tmp_path / "a.nc", variables))
    assert result.v.attrs == {} and '"error" was not kept, as it is over 16 MiB' in warnings


def test_a_faulty_ancillary_variable_is_left_out(tmp_path: Path) -> None:
    variables: dict[str, Given] = {
        "v": ("x", [1.0], {"ancillary_variables": "error"}),
        "error": ("x", [1], {"scale_factor": "ten"}),
    }
    result, warnings = through(netcdf(tmp_path / "a.nc", variables))
    assert result.v.attrs.keys() == {"_FillValue"} and '"error" was not kept' in warnings


def test_a_list_of_strings_stays_a_list(tmp_path: Path) -> None:
    file = netcdf(tmp_path / "a.nc", {"v": ("x", [1.0], {"tags": ["a b", "c"]})})
    run(TARN, "export", imported(file), tmp_path / "a.zarr")
    assert xr.load_dataset(tmp_path / "a.zarr", engine="zarr").v.tags == ["a b", "c"]
    assert through(tmp_path / "a.zarr")[0].v.tags == ["a b", "c"]


@pytest.mark.parametrize("route", [["nc"], ["zarr"], ["3.zarr", "nc"]])
def test_text(tmp_path: Path, route: list[str]) -> None:
    names = {"station": ["Oslo", "Tromsø", ""], "kind": (("station", "x"), [["a"], ["b"], ["c"]])}
    expected = xr.Dataset({"v": (("station", "x"), np.ones((3, 1)))}, names | {"run": "r1"})
    file = tmp_path / "in.nc"
    expected.to_netcdf(file, format="NETCDF3_CLASSIC")
    for ending in route:
        name, file = imported(file), tmp_path / f"out.{ending}"
        run(TARN, "export", name, file, "--zarr-version", 3 if "3" in ending else 2)
    result = xr.load_dataset(file, engine="zarr" if file.is_dir() else "netcdf4")
    xr.testing.assert_identical(result, expected)


def test_an_attribute_whose_name_netcdf_4_reserves(tmp_path: Path) -> None:
    field = xr.DataArray([1.0], name="v", attrs={"NAME": "rain", "NAME_": "taken", "CLASS": "a"})
    field.to_netcdf(tmp_path / "a.nc", format="NETCDF3_CLASSIC")
    result = through(tmp_path / "a.nc")[0].v
    assert (result.NAME__, result.NAME_, result.CLASS_) == ("rain", "taken", "a")


def test_setting_attributes_and_coordinates(tmp_path: Path) -> None:
    attributes = {"units": "K", "level": 2.5, "comment": "old"}
    name = imported(netcdf(tmp_path / "a.nc", {"v": ("t x", np.ones((2, 3)), attributes)}))
    for words in [
        "units=degC note=a=b --unset comment dimensions=time,x",
        "--coordinate time --values 0,9007199254740993 calendar=julian",
        "--coordinate edges --along time,two --values -0.5,0.5,0.5,1.5",
        "--coordinate time bounds=edges units=s --unset calendar",
        "--coordinate station --along x --text a,b,c",
        "--coordinate height --values 2.0",
    ]:
        run(TARN, "set", name, *words.split())
    for words, message in {
        "--coordinate time --values 1,2,3": "3 elements",
        "--coordinate y --values 1,2,3": 'no dimension "y"',
        "--coordinate x --values 1,2,z": "not a number",
        "--coordinate x units=m": 'no coordinate "x"',
        "--coordinate time bounds=absent": "Set that first",
        "--coordinate time scale_factor=2": "can't be set",
        "dimensions=x": "2 axes",
        "units": "KEY=VALUE",
    }.items():
        assert message in refusal("set", name, *words.split())
    run(TARN, "export", name, tmp_path / "out.nc")
    time = ("time", [0, 2**53 + 1], {"bounds": "edges", "units": "s"})
    expected = xr.Dataset(
        {
            "v": (("time", "x"), np.ones((2, 3)), {"units": "degC", "level": 2.5, "note": "a=b"}),
            "edges": (("time", "two"), [[-0.5, 0.5], [0.5, 1.5]]),
        },
        {"time": time, "station": ("x", ["a", "b", "c"]), "height": 2.0},
    )
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "out.nc"), expected)


def test_large_coordinates_that_are_set_at_once_all_stay(tmp_path: Path) -> None:
    name = imported(netcdf(tmp_path / "a.nc", {"v": ("x", np.ones(5000), {})}))
    values = np.random.default_rng(1).random((4, 5000))

    def set_one(k: int) -> None:
        numbers = ",".join(map(str, values[k]))
        run(TARN, "set", name, "--coordinate", f"c{k}", "--along", "x", "--values", numbers)

    before = run(TARN, "ls", ".coordinates/").count("\n")
    with ThreadPoolExecutor() as pool:
        list(pool.map(set_one, range(4)))
    assert run(TARN, "ls", ".coordinates/").count("\n") == before + 1
    run(TARN, "export", name, tmp_path / "out.nc")
    run(TARN, "rm", name)
    result = xr.load_dataarray(tmp_path / "out.nc")
    assert_array_equal([result[f"c{k}"] for k in range(4)], values)


@pytest.mark.parametrize("attribute", ["_FillValue=-9", "scale_factor=2", "valid_min=0"])
def test_an_attribute_that_an_export_would_drop_is_refused(tmp_path: Path, attribute: str) -> None:
    name = imported(netcdf(tmp_path / "a.nc", {"v": ("x", [1.0], {})}))
    assert "can't be set" in refusal("set", name, attribute)
