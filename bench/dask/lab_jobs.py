"""A climate lab's ordinary jobs, and invented data for them."""

from collections.abc import Callable
from typing import Any, NamedTuple

import dask.array
import numba
import numpy as np
import pandas as pd
import xarray as xr


class Job(NamedTuple):
    function: Callable[[Any], Any]
    data: str
    saved: bool
    atol: float
    odd: float  # In float32, this share of values may fall on another side of a threshold.


JOBS: dict[str, Job] = {}


def job(
    data: str, saved: bool = False, atol: float = 2e-3, odd: float = 0.0
) -> Callable[[Callable[[Any], Any]], None]:
    return lambda one: JOBS.update({one.__name__: Job(one, data, saved, atol, odd)})


def in_series(a: Any) -> Any:
    """Whole time series in each chunk, for an array that has chunks."""
    return a.chunk(time=-1, lat=10) if a.chunks else a


def stations(count: int) -> dict[str, xr.DataArray]:
    places = np.random.default_rng(1).uniform((-80, 1), (80, 358), (count, 2)).T
    return {name: xr.DataArray(p, dims="station") for name, p in zip(("lat", "lon"), places)}


@job("daily", saved=True)
def anomalies(ds: Any) -> Any:
    days = ds.tas.groupby("time.dayofyear")
    return (days - days.mean()).astype("float32")


@job("daily")
def warmest_month(ds: Any) -> Any:
    return (ds.tas - 273.15).rolling(time=31, center=True).mean().resample(time="YS").max()


@job("daily", odd=1e-3)
def heatwaves(ds: Any) -> Any:
    """Days in each year that end three days above that date's 90th percentile."""

    def count(tas: Any) -> Any:
        around = tas.rolling(time=5, center=True).construct("window")
        days = around.isel(time=slice(2, -2)).groupby("time.dayofyear")
        limit = days.map(lambda day: day.quantile(0.9, ["time", "window"], skipna=False))
        hot = tas.groupby("time.dayofyear") > limit.drop_vars("quantile")
        third = hot & hot.shift(time=1, fill_value=False) & hot.shift(time=2, fill_value=False)
        return third.resample(time="YS").sum()

    years = ds.tas.sel(time=ds.time.dt.dayofyear == 1).astype(int)
    return in_series(ds.tas).map_blocks(count, template=in_series(years))


@job("daily")
def percentiles(ds: Any) -> Any:
    return in_series(ds.tas).quantile([0.05, 0.5, 0.95], "time")


@job("daily", odd=1e-3)
def degree_days(ds: Any) -> Any:
    """The days that each year takes to gather 500 degree days."""
    warmth = (ds.tas - 278.15).clip(min=0)
    return warmth.groupby("time.year").map(lambda year: (year.cumsum("time") < 500).sum("time"))


@job("daily")
def global_mean(ds: Any) -> Any:
    return ds.tas.weighted(np.cos(np.deg2rad(ds.lat))).mean(("lat", "lon"))


