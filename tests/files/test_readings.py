"""Limits and fills never blank or change good data on a guess."""

from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest
import zarr
from samples import Given, netcdf, refused, through

NAN = np.nan
ICE = np.array([500, 1000, 1200], "i2")  # Tenths of a percent, and a code for land.
KELVIN = {"scale_factor": 0.01, "add_offset": 400.0}
ASKS = "--limits stored or --limits unpacked"


def i4(*values: int) -> Any:
    return np.array(values, "i4")


def check(file: Path, options: str, expected: Any, name: str = "v") -> None:
    if isinstance(expected, str):
        assert expected in refused(file)
    else:
        np.testing.assert_allclose(through(file, options=options)[0][name], expected, rtol=1e-6)


@pytest.mark.parametrize(
    ("stored", "attributes", "outcomes"),
    [
        (
            np.array([-15000, 1500, 6000], "i2"),
            KELVIN | {"valid_range": i4(150, 450)},
            {"": [250, 415, NAN], "--limits stored": [NAN] * 3},
        ),
        (
            ICE,
            {"scale_factor": 0.1, "valid_range": i4(0, 1000)},
            {"": ASKS, "--limits stored": [50, 100, NAN], "--limits unpacked": [50, 100, 120]},
        ),
        (
            ICE,
            {"scale_factor": 0.1, "valid_range": np.array([0, 110], "i2")},
            {"": [NAN] * 3, "--limits unpacked": [50, 100, NAN]},
        ),
        (
            np.array([1, 30], "f4"),
            {"scale_factor": 0.1, "valid_max": np.float32(2)},
            {"": [0.1, NAN], "--limits unpacked": [0.1, NAN]},
        ),
        (
            np.array([-19880, 11000], "i2"),
            {"add_offset": 20000.0, "valid_range": i4(0, 60000)},
            {"": ASKS, "--limits unpacked": [120, 31000], "--limits stored": [65656, 31000]},
        ),
        (
            np.array([-128, 127], "i1"),
            {"add_offset": 128.0, "valid_range": i4(0, 255)},
            {"": ASKS, "--limits unpacked": [0, 255]},
        ),
        (
            np.array([10, -56, -2], "i1"),
            {"scale_factor": 0.5, "add_offset": 100.0, "valid_range": i4(0, 250)},
            {"": [105, 200, NAN]},
        ),
        (
            ICE,
            {"scale_factor": 0.1, "valid_range": np.array([0, 1000], "f4")},
            {"": ASKS, "--limits stored": [50, 100, NAN], "--limits unpacked": [50, 100, 120]},
        ),
        (
            np.array([254, 254], "i2"),
            {"scale_factor": 0.01, "valid_range": np.array([0, 100], "f4")},
            {"": ASKS},
        ),
        (
            np.array([-12000, -11900], "i2"),
            KELVIN | {"valid_range": np.array([150, 350], "f4")},
            {"": [280, 281]},
        ),
        (
            np.array([0, 1, 5, 6], "i2"),
            {"scale_factor": 2.0, "valid_range": np.array([2, 10], "f4")},
            {"": ASKS, "--limits unpacked": [NAN, 2, 10, NAN]},
        ),
        (
            np.array([1, 9], "i2"),
            {"scale_factor": 0.5, "valid_range": "0, 5"},
            {"": ASKS, "--limits stored": [0.5, NAN]},
        ),
        (
            np.array([0, 10], "f4"),
            {"add_offset": 273.0, "valid_range": np.array([200, 350], "f4")},
            {"": ASKS, "--limits unpacked": [273, 283], "--limits stored": [NAN, NAN]},
        ),
        (np.array([0.1, 1], "f4"), {"scale_factor": 2.0, "valid_max": 0.1}, {"": [0.2, NAN]}),
        (np.array([9.969209968386869e36]), {}, {"": [NAN], "--fill data": [9.969209968386869e36]}),
        (np.array([1, 255], "u1"), {}, {"": [1, 255], "--fill missing": [1, NAN]}),
    ],
)
def test_options_win(tmp_path: Path, stored: Any, attributes: Any, outcomes: Any) -> None:
    file = netcdf(tmp_path / "in.nc", {"v": ("x", stored, attributes)})
    for options, expected in outcomes.items():
        check(file, options, expected)


