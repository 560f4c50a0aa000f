"""xarray's operations on the cluster, each compared with xarray's own in float64."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import tarn
import xarray as xr
from conftest import TARN, imported, new_name, run

Operation = Callable[[Any], Any]
pytestmark = [
    pytest.mark.filterwarnings("ignore::RuntimeWarning"),
    pytest.mark.usefixtures("numpys_arithmetic"),
]


def on_cluster(values: Any, **layout: Any) -> Any:
    array = tarn.create(new_name(), values.shape, values.dtype, **layout)
    array[...] = values
    return tarn.open_dataarray(array.name)


@pytest.fixture(scope="module")
def fields(tmp_path_factory: pytest.TempPathFactory) -> tuple[xr.DataArray, xr.DataArray]:
    """One field, on the cluster and in float64. It has gaps, land, and blocks on every node."""
    random = np.random.default_rng(17)
    values = random.normal(280, 9, (150, 41, 70)).astype("f4")
    values[random.random(values.shape) < 0.05] = values[:, 3:5, 60:] = np.nan
    time = pd.date_range("2001-01-03", periods=160, freq="7D").delete(range(20, 30))
    coords = {"time": time, "lat": np.linspace(80, -80, 41), "lon": np.arange(70) * 5.0, "z": 2.0}
    path = tmp_path_factory.mktemp("field") / "in.nc"
    xr.DataArray(values, coords, ["time", "lat", "lon"], "v", {"units": "K"}).to_netcdf(path)
    return tarn.open_dataarray(imported(path)), xr.load_dataarray(path).astype("f8")


def check(result: Any, expected: Any) -> None:
    assert isinstance(result.data, tarn.LazyArray)
    found = tarn.load(result)
    assert found.dtype.kind == expected.dtype.kind
    xr.testing.assert_allclose(found, expected, rtol=1e-12, atol=0)


def anomalies(a: Any) -> Any:
    return a.groupby("time.month") - a.groupby("time.month").mean()


def in_place(a: Any) -> Any:
    b = a.copy()
    b -= 3
    return a * b


def iterated(a: Any) -> Any:
    """As a tree, this would have 2^60 nodes."""
    a = a[:2]
    for _ in range(60):
        a = a + a / 7
    return a


STATIONS = xr.DataArray([29, 0, 7, 7], dims="station")
OPERATIONS: dict[str, Operation] = {
    "arithmetic": lambda a: ((a - 273.15) * 1.8 + 32 / a**2) * abs(-a) ** 0.3,
    "functions": lambda a: np.hypot(np.log(a), np.sqrt(a)) + np.exp(a / 100) * np.cos(a.lat / 60),
    "remainders": lambda a: (a - 280) // 0.7 + (a - 280) % -3 + a.round(1),
    "logic": lambda a: (a > 280) & ~(a >= 285.1) | a.isnull() ^ a.lon.isin([5, 15]),
    "integers": lambda a: a.fillna(0).astype("i2") * 200 // a.count("time").astype("i2"),
    "in place": in_place,
    "iterated": iterated,
    "large operand": lambda a: a * np.arange(a.size).reshape(a.shape),
    "where": lambda a: a.where(a > 275).where(a.lat < 30, -1).clip(0, 290),
    "where, dropping": lambda a: a.where((a > 313) & (a.lon < 100), drop=True),
    "choice": lambda a: xr.where(a > a.mean("lon"), a, a.max("time")).fillna(a.min()),
    "selection": lambda a: a.sel(time="2002", lat=slice(40, -3))[::-2, [4, 1, 1], 3:].T,
    "box": lambda a: a[4:9, 7, 30:],
    "points": lambda a: (a * 2).isel(time=STATIONS, lon=STATIONS),
    "points in the middle": lambda a: a.isel(lat=STATIONS, lon=STATIONS),
    "nothing": lambda a: a[:0].sum("time") + a[:, :0].mean("lat"),
    "reindexing": lambda a: a.reindex(lat=[80, 1, -80]) + a.sortby("lat")[:, 1:],
    "shifts": lambda a: a.diff("time") + a.shift(lon=-3) * a.roll(lat=5),
    "padding": lambda a: a.pad(lon=2, mode="wrap").pad(time=(1, 0)).drop_vars("time"),
    "joins": lambda a: xr.concat([a[:3], a[-2:] + 1], "time").stack(cell=["lat", "lon"]),
    "reductions": lambda a: a.sum("time") + a.mean("lat") + a.max("lon") + a.count(["lat", "lon"]),
    "not skipping": lambda a: a.sum("lat", skipna=False) + a.min("lat", skipna=False),
    "products": lambda a: (a / 280).prod("time") + a.sum("time", min_count=143),
    "any and all": lambda a: (a > 300).any("time") ^ (a > 255).all("lat"),
    "std": lambda a: a.std("time") + a.var("lon", ddof=1) + a[:1].std("time", ddof=1).fillna(5),
    "places": lambda a: a.fillna(0).argmax("time") + a.argmin("lat"),
    "weighted": lambda a: a.weighted(np.cos(np.deg2rad(a.lat))).mean(["lat", "lon"]),
    "quantiles": lambda a: a[:, :8].quantile([0, 0.1, 0.95, 1], "time"),
    "quantile of all": lambda a: a.quantile(0.99) + a.median(["lat", "lon"]),
    "quantile methods": lambda a: sum(
        a[:, 5:9].quantile(0.3, "lon", method=method, skipna=False)
        for method in ("lower", "higher", "midpoint", "nearest")
    ),
    "long reductions": lambda a: a.mean() + a.std(ddof=1) + a.sum() / a.count() + a.max(),
    "long axis": lambda a: a.stack(all=["time", "lon"]).pad(all=9000, mode="wrap").var("all"),
    "climatology": lambda a: a.groupby("time.month").mean(),
    "seasons": lambda a: a.groupby("time.season").std("time"),
    "grouped quantile": lambda a: a[:, :4].groupby("time.year").quantile(0.9),
    "grouped map": lambda a: a.groupby("time.year").map(lambda year: year / year.mean("time")),
    "bins": lambda a: a.groupby_bins("lat", [-90, -20, 20, 90]).mean(),
    "anomalies": anomalies,
    "spread of anomalies": lambda a: anomalies(a).std("time"),
    "resample": lambda a: a.resample(time="MS").mean(),
    "resample, counting": lambda a: (a > 285).resample(time="QS-DEC").sum(),
    "upsample": lambda a: a[:5].resample(time="1D").ffill(),
    "rolling": lambda a: a.rolling(time=9, center=True, min_periods=6).mean(),
    "rolling std": lambda a: a[:40].rolling(time=4).std() + a[:40].rolling(lon=3).max(),
    "rolling in two axes": lambda a: a[:9].rolling(lat=3, lon=2, min_periods=1).mean(),
    "rolling anomalies": lambda a: abs(anomalies(a)).rolling(time=5, min_periods=1).mean(),
    "windows": lambda a: a[:6].rolling(time=2, lon=2).construct(time="s", lon="t"),
    "running totals": lambda a: a.cumsum("time")
    + (a / 280).cumprod("lon")
    + (a > 280).cumsum("lat"),
    "totals of each year": lambda a: a.groupby("time.year").map(lambda year: year.cumsum("time")),
    "totals, not skipping": lambda a: a[:9].cumsum("time", skipna=False),
    "derivatives": lambda a: a.differentiate("lon")
    + 1e4 * a.differentiate("time", datetime_unit="D") ** 2,
    "covariance": lambda a: xr.cov(a, a + a.shift(time=1), "time"),
    "without NaN": lambda a: a.copy(data=np.nan_to_num((1 / (a // 280)).data, nan=-1, posinf=7)),
    "sums that cancel": lambda a: (a - a.mean("lon")).sum("lon") + (a - a.mean("lat")).sum("lat"),
    "coarsen": lambda a: a.coarsen(lat=4, lon=7, boundary="pad").mean(),
}


@pytest.mark.parametrize("name", OPERATIONS)
def test_an_operation(fields: tuple[Any, Any], name: str) -> None:
    field, model = fields
    with xr.set_options(use_flox=False):
        expected = OPERATIONS[name](model)
    check(OPERATIONS[name](field), expected)


TILED: dict[str, Operation] = {
    "moments": lambda a: a.mean("t") + a.std("t") * a.count("t"),
    "extremes": lambda a: a.max("t") + a.fillna(0).argmin("t") + (a / 280).prod("t"),
    "quantile": lambda a: a.fillna(0).quantile(0.3, "t"),
    "shifted": lambda a: (a - a.shift(y=1) + a.roll(x=7) + a.shift(t=1)).sum("t"),
    "listed": lambda a: a[:, np.arange(330) ** 2 % 330].sum("t") + a[..., ::-1].sum("t").values,
    "listed columns": lambda a: a[..., np.arange(410) ** 2 % 410].mean("t"),
    "weighted": lambda a: (a * np.cos(np.arange(330.0))[:, None]).transpose().mean("t"),
    "joined": lambda a: xr.concat([a.sum("t")[:101], a.max("t")[7:]], "y").roll(x=3),
    "along rows": lambda a: (a - a.mean("x")).sum("x") + a.std("x") + a.max("x"),
    "windows": lambda a: a[:, :40].rolling(t=40, center=True, min_periods=1).mean(),
    "nested": lambda a: a.coarsen(t=8).mean().max("t"),
}


@pytest.fixture(scope="module")
def wide() -> tuple[xr.DataArray, xr.DataArray]:
    """Its map is large enough for a reduction's tiles to have several rows."""
    values = np.random.default_rng(5).normal(280, 9, (72, 330, 410)).astype("f4")
    values[values > 300] = np.nan
    dims = ["t", "y", "x"]
    return on_cluster(values, dims=dims), xr.DataArray(values.astype("f8"), dims=dims)


