"""Runs each example, and checks it against NumPy."""

import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from conftest import BUILD, TARN, imported, run


def example(name: str, *arguments: str) -> str:
    return run(BUILD / f"bin/example-{name}", *arguments)


def exported(name: str, folder: Path) -> xr.DataArray:
    file = folder / f"{Path(name).name}.nc"
    run(TARN, "export", name, file)
    return xr.load_dataarray(file)


@pytest.mark.parametrize("shape", [(2, 3, 41, 80), (5, 33, 81), (150, 200)])
@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_smooth(tmp_path: Path, shape: tuple[int, ...], dtype: str) -> None:
    values = np.random.default_rng(1).normal(10, 1, shape).astype(dtype)
    values[values > 11] = np.nan
    xr.DataArray(values, name="v").to_netcdf(tmp_path / "in.nc")
    name = imported(tmp_path / "in.nc")
    assert "agrees" in example("smooth", name)
    smooth = exported(f"{name}-smooth", tmp_path).values.reshape(shape)
    np.testing.assert_array_equal(np.isnan(smooth), np.isnan(values))
    assert np.nanstd(smooth) < np.nanstd(values) / 2


def test_heat(tmp_path: Path) -> None:
    y, x = np.ogrid[:256, :384]
    heat = np.where((y - 100) ** 2 + (x - 150) ** 2 < 400, 373.0, 273.0)
    for _ in range(1000):
        u = np.pad(heat, 1, "edge")
        heat = heat + 0.2 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * heat)
    assert f"1000: mean {heat.mean():.6f} K, max {heat.max():.6f} K" in example("heat")
    result = exported("heat", tmp_path)
    assert result.dims == ("y", "x")
    np.testing.assert_array_equal(result, heat)


def test_waves(tmp_path: Path) -> None:
    y, x = np.ogrid[-64:64, -128:128]
    fields = np.zeros((3, 128, 256))
    fields[0] = 100 / (100 + y**2 + x**2)
    for _ in range(200):
        up, down, left, right = (np.roll(fields, by, axis) for axis in (1, 2) for by in (1, -1))
        (dh_dx, du_dx, _), (dh_dy, _, dv_dy) = right - left, down - up
        turned = 0.1 / 128 * y * np.stack([0 * fields[0], fields[2], -fields[1]])
        pushed = 0.3 * np.stack([du_dx + dv_dy, dh_dx, dh_dy])
        fields[:, 1:-1] = ((up + down + left + right) / 4 - pushed + turned)[:, 1:-1]
    assert example("waves") == f"highest {fields[0].max():.6f}\n"
    for name, expected in zip("huv", fields):
        np.testing.assert_allclose(exported(f"waves/{name}", tmp_path), expected, atol=1e-13)


def test_climatology(tmp_path: Path) -> None:
    values = np.random.default_rng(2).normal(290, 2, (54, 9, 20)).astype("f4")
    values[values > 292] = np.nan
    values[:, 0, 0] = np.nan
    months = np.arange("2006-01", "2010-07", dtype="M8[M]").astype("M8[ns]")
    field = xr.DataArray(values, {"time": months, "y": range(9), "x": range(20)}, name="v")
    field.to_netcdf(tmp_path / "in.nc")
    name = imported(tmp_path / "in.nc")
    printed = example("climatology", name)

    by_month = field.astype("f8").groupby("time.month")
    anomaly = (by_month - by_month.mean()).drop_vars("month")
    np.testing.assert_allclose(exported(f"{name}-climatology", tmp_path), by_month.mean())
    xr.testing.assert_allclose(exported(f"{name}-anomaly", tmp_path), anomaly)
    assert f"{float(anomaly.max()):+.3f}" in printed

    pytest.importorskip("tarn")  # Builds with sanitizers have no Python package.
    script = Path(__file__).parents[2] / "examples/climatology/anomalies.py"
    printed = run(sys.executable, script, name)
    smoothed = (by_month - by_month.mean()).rolling(time=3, center=True).mean()
    xr.testing.assert_allclose(exported(f"{name}-smoothed", tmp_path), smoothed)
    assert printed.split()[1::3] == [f"{anomaly.std():.3f}", f"{anomaly.quantile(0.99):+.3f}"]


def test_stations() -> None:
    k = np.arange(100_000)
    values = 300 - 0.125 * abs(k * 7919 % 720 - 360) + 0.25 * (k * 104_729 % 1440 % 8)
    assert example("stations") == (
        f"mean {values.mean():.4f} K, coldest {values.min():.3f} K at station {values.argmin()}\n"
    )


def test_histogram() -> None:
    readings = np.add.outer(np.arange(1000) % 100, np.arange(1000) % 100)
    counts = [int(line.split()[3]) for line in example("histogram").splitlines()]
    assert counts == list(np.bincount(readings.ravel() // 20))


def test_search() -> None:
    cells = 0.001 * np.arange(50_000)
    distance = np.sqrt(np.mean((np.sin(1.7 + cells) - np.sin(1.72 + cells)) ** 2))
    assert example("search") == f"day 17 is nearest, at {distance:.6f}\n"


def test_backup(tmp_path: Path) -> None:
    printed = example("backup", str(tmp_path / "backup.nc"))
    assert printed == "Tromsø had 6 mm on the last day. The layout is as it was\n"
    backup = xr.load_dataset(tmp_path / "backup.nc")
    assert backup.snow.sel(time="2026-01-03", station="Bergen") == 2 and backup.rain.units == "mm"


def test_daily(tmp_path: Path) -> None:
    printed = [example("daily", "days") for _ in range(3)]
    assert printed[-1] == "3 days; the last is at 280.50 K\n"
    tarn = pytest.importorskip("tarn")
    days = tarn.open("days")
    new = np.full((2, 181, 360), 300, "f4")
    with pytest.raises(tarn.Error, match="needs new values"):
        days.append(new)
    for times, why in [([2, 3], "repeat"), ([3], "needs 2 new values")]:
        with pytest.raises(tarn.Error, match=why):
            days.append(new, coords={"time": times})
    assert list(days.append(new, coords={"time": [3, 31]}).coords["time"]) == [0, 1, 2, 3, 31]
    result = exported("days", tmp_path)
    assert result.dims == ("time", "lat", "lon") and result.time[-1] == np.datetime64("2026-02-01")
    np.testing.assert_array_equal(result.max(("lat", "lon")), [280, 280.25, 280.5, 300, 300])