@job("daily")
def region_means(ds: Any) -> Any:
    region = ((ds.lat + 90) // 18 * 20 + (ds.lon + ds.lat) % 360 // 18).astype(int)
    return ds.tas.groupby(region.rename("region")).mean()


def days_of(ds: Any) -> Any:
    """In the data's chunks, or Dask would make the whole fitted line as one."""
    day = (ds.time - ds.time.mean()) / np.timedelta64(1, "D")
    return day.chunk(time=ds.chunksizes["time"]) if ds.chunks else day


@job("daily")
def detrend(ds: Any) -> Any:
    day = days_of(ds)
    line = ds.tas.assign_coords(time=day.values).polyfit("time", 1, skipna=False)
    return (ds.tas - xr.polyval(day, line.polyfit_coefficients)).std("time")


@job("daily")
def detrend_by_hand(ds: Any) -> Any:
    day = days_of(ds)
    return (ds.tas - day * xr.cov(ds.tas, day, "time") / day.var(ddof=1)).std("time")


@numba.njit  # type: ignore[misc]
def longest_run(series: Any, limit: float) -> int:
    longest = run = 0
    for value in series:
        run = run + 1 if value > limit else 0
        longest = max(longest, run)
    return longest


@job("daily")
def own_function(ds: Any) -> Any:
    options: Any = dict(vectorize=True, dask="parallelized", output_dtypes=[int])
    cores: list[list[str]] = [["time"], []]
    return xr.apply_ufunc(longest_run, in_series(ds.tas), 290.0, input_core_dims=cores, **options)


@job("daily")
def spectrum(ds: Any) -> Any:
    waves = xr.apply_ufunc(
        np.fft.rfft, ds.tas, input_core_dims=[["lon"]], output_core_dims=[["wave"]], dask="allowed"
    )
    return np.log((abs(waves) ** 2).mean("time"))


@job("daily", saved=True)
def regrid_bilinear(ds: Any) -> Any:
    return ds.tas.interp(lat=np.arange(-88.5, 89, 1.5), lon=np.arange(1, 359, 1.5)).astype(
        "float32"
    )


def overlaps(old: Any, width: float, name: str) -> Any:
    """The share of each new cell that each old one, a degree wide, covers."""
    centres = np.arange(float(old[0]) - 0.5 + width / 2, float(old[-1]), width)
    new = xr.DataArray(centres, coords={name: centres})
    return (((width + 1) / 2 - abs(new - old)).clip(0, 1) / width).astype("float32")


@job("daily", saved=True)
def regrid_by_weights(ds: Any) -> Any:
    narrow = xr.dot(ds.tas, overlaps(ds.lon, 2.5, "x"), dim="lon", optimize=True)
    return xr.dot(narrow, overlaps(ds.lat, 2.5, "y"), dim="lat", optimize=True).astype("float32")


@job("daily")
def stations_bilinear(ds: Any) -> Any:
    return ds.tas.interp(**stations(2000))


@job("daily")
def stations_nearest(ds: Any) -> Any:
    return ds.tas.sel(**stations(2000), method="nearest")


@job("daily")
def eofs(ds: Any) -> Any:
    """The singular values of the monthly means."""
    months = ds.tas.resample(time="MS").mean()
    table = (months - months.mean("time")).stack(cell=("lat", "lon")).T
    table = table.chunk(time=-1, cell=8100) if table.chunks else table
    values = np.linalg.svd(table.data, full_matrices=False)[1]
    return np.log(xr.DataArray(values[:10], dims="mode"))


@job("daily")
def eofs_by_hand(ds: Any) -> Any:
    """Two rounds of subspace iteration for ten modes of the daily values."""
    field = ds.tas - ds.tas.mean("time").as_numpy()
    start = np.random.default_rng(2).normal(size=(ds.sizes["time"], 10)).astype("float32")
    pcs = xr.DataArray(start, dims=("time", "mode"))
    for _ in range(2):
        maps = xr.dot(field, pcs, dim="time", optimize=True).as_numpy()
        back = xr.dot(field, maps, dim=("lat", "lon"), optimize=True).values
        vectors, values, _ = np.linalg.svd(back, full_matrices=False)
        pcs = pcs.copy(data=vectors)
    return np.log(xr.DataArray(values[:3], dims="mode"))


@job("daily", saved=True)
def maps_to_series(ds: Any) -> Any:
    return in_series(ds.tas).transpose("lat", "lon", "time")


@job("daily", saved=True)
def fill_gaps(ds: Any) -> Any:
    return ds.tas.where(ds.tas % 1 > 0.1).ffill("time")


@job("daily")
def diffusion(ds: Any) -> Any:
    """Twelve steps of a toy model, from a month of maps."""
    t = ds.tas.isel(time=slice(30))
    for _ in range(12):
        t = 0.6 * t + 0.1 * (t.roll(lon=1) + t.roll(lon=-1) + t.roll(lat=1) + t.roll(lat=-1))
    return t


@job("levels")
def eddy_fluxes(ds: Any) -> Any:
    """The terms of the transformed Eulerian mean."""
    zonal = ds.mean("lon")
    eddy = ds - zonal
    fluxes = zonal.assign(uv=(eddy.u * eddy.v).mean("lon"), vt=(eddy.v * eddy.t).mean("lon"))
    return fluxes.resample(time="D").mean()


@job("levels")
def vorticity(ds: Any) -> Any:
    return (ds.v.differentiate("lon") - ds.u.differentiate("lat")).std("time")


@job("levels")
def pressure_levels(ds: Any) -> Any:
    return ds.interp(level=[925, 850, 500, 250]).mean("time")


@job("ensemble")
def ensemble_score(ds: Any) -> Any:
    """The continuous ranked probability score of the other members against the first."""
    truth, members = ds.t.isel(member=0, drop=True), ds.t.isel(member=slice(1, None))
    spread = abs(members - members.rename(member="other")).mean(("member", "other"))
    return (abs(members - truth).mean("member") - spread / 2).mean(("time", "lon"))


@job("ensemble", saved=True)
def ensemble_departures(ds: Any) -> Any:
    return (ds.t - ds.t.mean("member")).astype("float32")


def invented(name: str, scale: float) -> xr.Dataset:
    """Seasons, a wave, a trend and noise, in steps of 1/256 as packed files have."""

    def field(seed: int, mean: float, chunks: Any, **axes: Any) -> Any:
        axes |= dict(lat=np.arange(-89.5, 90), lon=np.arange(0.5, 360))
        shape, chunks = tuple(map(len, axes.values())), (*chunks, -1, -1)
        noise = dask.array.random.default_rng(seed).standard_normal(shape, chunks=chunks)
        a: Any = xr.DataArray(noise.astype("float32"), coords=axes)
        day = ((a.time - a.time[0]) / np.timedelta64(1, "D")).chunk(time=a.chunksizes["time"])
        y, x = np.deg2rad(a.lat), np.deg2rad(a.lon)
        season = mean + 20 * np.cos(2 * y) - 12 * np.sin(y) * np.cos(day / 58.13) + day / 3000
        a = 2 * a + season.astype("float32") + (3 * np.sin(5 * x - day / 2)).astype("float32")
        return (a * 256).round() / 256

    def times(count: int, step: str) -> Any:
        return pd.date_range("2001-01-01", periods=round(count * scale), freq=step)

    if name == "daily":
        return xr.Dataset({"tas": field(0, 275, [100], time=times(3652, "D"))})
    levels = np.linspace(1000, 100, 10)
    if name == "levels":
        axes: Any = dict(time=times(128, "6h"), level=levels)
        return xr.Dataset(
            {v: field(m, m, [8, -1], **axes) for v, m in dict(u=9, v=1, t=250).items()}
        )
    axes = dict(member=np.arange(10), time=times(40, "D"), level=levels)
    return xr.Dataset({"t": field(4, 250, [-1, 1, 2], **axes)})
