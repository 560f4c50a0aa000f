"""A join and appends agree on the same files, whatever their names and order."""

import itertools
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from conftest import TARN, new_name, refusal, run
from samples import Given, netcdf, refused, through

DAYS = {"units": "days since 2000-01-01"}


def days(folder: Path, *each: tuple[dict[str, Any], dict[str, Given]]) -> list[Path]:
    """One file for each day, from its variable's attributes and its other variables."""
    return [
        netcdf(
            folder / f"{k}.nc",
            {"v": ("time z", [[1.0, 2]], about), "time": ("time", [k], DAYS)} | more,
        )
        for k, (about, more) in enumerate(each)
    ]


def append(file: Path, name: str) -> subprocess.CompletedProcess[str]:
    command = [str(TARN), "import", "--append", str(file), "--var", "v", "--as", name]
    return subprocess.run(command, capture_output=True, text=True)


def appended(files: list[Path], name: str) -> tuple[xr.Dataset, str]:
    done = [append(file, name) for file in files]
    said = "".join(one.stderr for one in done)
    assert not any(one.returncode for one in done), said
    run(TARN, "export", name, files[0].with_name("grown.nc"), "--overwrite")
    return xr.load_dataset(files[0].with_name("grown.nc"), decode_cf=False), said


def levels(**about: str) -> Any:
    return {}, {"z": ("z", [1, 2], about), "p": ("z", [3, 4], {}), "q": ("z", [5, 6], {})}


def mapped(dimension: str = "", **about: Any) -> Any:
    return {"grid_mapping": "crs"}, {"crs": (dimension, [0] if dimension else 0, about)}


def utm(zone: int, wording: str = "") -> str:
    return f'PROJCRS["{wording}UTM {zone}N",ID["EPSG",326{zone}]]'


@pytest.mark.parametrize(
    ("silent", "one", "other"),
    [
        (({}, {}), ({"flag_meanings": "a b"}, {}), ({"flag_meanings": "b a"}, {})),
        (({"standard_name": "unknown"}, {}), *[({"standard_name": x}, {}) for x in "ab"]),
        (levels(), levels(positive="up"), levels(positive="down")),
        (levels(), levels(formula_terms="a: p b: q"), levels(formula_terms="b: p a: q")),
        (({"units": "1e-6"}, {}), ({"units": "mg/kg"}, {}), ({"units": "ppmv"}, {})),
        (mapped(), mapped(crs_wkt=utm(32)), mapped("time", spatial_ref=utm(33))),
    ],
)
def test_a_silent_file_hides_no_clash(tmp_path: Path, silent: Any, one: Any, other: Any) -> None:
    through(*days(tmp_path, silent, one))
    for order in itertools.permutations([silent, one, other]):
        files = days(tmp_path, *order)
        message = refused(*files)
        assert str(files[order.index(silent)]) not in message and "do not match" in message
    name = new_name()
    done = [append(file, name) for file in days(tmp_path, silent, one, other)]
    assert [step.returncode for step in done] == [0, 0, 1] or "was not kept" in done[2].stderr


@pytest.mark.parametrize(
    ("one", "other"),
    [
        (mapped(crs_wkt=utm(32)), mapped("time", crs_wkt=utm(32, "WGS 84 / "))),
        (mapped("time", grid_mapping_name="x"), mapped(grid_mapping_name="x")),
        (({"units": "umol/mol"}, {}), ({"units": "ppmv"}, {})),
        (({"units": "g/kg"}, {}), ({"units": "1e-3"}, {})),
        (({}, {}), ({"standard_name": "snow"}, {})),
        ((DAYS | {"calendar": "noleap"}, {}), (DAYS | {"calendar": "365_day"}, {})),
        (
            ({"ancillary_variables": "f"}, {"f": ("time", np.array([1], "i1"), {})}),
            ({"ancillary_variables": "f"}, {"f": ("time", [0.5], {})}),
        ),
    ],
)
def test_appends_give_what_a_join_does(tmp_path: Path, one: Any, other: Any) -> None:
    files = days(tmp_path, one, other)
    (joined, warnings), (grown, more) = through(*files[::-1]), appended(files, new_name())
    del grown.v.attrs["_TarnLayout"]
    xr.testing.assert_identical(joined, grown)
    assert warnings + more == "" and set(one[0]) | set(other[0]) <= set(joined.v.attrs)


def test_an_append_takes_nothing_from_the_array_in_silence(tmp_path: Path) -> None:
    first: Any = (
        {"ancillary_variables": "flag", "coordinates": "run", "status": "final"},
        {"flag": ("time z", [[7, 8]], {}), "run": ("time", ["a"], {})},
    )
    files, name = days(tmp_path, first, ({"status": "draft"}, {})), new_name()
    appended(files[:1], name)
    run(TARN, "set", name, "owner=Ann")
    grown, said = appended(files[1:], name)
    np.testing.assert_array_equal(grown.flag, [[7.0, 8.0], [np.nan, np.nan]])
    assert list(grown.run) == ["a", ""] and grown.v.owner == "Ann" and "status" not in grown.v.attrs
    assert all(word in said for word in ('"flag"', '"run"', '"final"'))


def test_the_first_file_of_an_array_must_be_in_order(tmp_path: Path) -> None:
    file = netcdf(tmp_path / "in.nc", {"v": ("time", [1, 2], {}), "time": ("time", [3, 2], DAYS)})
    assert "2 would follow 3" in refusal("import", "--append", file, "--var", "v", "--as", "late")
