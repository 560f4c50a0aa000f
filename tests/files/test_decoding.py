"""The CF conventions for values, and faults in NetCDF files."""

from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
from conftest import TARN, imported, new_name, refusal, run, stats
from samples import netcdf, refused, through

NAN = np.nan
CLASSIC = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"]


def write(file: Path, stored: Any, attributes: dict[str, Any]) -> Path:
    return netcdf(file, {"v": ("x", stored, attributes)})


def f4(*values: float) -> Any:
    return np.array(values, "f4")


def f8(*values: float) -> Any:
    return np.array(values, "f8")


def i1(*values: int) -> Any:
    return np.array(values, "i1")


def i2(*values: int) -> Any:
    return np.array(values, "i2")


@pytest.mark.parametrize(
    ("stored", "attributes", "expected"),
    [
        (i2(1, -32768), {}, i2(1, -32768)),
        (i1(1, -127), {}, i1(1, -127)),
        (np.array([2**64 - 1], "u8"), {}, np.array([2**64 - 1], "u8")),
        (i2(1, -9), {"_FillValue": -9}, f4(1, NAN)),
        (np.array([2**24 + 1, 0], "i4"), {"_FillValue": 0}, f8(2**24 + 1, NAN)),
        (i2(1, 2, 3), {"missing_value": i2(1, 3)}, f4(NAN, 2, NAN)),
        (i2(0, 1), {"missing_value": NAN}, i2(0, 1)),
        (i2(0, -999), {"missing_value": "-999"}, f4(0, NAN)),
        (f4(1, 1e20), {"missing_value": 1e20}, f4(1, NAN)),
        (f4(1, 9.969209968386869e36), {}, f4(1, NAN)),
        (i2(3, -1), {"scale_factor": f4(0.1), "_FillValue": -1}, f4(3, NAN) * f4(0.1)),
        (i2(3, 4), {"scale_factor": -0.1, "add_offset": 7.0}, f8(3, 4) * -0.1 + 7),
        (i2(3), {"add_offset": f4(0.5)}, f8(3.5)),
        (i2(0, 1, 5, 6), {"valid_range": i2(1, 5), "scale_factor": 2.0}, f8(NAN, 2, 10, NAN)),
        (i2(0, 1, 5, 6), {"valid_range": f4(2, 10.5), "scale_factor": 2.0}, f8(NAN, 2, 10, NAN)),
        (f4(0, 0.1, 0.2), {"valid_max": 0.1}, f4(0, 0.1, NAN)),
        (i2(-1, 0), {"valid_min": i2(0)}, f4(NAN, 0)),
        (i1(-56, 1), {"_Unsigned": "true"}, np.array([200, 1], "u1")),
        (i1(-56, -1), {"_Unsigned": "true", "_FillValue": -1}, f4(200, NAN)),
        (i1(-56, -2), {"_Unsigned": "true", "valid_range": i1(0, -6)}, f4(200, NAN)),
        (np.array([255], "u1"), {"_Unsigned": "false"}, i1(-1)),
        (i1(10, -56), {"valid_range": i2(0, 255)}, np.array([10, 200], "u1")),
        (i1(-56, -2), {"valid_max": i2(250), "_FillValue": -1}, f4(200, NAN)),
        (i2(1, -2), {"valid_range": np.array([0, 65535], "i4")}, np.array([1, 65534], "u2")),
        (i2(1, -2), {"valid_max": np.array([40000], "i4")}, i2(1, -2)),
        (i2(800, 10), {"valid_range": f4(700, 900), "scale_factor": 0.02}, f8(16, NAN)),
        (i2(1, 11), {"valid_range": "0, 5", "scale_factor": 0.5}, f8(0.5, NAN)),
        (f8(1, 1e20), {"missing_value": f4(1e20)}, f8(1, NAN)),
        (f8(0.1, 0.7, 0.8), {"valid_range": f4(0.1, 0.7)}, f8(0.1, 0.7, NAN)),
        (i2(2, -9999), {"scale_factor": 0.1, "missing_value": f4(-999.9)}, f8(0.2, NAN)),
        (i2(-32767), {"scale_factor": 1.0, "_FillValue": 0}, f8(-32767)),
        (i2(2, -32767), {"scale_factor": 0.5}, f8(1, NAN)),
        (i2(-1, 50), {"scale_factor": 0.5, "valid_range": f4(0, 17000)}, f8(NAN, 25)),
    ],
)
def test_values(tmp_path: Path, stored: Any, attributes: dict[str, Any], expected: Any) -> None:
    run(TARN, "export", imported(write(tmp_path / "in.nc", stored, attributes)), tmp_path / "o.nc")
    result = xr.load_dataarray(tmp_path / "o.nc")
    assert result.dtype == expected.dtype
    assert result.attrs == {}
    np.testing.assert_array_equal(result, expected)


