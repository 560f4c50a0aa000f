"""Several arrays in one file, compression, chunks, layouts, and variables of over four axes."""

from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr
from conftest import TARN, new_name, refusal, run, stats


def arrays_from(file: Path, *variables: str) -> list[str]:
    names = [f"{new_name()}/{variable}" for variable in variables]
    for variable, name in zip(variables, names, strict=True):
        run(TARN, "import", file, "--var", variable, "--as", name)
    return names


def loaded(file: Path) -> xr.Dataset:
    return xr.load_dataset(file, engine="zarr" if file.is_dir() else "netcdf4")


def weather() -> xr.Dataset:
    tas = np.random.default_rng(1).integers(0, 9, (7, 30, 50)).astype("f4")
    tas[0, 0] = np.nan
    return xr.Dataset(
        {"tas": (("time", "y", "x"), tas), "land": (("y", "x"), np.eye(30, 50, dtype="i2"))},
        {"time": np.arange(7.0), "y": np.arange(30), "x": np.arange(50)},
        {"title": "Weather"},
    )


@pytest.mark.parametrize("ending", ["nc", "zarr"])
@pytest.mark.parametrize("level", [0, 4])
def test_several_arrays_in_chosen_chunks(tmp_path: Path, ending: str, level: int) -> None:
    weather().to_netcdf(tmp_path / "in.nc")
    names, out = arrays_from(tmp_path / "in.nc", "tas", "land"), tmp_path / f"out.{ending}"
    run(TARN, "export", "--chunks", "time=2,y=16", *names, out, "--compress", level)
    result = loaded(out)
    xr.testing.assert_identical(result, weather())
    key = "chunksizes" if ending == "nc" else "chunks"
    assert (result.tas.encoding[key], result.land.encoding[key]) == ((2, 16, 50), (16, 50))
    size = sum(file.stat().st_size for file in (out, *out.glob("*/*")) if file.is_file())
    assert (size < weather().nbytes) == (level > 0)


def test_arrays_that_cannot_share_a_file(tmp_path: Path) -> None:
    weather().to_netcdf(tmp_path / "in.nc")
    tas, land = arrays_from(tmp_path / "in.nc", "tas", "land")
    out = tmp_path / "out.nc"
    assert 'named "tas"' in refusal("export", tas, tas, out)
    for options, message in {
        "--chunks z=1": "no such dimension",
        "--chunks x=0": "0 long",
        "--chunks x": "such as time=1",
        "--compress 10": "from 0 to 9",
    }.items():
        assert message in refusal("export", tas, out, *options.split())
    run(TARN, "set", land, "--coordinate", "x", "units=km")
    assert 'another coordinate "x"' in refusal("export", tas, land, out)
    run(TARN, "set", land, "dimensions=time,z")
    assert "different lengths" in refusal("export", tas, land, out)
    run(TARN, "set", land, "--unset", "dimensions")
    run(TARN, "set", tas, "--unset", "dimensions")
    run(TARN, "export", tas, land, out)
    assert loaded(out).land.dims == ("land_dim_0", "land_dim_1")


@pytest.mark.parametrize("ending", ["nc", "zarr"])
@pytest.mark.parametrize("layout", ["cyclic 4 8", "block_cyclic 3 7", "block 1 50"])
def test_a_backup_keeps_the_layout(tmp_path: Path, ending: str, layout: str) -> None:
    file, dataset = tmp_path / "in.nc", weather()
    dataset.land.attrs["_TarnLayout"] = layout
    dataset.to_netcdf(file)
    for file_name in (f"backup.{ending}", "again.nc"):
        names, file = arrays_from(file, "tas", "land"), tmp_path / file_name
        run(TARN, "export", *names, file)
    xr.testing.assert_identical(loaded(file), dataset)
    with netCDF4.Dataset(file, "a") as edited:
        edited["land"].setncattr("_TarnLayout", "spiral 1 2")
    assert "not a layout" in refusal("import", file, "--var", "land", "--as", new_name())


@pytest.mark.parametrize(
    ("shape", "options"),
    [((3, 4, 2, 5, 6), "--chunks time=3,member=2"), ((2, 3, 4, 2, 90, 100), "--compress 1")],
)
@pytest.mark.parametrize("ending", ["nc", "zarr"])
def test_over_four_axes(tmp_path: Path, shape: Any, options: str, ending: str) -> None:
    dims = ["model", "member", "time", "level", "y", "x"][-len(shape) :]
    coordinates = {dim: np.arange(length) for dim, length in zip(dims, shape, strict=True)}
    expected = xr.DataArray(np.arange(np.prod(shape)).reshape(shape), coordinates, name="v")
    files = [tmp_path / "late.nc", tmp_path / "early.nc"]
    expected.isel(time=slice(1, None)).to_netcdf(files[0])
    expected.isel(time=slice(1)).to_netcdf(files[1])
    name, out = new_name(), tmp_path / f"out.{ending}"
    run(TARN, "import", *files, "--var", "v", "--as", name)
    assert stats(name)["shape"] == [np.prod(shape[:-3]), *shape[-3:]]
    assert "member*time, level" in run(TARN, "stats", name)
    run(TARN, "export", name, out, *options.split())
    xr.testing.assert_identical(loaded(out).v, expected)


@pytest.mark.parametrize("version", [2, 3])
def test_a_changed_bit_in_a_zarr_backup_is_found(tmp_path: Path, version: int) -> None:
    xr.Dataset({"v": ("x", np.random.default_rng(1).random(5000))}).to_netcdf(tmp_path / "a.nc")
    backup = tmp_path / "b.zarr"
    run(TARN, "export", *arrays_from(tmp_path / "a.nc", "v"), backup, "--zarr-version", version)
    chunk = backup / ("v/0" if version == 2 else "v/c/0")
    contents = chunk.read_bytes()
    for place in range(len(contents) // 2, len(contents) // 2 + 4):
        chunk.write_bytes(contents[:place] + bytes([contents[place] ^ 1]) + contents[place + 1 :])
        assert "damaged" in refusal("import", backup, "--var", "v", "--as", new_name())