@pytest.mark.parametrize("name", TILED)
def test_a_reduction_by_tiles(wide: tuple[Any, Any], name: str) -> None:
    check(TILED[name](wide[0]), TILED[name](wide[1]))


def test_a_choice_between_dates(fields: tuple[Any, Any]) -> None:
    """Newer versions of xarray make one in idxmax()."""
    dates = np.array(["2001-01-01", "NaT"], "M8[ns]")
    found, expected = (np.where(a[0].data > 280, dates[0], dates[1]) for a in fields)
    np.testing.assert_array_equal(found, expected)


def test_indexing_is_numpys() -> None:
    model = np.arange(360).reshape(3, 4, 5, 6)
    array = on_cluster(model).data
    rows, mask = np.array([[2], [0]]), np.array([True, False, True, True])
    keys = [
        np.s_[None, 1, ..., ::-4, None],
        np.s_[rows, :, [1, 4, 2]],
        np.s_[:, rows, [1, 4, 2], 1:],
        np.s_[1, :, [3, 3], None],
        np.s_[..., mask, 0, -1],
        np.s_[model[..., 0] % 7 == 0],
        np.s_[2, 3, 4, 5],
    ]
    for key in keys:
        assert array[key].shape == model[key].shape
        np.testing.assert_array_equal(np.asarray(array[key]), model[key])
    for shape in [(12, 30), (2, 1, 6, 3, 10), (-1,)]:
        np.testing.assert_array_equal(np.asarray(array.T.reshape(shape)), model.T.reshape(shape))