@pytest.mark.parametrize(
    ("stored", "attributes", "message"),
    [
        (i2(1), {"scale_factor": "ten"}, "not a number"),
        (i2(1), {"scale_factor": f8(1, 2)}, "not one finite number"),
        (i2(1), {"valid_range": i2(5, 1)}, "is empty"),
        (i2(1), {"valid_range": f4(1e5, 2e5), "scale_factor": 0.5}, "holds no value"),
        (i2(1), {"missing_value": "-99,9"}, "not a number"),
        (i2(1), {"_Unsigned": "yes"}, "_Unsigned"),
        (np.array([2**53 + 1], "i8"), {"_FillValue": -1}, "9007199254740993"),
    ],
)
def test_refusals(tmp_path: Path, stored: Any, attributes: dict[str, Any], message: str) -> None:
    file, name = write(tmp_path / "in.nc", stored, attributes), new_name()
    assert message in refusal("import", file, "--var", "v", "--as", name)
    assert run(TARN, "ls", name) == ""


@pytest.mark.parametrize(
    ("stored", "attributes", "readings"),
    [
        (i2(2, -32767), {}, {"--fill missing": f4(2, NAN), "--fill data": i2(2, -32767)}),
        (
            i2(-32767),
            {"_Unsigned": "true"},
            {"--fill missing": f4(NAN), "--fill data": np.array([32769], "u2")},
        ),
        (
            i2(-32768, -32767),
            {"scale_factor": 2.0, "missing_value": i2(-32768)},
            {"--fill missing": f8(NAN, NAN), "--fill data": f8(NAN, -65534)},
        ),
        (
            i2(-1, 50, 20000),
            {"scale_factor": 0.5, "valid_range": f4(0, 17000)},
            {"--limits stored": f8(NAN, 25, NAN), "--limits unpacked": f8(NAN, 25, 10000)},
        ),
    ],
)
def test_what_has_two_readings_needs_a_choice(
    tmp_path: Path, stored: Any, attributes: dict[str, Any], readings: dict[str, Any]
) -> None:
    file = write(tmp_path / "in.nc", stored, attributes)
    assert " or ".join(readings) in refused(file)
    for option, expected in readings.items():
        result, warnings = through(file, options=option)
        assert (result.v.dtype, warnings) == (expected.dtype, "")
        np.testing.assert_array_equal(result.v, expected)


@pytest.mark.parametrize(
    ("number", "codec"),
    [(32015, numcodecs.Zstd()), (307, numcodecs.BZ2()), (32001, numcodecs.Blosc())],
)
def test_standard_filters_need_no_plugin(tmp_path: Path, number: int, codec: Any) -> None:
    values = np.arange(60_000, dtype="f4") // 1000
    for file, cut in ((tmp_path / "in.nc", None), (tmp_path / "cut.nc", -9)):
        with h5py.File(file, "w") as hdf5:
            made = hdf5.create_dataset(
                "v",
                (60_000,),
                "f4",
                chunks=(30_000,),
                compression=number,
                allow_unknown_filter=True,
            )
            for first in (0, 30_000):
                made.id.write_direct_chunk((first,), codec.encode(values[first:][:30_000])[:cut])
    np.testing.assert_array_equal(through(tmp_path / "in.nc")[0].v, values)
    assert "damaged" in refused(tmp_path / "cut.nc")


