"""An export restores exactly, or one of the two commands refuses."""

import json
import resource
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from conftest import TARN, imported, new_name, refusal, run
from samples import Given, netcdf, refused, through

FORMATS = [("nc", 2), ("zarr", 2), ("zarr", 3)]
DAYS = {"units": "days since 2000-01-01"}


def description(name: str, folder: Path) -> tuple[Any, xr.Dataset]:
    listed = json.loads(run(TARN, "ls", name, "--json"))[0]
    run(TARN, "export", name, folder / "seen.nc", "--overwrite")
    return listed | {"name": ""}, xr.load_dataset(folder / "seen.nc", decode_cf=False)


def array_of(folder: Path, name: str, variables: dict[str, Given], **about: Any) -> str:
    array = f"{new_name()}/{name}"
    run(TARN, "import", netcdf(folder / "in.nc", variables, **about), "--var", "v", "--as", array)
    return array


@pytest.mark.parametrize(("ending", "version"), FORMATS)
def test_unlike_arrays_in_one_file(tmp_path: Path, ending: str, version: int) -> None:
    odd = {"gaps": "NaN", "step": np.float32(0.1), "coordinates": "code"}
    means: dict[str, Given] = {
        "v": ("time", [1.0, 2], odd),
        "time": ("time", [0.0, 1], DAYS | {"bounds": "edges", "long_name": "middle"}),
        "edges": ("time n", [[0.0, 1], [1, 2]], {}),
        "code": ("time", ["a", "é"], {}),
    }
    instants: dict[str, Given] = {"v": ("time", [3, 4], {}), "time": ("time", [0, 1], DAYS)}
    arrays = [
        array_of(tmp_path, "instants", instants, source="A", license="free"),
        array_of(tmp_path, "means", means, source="B"),
        array_of(tmp_path, "nue\u0301e", {"v": ("time", [5.0, 6], {})}),
        array_of(tmp_path, "short", {"v": ("dim_0", [7.0], {})}),
        array_of(tmp_path, "long", {"v": ("dim_0", [8.0, 9], {}), "dim_0": ("dim_0", [1, 2], {})}),
    ]
    run(TARN, "set", arrays[0], "NAME=reserved")
    run(TARN, "set", arrays[1], "--coordinate", "huge", "--values", "9.969209968386869e36")
    file = tmp_path / f"backup.{ending}"
    run(TARN, "export", *arrays, file, "--zarr-version", version)
    for array in arrays:
        variable = array.rpartition("/")[2]
        restored = f"{new_name()}/{variable}"
        run(TARN, "import", file, "--var", variable, "--as", restored)
        before, after = description(array, tmp_path), description(restored, tmp_path)
        assert before[0] == after[0]
        xr.testing.assert_identical(before[1], after[1])


def test_an_export_that_was_edited_is_read_as_it_is_now(tmp_path: Path) -> None:
    array = array_of(tmp_path, "v", {"v": ("x", [1.0], {"units": "K"})})
    run(TARN, "set", array, "NAME=reserved")
    run(TARN, "export", array, tmp_path / "backup.nc")
    with netCDF4.Dataset(tmp_path / "backup.nc", "a") as file:
        file["v"].setncatts({"units": "mK", "scale_factor": 1000.0})
    result, warnings = through(tmp_path / "backup.nc")
    assert (result.v.units, list(result.v)) == ("mK", [1000]) and "was edited" in warnings


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ({"crs_wkt": "UTM 32N"}, {"spatial_ref": "UTM 33N"}),
        ({"proj4": "+zone=32"}, {"proj4": "+zone=33"}),
        ({"grid_mapping_name": "mercator"}, {"grid_mapping_name": "mercator", "false_easting": 1}),
    ],
)
def test_two_projections_cannot_share_a_name(tmp_path: Path, first: Any, second: Any) -> None:
    arrays = [
        array_of(tmp_path, name, {"v": ("x", [1], {"grid_mapping": "crs"}), "crs": ("", 0, about)})
        for name, about in (("a", first), ("b", second))
    ]
    assert 'another coordinate "crs"' in refusal("export", *arrays, tmp_path / "backup.nc")


def make_as_0_2_0(store: Path) -> None:
    """That release wrote the same files, without the mark."""

    def unmarked(entries: dict[str, Any]) -> dict[str, Any]:
        return {key: value for key, value in entries.items() if key != "_NC_tarn_all_chunks"}

    for path in [*store.rglob(".z*"), *store.rglob("zarr.json")]:
        metadata = json.loads(path.read_text(), object_hook=unmarked)
        path.write_text(json.dumps(metadata, indent=2) + "\n")


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("version", [2, 3])
def test_every_lost_file_of_a_store_is_noticed(tmp_path: Path, version: int, is_old: bool) -> None:
    variables: dict[str, Given] = {
        "v": ("x", [1, 2], {"ancillary_variables": "flag", "coordinates": "name"}),
        "x": ("x", [5, 6], {}),
        "flag": ("x", [1, 1], {}),
        "name": ("x", ["a", "b"], {}),
    }
    whole, copy = tmp_path / "whole.zarr", tmp_path / "copy.zarr"
    array = array_of(tmp_path, "v", variables, title="kept")
    run(TARN, "export", array, whole, "--chunks", "x=1", "--zarr-version", version)
    if is_old:
        make_as_0_2_0(whole)
    assert list(through(whole)[0].v) == [1, 2]
    for part in whole.rglob("*"):
        if part.name == ".zmetadata":  # It only repeats the others.
            continue
        shutil.copytree(whole, copy, ignore=lambda at, _: [part.name] * (Path(at) == part.parent))
        refusal("import", copy, "--var", "v", "--as", new_name())
        shutil.rmtree(copy)