@pytest.mark.parametrize("distribution", ["block", "block_cyclic", "cyclic"])
def test_the_layout_changes_no_bit(distribution: str) -> None:
    values = np.random.default_rng(2).normal(size=(20000, 3))
    block = () if distribution == "cyclic" else (700, 2)
    first, other = on_cluster(values), on_cluster(values, distribution=distribution, block=block)
    assert np.array_equal(*((a - a.mean("dim_0")).values for a in (first, other)))


def test_a_quantile_of_more_than_one_thread_holds() -> None:
    values = np.random.default_rng(3).normal(size=(2050, 2050)).astype("f4")
    values[0, :3] = np.nan, -np.inf, np.inf
    found = float(on_cluster(values).quantile(0.123))
    assert found == np.nanquantile(values.astype("f8"), 0.123)


def test_a_result_is_saved_with_its_coordinates(fields: tuple[Any, Any], tmp_path: Path) -> None:
    field, model = fields
    attributes = {"units": "K", "range": np.array([1, 2], "i2"), "notes": ["a", "b"]}
    name = new_name()
    saved = tarn.save(anomalies(field).assign_attrs(attributes), name)
    check(saved, anomalies(model))
    run(TARN, "export", name, tmp_path / "out.nc")
    xr.testing.assert_identical(xr.load_dataarray(tmp_path / "out.nc"), tarn.load(saved))
    np.testing.assert_equal(saved.attrs, attributes)
    seasons = [a.groupby("time.season").mean() for a in fields]
    check(tarn.save(seasons[0], new_name()), seasons[1])
    with pytest.raises(tarn.Error, match="exists"):
        tarn.save(field, name)
    with pytest.raises(ValueError, match="float"):
        tarn.save(field.mean(), new_name())