def test_an_export_has_no_default_fill(tmp_path: Path) -> None:
    through(write(tmp_path / "in.nc", i2(-32767), {}), options="--fill data")
    assert stats(imported(tmp_path / "out.nc"))["mean"] == -32767


@pytest.mark.parametrize("more", [{"_Unsigned": "true"}, {"scale_factor": f4(0.1)}])
def test_flags_change_with_the_values(tmp_path: Path, more: dict[str, Any]) -> None:
    flags = {"flag_values": i1(1, -56), "actual_range": i1(1, -56)}
    result = through(write(tmp_path / "in.nc", i1(1, -56), flags | more))[0].v
    assert list(result.flag_values) == list(result.actual_range) == list(result.values) != [1, -56]


@pytest.mark.parametrize("dims", ["xt", "tx", "tu", "xtu", "txu"])
@pytest.mark.parametrize(("name", "dtype"), [("v", "f4"), ("g/v", "i1"), ("x", "i4")])
def test_records_not_yet_written(tmp_path: Path, dtype: str, dims: str, name: str) -> None:
    written = np.arange(2 ** len(dims)).reshape([2] * len(dims))
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as dataset:
        dataset.createDimension("x", 2)
        for dim in "tu":
            dataset.createDimension(dim, None)
            dataset.createVariable(dim, "f8", dim)[:] = [0, 1, 2]
        dataset.createVariable(name, dtype, list(dims))[(slice(2),) * len(dims)] = written
    expected = np.full([2 if dim == "x" else 3 for dim in dims], NAN)
    expected[(slice(2),) * len(dims)] = written
    np.testing.assert_array_equal(through(tmp_path / "in.nc", variable=name)[0].v, expected)


@pytest.mark.parametrize("file_format", [*CLASSIC, "NETCDF4"])
@pytest.mark.parametrize(("records", "names"), [(None, "v"), (None, "uv"), (5, "uv")])
def test_truncation(tmp_path: Path, file_format: Any, records: int | None, names: str) -> None:
    file = tmp_path / "whole.nc"
    with netCDF4.Dataset(file, "w", format=file_format) as dataset:
        dataset.title = "odd"
        dataset.createDimension("t", records)
        dataset.createDimension("x", 3)
        for name in names:
            dataset.createVariable(name, "i2", ["t", "x"])[:] = np.arange(15).reshape(5, 3)
    assert stats(imported(file))["mean"] == 7
    whole = file.read_bytes()
    for length in (len(whole) - 3, len(whole) // 2, 20, 0):
        (tmp_path / "cut.nc").write_bytes(whole[:length])
        message = refusal("import", tmp_path / "cut.nc", "--var", "v", "--as", "cut")
        assert "cut.nc" in message and "truncated" in message


def test_groups_and_unknown_variables(tmp_path: Path) -> None:
    file = tmp_path / "in.nc"
    with netCDF4.Dataset(file, "w") as dataset:
        dataset.createDimension("x", 2)
        dataset.createVariable("x", "f8", ["x"])[:] = [10, 20]
        dataset.createVariable("text", str, ["x"])
        dataset.createVariable("/g/v", ">f4", ["x"], endian="big")[:] = [1, 2]
    assert "It has: g/v, text, x" in refusal("import", file, "--var", "v", "--as", "a")
    assert "not numbers" in refusal("import", file, "--var", "text", "--as", "a")
    assert "no such file" in refusal("import", tmp_path / "no.nc", "--var", "v", "--as", "a")
    run(TARN, "export", imported(file, variable="g/v"), tmp_path / "out.nc")
    xr.testing.assert_equal(
        xr.load_dataarray(tmp_path / "out.nc"), xr.DataArray([1.0, 2.0], {"x": [10.0, 20.0]})
    )
