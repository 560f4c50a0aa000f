"""Chains of xarray's operations that are drawn from seeds, against xarray in memory.

TARN_SEEDS sets how many. The values are whole numbers, so that the order of a sum changes little.
"""

import os
import random
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

# A row has 64 lanes, a running total has segments of 8, and a large map has tiles of several rows.
SHAPES = [(70, 181, 130), (65, 9, 129), (72, 257, 64), (3, 33, 65), (130, 63, 7)]
DIMS = ["t", "y", "x"]
FOLDS = ["sum", "mean", "max", "min", "count", "var", "median"]
MOST_ELEMENTS = 4_000_000


@pytest.fixture(scope="module")
def fields() -> list[tuple[xr.DataArray, xr.DataArray]]:
    pairs = []
    for number, shape in enumerate(SHAPES):
        values = np.random.default_rng(number).integers(-99, 100, shape).astype(float)
        values[values == 7] = np.nan
        plain = xr.DataArray(values, dims=DIMS)
        pairs.append((tarn.save(plain, new_name()), plain))
    return pairs


def drawn_step(draw: random.Random, sizes: dict[Any, int], is_first: bool) -> str:
    """An expression in `a`."""
    d = "t" if is_first else draw.choice(list(sizes))
    n, fold = sizes[d], draw.choice(FOLDS)
    k = draw.choice([1, n - 1, draw.randrange(n), draw.randrange(n)]) % n
    window = draw.randint(1, min(n, 4))
    reductions = [f"a.{fold}('{d}')", f"a.fillna(0).argmax('{d}')"]
    if is_first and draw.random() < 0.7:
        return draw.choice(reductions)
    steps = [
        f"a.roll({d}={k})",
        f"a.shift({d}={k // 2 * draw.choice([1, -1])})",
        f"a.pad({d}=({draw.randrange(3)}, 1), mode='{draw.choice(['constant', 'wrap', 'edge'])}')",
        f"xr.concat([a.isel({d}=slice({k}, None)), a.isel({d}=slice({k + 1})) * 2], '{d}')",
        f"a.cumsum('{d}')",
        f"a.isel({d}=slice(None, None, {draw.choice([-1, 2, -3])}))",
        f"a.isel({d}=np.arange({n}) ** 2 % {n})",
        f"a - a.{fold}('{d}')",
        f"a.rolling({d}={window}, min_periods=1).{draw.choice(['sum', 'mean', 'max'])}()",
        f"a.coarsen({d}={window}, boundary='pad').max()",
        f"a.transpose(*{draw.sample(list(sizes), len(sizes))})",
        f"a.where(a.roll({d}=1) > 0.123, 3)",
    ]
    if n > 2:
        steps += [f"a.diff('{d}')"]
        steps += [f"a.assign_coords({d}=np.arange({n}) * 2).differentiate('{d}').drop_vars('{d}')"]
    if len(sizes) > 1:
        steps += [reductions[0], f"a.isel({d}={k})"]
    if len(sizes) < 6:
        steps += [f"xr.concat([a, -a], 'new{len(sizes)}{draw.randrange(10**6)}')"]
    return draw.choice(steps)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TARN_SEEDS", 120))))
def test_a_drawn_chain(fields: list[tuple[Any, Any]], seed: int) -> None:
    draw = random.Random(seed)
    found, expected = draw.choice(fields)
    chain: list[str] = []
    for _ in range(draw.randint(2, 4)):
        if expected.size <= MOST_ELEMENTS:
            chain.append(drawn_step(draw, dict(expected.sizes), not chain))
            found, expected = (
                eval(chain[-1], {"a": a, "np": np, "xr": xr}) for a in (found, expected)
            )
    assert isinstance(found.data, tarn.LazyArray)
    scale = float(abs(expected).fillna(0).max())
    np.testing.assert_allclose(
        tarn.load(found), expected, rtol=0, atol=1e-10 * (1 + scale), err_msg="; ".join(chain)
    )