def test_a_dataset(fields: tuple[Any, Any], tmp_path: Path) -> None:
    def summary(a: Any) -> Any:
        both = xr.Dataset({"t": a, "u": a[:, 0].drop_vars("lat") / 2}).resample(time="YS").mean()
        return both.assign(hot=both.t > 281).assign_attrs(title="Years")

    saved = tarn.save(summary(fields[0]), new_name())
    assert saved.title == "Years"
    for name, expected in summary(fields[1]).items():
        check(saved[name], expected)
    (saved * 2).to_netcdf(tmp_path / "out.nc")
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "out.nc"), tarn.load(saved * 2))


def test_nothing_large_is_read_unasked() -> None:
    array = tarn.create(new_name(), (10**4, 10**4, 10**4), dims=["t", "y", "x"])  # 8 TB.
    array[5, 9999, 7] = 3
    vast = tarn.open_dataarray(array.name)
    result = (vast + 1).rolling(t=2).mean()
    assert "on the cluster" in repr(result) + result._repr_html_()
    assert float(result[6, -1, 7]) == 2.5
    assert vast[np.arange(10**4) % 12].shape == vast.shape
    with pytest.raises(ValueError, match="tarn.load"):
        result.values
    with pytest.raises(TypeError, match="unique does not run on the cluster"):
        np.unique(vast[:2, :2, :2].data)
    with pytest.raises(TypeError, match="assigned"):
        vast[0] = 1
    assert tarn.load(vast[0, :1700]).values.nbytes > 128 << 20
    with pytest.warns(UserWarning, match="tarn.open_dataset"):
        xr.open_dataarray(array.name, engine="tarn")[0, :1700].mean()


def test_no_digit_of_an_integer_is_lost() -> None:
    array = on_cluster(np.array([3, 2**53 + 1]))
    assert list(array.values) == [3, 2**53 + 1]
    for result in (array + 1, array[:1] * 2**52, (array[:1] * np.nan).astype(int)):
        with pytest.raises(tarn.Error, match="integers only below"):
            result.values
    small = on_cluster(np.array([2, 3]))
    cancelling = on_cluster(np.array([2**53 - 1, 2**53 - 2, 2, 1 - 2**53, 1 - 2**53]))
    for work in (
        lambda: tarn.save(xr.DataArray([1, 2**53 + 1]), new_name()),
        lambda: ((2**62 + 1) % small).values,
        lambda: cancelling.sum().values,
        lambda: (small**-1).values,
    ):
        with pytest.raises(tarn.Error, match="integers only below"):
            work()
    assert int((small**2 - 2**51).sum()) == 13 - 2**52
    assert list((small / 2 * 10**18).values) == [1e18, 1.5e18]


def test_a_float32_is_compared_with_a_number_as_in_numpy() -> None:
    values = np.array([0.1, -999.9, 1e20, 0.3], "f4")
    operations: list[Operation] = [
        lambda a: a > 0.1,
        lambda a: -999.9 == a,
        lambda a: a.where(a != 1e20),
        lambda a: a.fillna(0) <= 0.3,
        lambda a: a.isin([-999.9, 1e20, 1e300]),
        lambda a: a.isin(0.1),
        lambda a: a.isin(a.notnull()[:1] * 0.1),
    ]
    for operation in operations:
        check(operation(on_cluster(values)), operation(xr.DataArray(values)))


def test_a_median_may_be_infinite() -> None:
    values = np.array([[1, np.inf], [-np.inf, 1], [np.inf, np.inf], [-np.inf, np.inf]])
    check(on_cluster(values).median("dim_1"), xr.DataArray(values).median("dim_1"))


@pytest.mark.parametrize("method", ["linear", "lower", "higher", "midpoint", "nearest"])
def test_quantiles_beside_infinities_are_numpys(method: Any) -> None:
    choices = [-np.inf, -1e308, -0.1, 0.10000001, 3, np.inf, np.nan]
    values = np.random.default_rng(4).choice(choices, (300, 4))
    found, plain = on_cluster(values), xr.DataArray(values)
    for skips in True, False:
        options: Any = {"method": method, "skipna": skips}
        check(*(a.quantile([0, 0.3, 0.5, 1], "dim_1", **options) for a in (found, plain)))


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_roots_and_bounds_that_are_not_finite() -> None:
    values = np.array([-np.inf, -1, 4, np.inf])
    both = on_cluster(values), xr.DataArray(values)
    check(*(a**0.5 for a in both))
    check(*(a ** np.array(0.5) for a in both))
    check(*(a.clip(0, a.mean()) for a in both))
    check(*(a.clip(np.nan, 3) for a in both))