@pytest.mark.parametrize(
    ("stored", "attributes", "outcomes"),
    [
        (
            ICE,
            {"scale_factor": 0.1, "valid_range": [0, 1000]},
            {"": ASKS, "--limits stored": [50, 100, NAN]},
        ),
        (
            ICE,
            {"scale_factor": 0.1, "valid_range": [0, 1000], "flag_values": [1100, 1200]},
            {"": [50, 100, NAN]},
        ),
        (
            np.array([5, 250, 253, 254], "u1"),
            {"scale_factor": 0.1, "valid_range": [0, 100]},
            {"": ASKS, "--limits stored": [0.5, NAN, NAN, NAN]},
        ),
        (
            np.array([-15000, 200, 1500], "i2"),
            KELVIN | {"valid_range": [150, 450]},
            {"": ASKS, "--limits unpacked": [250, 402, 415]},
        ),
        (np.array([0, 1], "i2"), {}, {"": [NAN, 1], "--fill data": [0, 1]}),
    ],
)
def test_json_tells_no_types(tmp_path: Path, stored: Any, attributes: Any, outcomes: Any) -> None:
    array = zarr.open_group(str(tmp_path / "in.zarr")).array("v", stored, chunks=1, fill_value=0)
    array.attrs.update(attributes | {"_ARRAY_DIMENSIONS": ["x"]})
    for options, expected in outcomes.items():
        check(tmp_path / "in.zarr", options, expected)


def test_a_choice_of_limits_spares_coordinates_that_are_plain(tmp_path: Path) -> None:
    packing = {"scale_factor": 0.01, "valid_range": np.array([-90, 90], "f4")}
    variables: dict[str, Given] = {
        "v": ("x", [1.0], {"coordinates": "lat when"}),
        "lat": ("x", np.array([4500], "i2"), packing),
        "when": ("x", [3.0], {"valid_min": "2000-01-01"}),
    }
    result = through(netcdf(tmp_path / "in.nc", variables), options="--limits stored")[0]
    assert (list(result.lat), list(result.when)) == ([45], [3])


def test_a_coordinate_that_holds_the_default_fill(tmp_path: Path) -> None:
    variables: dict[str, Given] = {
        "v": ("x", [1.0, 2], {}),
        "x": ("x", np.array([0, 65535], "u2"), {}),
    }
    file = netcdf(tmp_path / "in.nc", variables)
    check(file, "", "--fill missing or --fill data")
    check(file, "--fill data", [0, 65535], "x")
    check(file, "--fill missing", [0, NAN], "x")


@pytest.mark.parametrize("options", ["", "--fill data"])
def test_only_absent_records_are_missing(tmp_path: Path, options: str) -> None:
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("t", None)
        file.createVariable("t", "f8", "t")[:] = [0, 1, 2]
        file.createVariable("flag", "u1", "t")[:2] = [255, 1]
        file.createVariable("v", "f4", "t")[:1] = [5]
        file["v"].ancillary_variables = "flag"
    check(tmp_path / "in.nc", options, [5, NAN, NAN])
    check(tmp_path / "in.nc", options, [255, 1, NAN], "flag")


@pytest.mark.parametrize("codes", [[1200], [5000], [32000, -9000], range(2000, 2040)])
def test_codes_beyond_float_limits_within_reach_are_not_data(tmp_path: Path, codes: Any) -> None:
    stored = np.array([*range(0, 1000, 10), *codes], "i2")
    packing = {"scale_factor": 0.1, "valid_range": np.array([0, 1000], "f4")}
    file = netcdf(tmp_path / "f", {"v": ("x", stored, packing)})
    wanted = np.where(np.isin(stored, codes), NAN, stored / 10)
    check(file, "--limits stored", wanted)
    check(file, "", wanted if 32000 in codes else ASKS)


def test_a_mark_of_the_other_sign(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "f", "w") as root:
        root["v"] = np.array([1, 65534], "u2")
        root["v"].attrs["_FillValue"] = np.int16(-2)
    check(tmp_path / "f", "", "--fill missing or --fill data")
    check(tmp_path / "f", "--fill missing", [1, NAN])
    check(tmp_path / "f", "--fill data", [1, 65534])
