"""`--as PREFIX/` puts each variable in an array, or names it."""

import re
import subprocess
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest
import zarr
from conftest import TARN, new_name
from samples import Given, netcdf

DAYS = {"units": "days since 2000-01-01"}


def outcome(*files: Path) -> tuple[set[str], set[str]]:
    """The arrays, and the variables that were left out."""
    prefix = new_name() + "/"
    command = [TARN, "import", *files, "--as", prefix]
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    made = re.findall(f"Imported {prefix}(.*):", done.stdout)
    return set(made), set(re.findall('"(.*)" was not imported', done.stderr))


def test_files_that_each_have_their_own_variable(tmp_path: Path) -> None:
    files = [
        netcdf(tmp_path / f"{v}{k}", {"time": ("time", [k], DAYS), v: ("time", [1.0], {})})
        for v in ("tas", "pr")
        for k in (0, 1)
    ]
    fixed = netcdf(tmp_path / "orog", {"orog": ("x", [5.0], {}), "unused": ("unused", [1], {})})
    assert outcome(*files, fixed) == ({"tas", "pr", "orog", "unused"}, set())


def test_labels_that_a_join_drops(tmp_path: Path) -> None:
    def day(k: int, **more: Given) -> Path:
        variables: dict[str, Given] = {
            "time": ("time", [k], DAYS),
            "area": ("x", [k + 1.0], {}),
            "v": ("time x", [[1.0]], {"cell_measures": "area: area", "ancillary_variables": "e"}),
        }
        return netcdf(tmp_path / str(k), variables | more)

    assert outcome(day(0, e=("time x", [[0.5]], {})), day(1)) == ({"v", "e"}, {"area"})


def test_a_type_that_netcdf_skips(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "in", "w") as root:
        root["v"], root["mask"], root["wave"] = [1.0], [True], np.array([1j])
    assert outcome(tmp_path / "in") == ({"v"}, {"mask", "wave"})


def test_a_link_to_a_group(tmp_path: Path) -> None:
    for name in "in", "other":
        zarr.open_group(tmp_path / name).array("v", [1.0])
    (tmp_path / "in/g").symlink_to(tmp_path / "other")
    assert outcome(tmp_path / "in") == ({"v"}, {"g"})


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4"])
@pytest.mark.parametrize("kind", ["i1", "i4"])
def test_a_grid_mapping_with_no_value_and_no_user(tmp_path: Path, form: str, kind: str) -> None:
    with netCDF4.Dataset(tmp_path / "in", "w", format=form) as root:
        root.createDimension("one", 1)
        root.createVariable("v", "f4", "one")[:] = 1
        root.createVariable("crs", kind, "one").grid_mapping_name = "latitude_longitude"
    assert outcome(tmp_path / "in") == ({"v", "crs"}, set())