@pytest.mark.parametrize("is_old", [False, True])
def test_an_export_that_was_blanked_in_place(tmp_path: Path, is_old: bool) -> None:
    array = array_of(tmp_path, "v", {"v": ("x", [1.0, 2], {})})
    store = tmp_path / "a.zarr"
    run(TARN, "export", array, store, "--chunks", "x=1")
    if is_old:
        make_as_0_2_0(store)
    zarr.open_array(str(store / "v"), write_empty_chunks=True)[1] = np.nan
    np.testing.assert_array_equal(through(store)[0].v, [1, np.nan])
    zarr.open_array(str(store / "v"), write_empty_chunks=False)[1] = np.nan
    assert "say --blanked" in refused(store)
    np.testing.assert_array_equal(through(store, options="--blanked")[0].v, [1, np.nan])


@pytest.mark.parametrize("version", [2, 3])
def test_an_old_export_is_known_after_its_array_was_relabelled(
    tmp_path: Path, version: int
) -> None:
    array, store = array_of(tmp_path, "v", {"v": ("x", [1.0], {})}), tmp_path / "a.zarr"
    run(TARN, "export", array, store, "--zarr-version", version)
    make_as_0_2_0(store)
    file = store / "v" / (".zarray" if version == 2 else "zarr.json")
    added: Any = {"dimension_separator": "."} if version == 2 else {"storage_transformers": []}
    file.write_text(json.dumps(json.loads(file.read_text()) | added))  # As zarr-python writes it.
    assert list(through(store)[0].v) == [1]
    (store / "v" / ("0" if version == 2 else "c/0")).unlink()
    assert "say --blanked" in refused(store)


def test_an_old_export_is_known_without_its_consolidated_metadata(tmp_path: Path) -> None:
    store = tmp_path / "a.zarr"
    run(TARN, "export", array_of(tmp_path, "v", {"v": ("x", [1], {})}), store, "--zarr-version", 3)
    make_as_0_2_0(store)
    (store / "zarr.json").write_text('{"zarr_format": 3, "node_type": "group"}')
    (store / "v/c/0").unlink()
    assert "it is absent" in refused(store)


def test_a_store_with_the_metadata_of_an_old_export_may_leave_chunks_out(tmp_path: Path) -> None:
    encoding = {"v": {"chunks": 1, "compressor": None}}
    xr.Dataset({"v": ("x", [1.0, np.nan])}).to_zarr(tmp_path / "a.zarr", encoding=encoding)
    (tmp_path / "a.zarr/v/1").unlink(missing_ok=True)
    np.testing.assert_array_equal(through(tmp_path / "a.zarr")[0].v, [1, np.nan])


def test_a_stranger_may_leave_chunks_out(tmp_path: Path) -> None:
    array = array_of(tmp_path, "v", {"v": ("x", [1.0, np.nan], {})})
    run(TARN, "export", array, tmp_path / "a.zarr", "--chunks", "x=1")
    xr.open_zarr(tmp_path / "a.zarr", chunks=None).to_zarr(tmp_path / "b.zarr")
    (tmp_path / "b.zarr/v/1").unlink(missing_ok=True)
    np.testing.assert_array_equal(through(tmp_path / "b.zarr")[0].v, [1, np.nan])


@pytest.mark.parametrize(("encoding", "name"), [("latin-1", "Tromsø"), ("shift_jis", "東京")])
def test_text_becomes_utf8(tmp_path: Path, encoding: str, name: str) -> None:
    letters = np.frombuffer(name.encode(encoding) + b"\0junk", "S1")[None]
    main: dict[str, Given] = {"v": ("s", [1.0], {"coordinates": "name"})}
    file = netcdf(tmp_path / "in.nc", main | {"name": ("s n", letters, {})})
    assert "Latin-1" in through(file)[1]
    with netCDF4.Dataset(file, "a") as edited:
        edited["name"].setncattr("_Encoding", encoding)
    result, warnings = through(file)
    assert (list(result["name"]), warnings) == ([name], "")


@pytest.mark.parametrize("room", [1, 500, 3000, 9000, 100_000])
@pytest.mark.parametrize("level", [0, 1])
def test_a_full_disk_fails_an_export_cleanly(tmp_path: Path, room: int, level: int) -> None:
    values = np.random.default_rng(0).random(50_000)
    name = imported(netcdf(tmp_path / "in.nc", {"v": ("x", values, {}), "x": ("x", values, {})}))

    def limit() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (room, room))

    command = [str(word) for word in (TARN, "export", name, tmp_path / "o.nc", "--compress", level)]
    done = subprocess.run(command, preexec_fn=limit, capture_output=True, text=True)
    assert done.returncode == 1 and "disk may be full" in done.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["in.nc"]