@pytest.mark.parametrize(
    "operation", [np.bitwise_and, np.bitwise_or, np.logical_or, np.less, np.add, np.fmax]
)
@pytest.mark.parametrize("dtype", [bool, "i4"])
def test_masked_cells_of_an_operand_stay_missing(operation: Any, dtype: Any) -> None:
    values = np.array([0, 1, 0, 1, 0, 1])
    masked: Any = np.ma.masked_array([0, 0, 1, 1, 1, 0], [1, 1, 1, 0, 0, 0], dtype)
    both = on_cluster(values), xr.DataArray(values)
    check(*(operation(a.astype(dtype), masked).astype(float) for a in both))
    check(*(a.where(operation(masked, a.astype(dtype))) for a in both))


def test_a_median_is_the_mean_of_two() -> None:
    values = np.array([[-1e308, 1e308], [-0.1, 0.10000001], [-0.3, 0.3 + 1e-15]])
    check(on_cluster(values).median("dim_1"), xr.DataArray(values).median("dim_1"))


def test_long_quantiles_beside_infinities() -> None:
    values = np.ones((2050, 2050), "f4")
    values[1025:] = 2
    values[0, 0] = -np.inf
    found, plain = on_cluster(values), xr.DataArray(values).astype("f8")
    check(*(a.quantile([0, 1]) + a.median() for a in (found, plain)))


@pytest.mark.parametrize("dtype", ["u1", "i4", "i8"])
def test_a_rolling_mean_of_integers(dtype: str) -> None:
    values = np.array([[1, 0], [2, 5], [4, 0], [3, 1], [7, 2]], dtype)
    both = on_cluster(values), xr.DataArray(values)
    check(*(a.rolling(dim_0=2).mean() for a in both))
    check(*((a > 1).sum("dim_1").rolling(dim_0=3, center=True).mean() for a in both))
    with pytest.raises(tarn.Error, match="integers"):
        tarn.load(1 / both[0].where(both[0] > 1).astype(int))


def test_a_shifted_mask_combines_with_others() -> None:
    values = np.array([290.0, 301, 302, 295, 303, 304])
    found, plain = on_cluster(values), xr.DataArray(values)
    operations: list[Callable[[Any, Any], Any]] = [
        lambda hot, before: before & hot,
        lambda hot, before: hot & ~before,
        lambda hot, before: ~before,
        lambda hot, before: (hot | before) ^ before[::-1],
        lambda hot, before: before.shift(dim_0=1).fillna(True) & before & True,
    ]
    for operation in operations:
        results = [
            operation(a > 300, (a > 300).shift(dim_0=1).fillna(False)) for a in (found, plain)
        ]
        check(results[0], results[1].astype(float))
    for gaps in (found > 300).shift(dim_0=1), (found > 300).shift(dim_0=1).fillna(0.5):
        with pytest.raises(tarn.Error):
            tarn.load(gaps & (found > 0))
    with pytest.raises(TypeError):
        found & (found > 0)


@pytest.mark.parametrize("step", ["24h", "12h", "7min"])
def test_saved_times_are_not_rounded_to_their_old_type(step: str) -> None:
    days = xr.DataArray([1.0, 2], {"time": pd.date_range("1850-01-01", periods=2)})
    times = pd.date_range("2100-01-01", periods=9, freq=step)
    finer = tarn.save(days, new_name()).reindex(time=times, method="nearest")
    saved = tarn.save(finer, new_name())
    np.testing.assert_array_equal(saved.time, times)
    assert step == "7min" or saved.time.encoding["units"].startswith("days since 1850-01-01")


def test_what_is_saved_is_not_packed() -> None:
    field = xr.DataArray([100, -9999], {"x": [0.5, 1.5]})
    field.x.encoding.update(dtype="i2", scale_factor=0.5, _FillValue=-1)
    name = new_name()
    for attributes in ({"scale_factor": 0.01}, {"_FillValue": -9999}):
        with pytest.raises(ValueError, match="decode_cf"):
            tarn.save(field.assign_attrs(attributes), name)
    tarn.save(field, name)
    assert list(tarn.open(name).coords["x"]) == [0.5, 1.5]


@pytest.mark.parametrize("dtype", ["i1", "f4"])
def test_an_array_like_a_mask_holds_numbers(dtype: str) -> None:
    name = new_name()
    assert tarn.save(xr.DataArray([True, False]), name).dtype == bool
    array = tarn.create(new_name(), 2, dtype, like=tarn.open(name))
    array[:] = [0, 7]
    assert list(tarn.open_dataarray(array.name).values) == [0, 7]
