"""An import on the nodes gives what the command gives by itself, with the same checks."""

import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, refusal, run


def day(number: int, values: Any, **attributes: Any) -> xr.DataArray:
    times = "time", [0.0], {"units": f"days since {2000 + number}-01-01"}
    values = np.asarray(values)[None]
    return xr.DataArray(values, {"time": times}, ("time", *"abcd")[: values.ndim], "v", attributes)


def written(folder: Path, days: list[xr.DataArray]) -> list[Path]:
    paths = [folder / f"{k}.nc" for k in range(len(days))]
    for path, one in zip(paths, days):
        one.to_netcdf(path)
    return paths


def check_same_on_both(paths: list[Path], *options: str) -> xr.DataArray:
    """The paths are given as relative ones."""
    results, warnings = [], []
    for site in "here", "nodes":
        words = ["--var", "v", "--as", name := new_name(), "--on", site, *options]
        command = [str(TARN), "import", *(path.name for path in paths), *words]
        done = subprocess.run(command, capture_output=True, cwd=paths[0].parent)
        assert done.returncode == 0, done.stderr
        results.append(tarn.load(tarn.open_dataarray(name)))
        warnings.append(done.stderr)
    xr.testing.assert_identical(*results)
    assert results[0].dtype == results[1].dtype and warnings[0] == warnings[1]
    return results[0]


@pytest.mark.parametrize("options", [[], ["--append"]])
def test_files_of_several_packings_and_tiles(tmp_path: Path, options: list[str]) -> None:
    stored = np.random.default_rng(0).integers(-1, 1000, (12, 700, 900), "i2")
    days = [
        day(k, one, scale_factor=k + 1.0, missing_value=np.int16(-1)).assign_coords(level=k)
        for k, one in enumerate(stored)
    ]
    days = [one.drop_vars("level") if k else one for k, one in enumerate(days)]
    expected = np.where(stored < 0, np.nan, stored * np.arange(1.0, 13)[:, None, None])
    np.testing.assert_array_equal(check_same_on_both(written(tmp_path, days), *options), expected)


def test_stores_of_five_axes(tmp_path: Path) -> None:
    values = np.arange(3 * 120).reshape(3, 2, 3, 4, 5)
    for k, one in enumerate(values):
        day(k, one).transpose("a", ...).to_dataset().to_zarr(tmp_path / f"{k}.zarr")
    assert np.array_equal(check_same_on_both(list(tmp_path.iterdir())), values.swapaxes(0, 1))


@pytest.mark.parametrize(
    "last, words",
    [
        (day(0, [1.0, 2]), "overlap in time"),
        (day(2, np.array([1, 65535], "u2")), "--fill missing or --fill data"),
        (
            day(
                2,
                np.array([500, 1200], "i2"),
                scale_factor=0.1,
                valid_range=np.float32(1000) * np.arange(2, dtype="f4"),
            ),
            "--limits stored or --limits unpacked",
        ),
    ],
)
def test_the_checks_are_the_same(tmp_path: Path, last: xr.DataArray, words: str) -> None:
    paths, name = written(tmp_path, [day(0, [1.0, 2]), day(1, [1.0, 2]), last]), new_name()
    for site in "here", "nodes":
        assert words in refusal("import", *paths, "--var", "v", "--as", name, "--on", site)
    assert not tarn.names(name)


@pytest.mark.parametrize("hidden", [3, 110])
def test_the_command_reads_what_the_nodes_cannot(
    cluster: Path, tmp_path: Path, hidden: int
) -> None:
    paths = written(tmp_path, [day(k, [k + 0.5]) for k in range(120)])
    (cluster / str(hidden)).mkdir()
    paths[:hidden] = [path.rename(cluster / str(hidden) / path.name) for path in paths[:hidden]]
    words = "import", *paths, "--var", "v", "--as", (name := new_name())
    assert "--user-reads" in refusal(*words, "--on", "nodes")
    run(TARN, *words)
    assert np.array_equal(tarn.open(name)[:, 0], np.arange(120) + 0.5)
