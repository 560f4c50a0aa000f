"""The package, against NumPy."""

import collections
import pickle
import runpy
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tarn
from conftest import new_name

TYPES = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"]


def holding(values: Any, **options: Any) -> tarn.Array:
    array = tarn.create(new_name(), values.shape, values.dtype, **options)
    array[...] = values
    return array


def random_key(random: np.random.Generator, shape: tuple[int, ...]) -> tuple[Any, ...]:
    points = random.choice([0, 3, 40])
    key: list[Any] = []
    for extent in shape:
        start, stop = (int(end) for end in random.integers(-extent - 2, extent + 2, 2))
        parts = [
            int(random.integers(-extent, extent)),
            slice(None),
            slice(start, stop),
            slice(start, None, int(random.choice([-5, -1, 1, 2, 9]))),
            random.integers(-extent, extent, points),
            random.integers(-extent, extent, (2, points)).tolist(),
        ]
        key.append(parts[random.integers(len(parts))])
    if random.random() < 0.3:
        at = random.integers(len(key))
        key[at : at + random.integers(3)] = [...]
    if random.random() < 0.2:
        key.insert(random.integers(len(key)), None)
    return tuple(key)


@pytest.mark.parametrize(
    ("shape", "options"),
    [
        ((1000,), {"block": (7,)}),
        ((33, 50), {"distribution": "cyclic"}),
        ((9, 20, 31), {"distribution": "block_cyclic", "block": (2, 3, 8)}),
        ((4, 5, 13, 17), {}),
    ],
)
def test_random_indices(shape: tuple[int, ...], options: dict[str, Any]) -> None:
    random = np.random.default_rng(len(shape))
    model = random.normal(size=shape)
    array = holding(model, **options)
    for _ in range(80):
        key = random_key(random, shape)
        expected, found = model[key], array[key]
        assert (type(found), found.shape) == (type(expected), expected.shape), key
        assert np.array_equal(found, expected), key
        model[key] = array[key] = random.normal(size=expected.shape[random.integers(3) :])
        assert np.array_equal(array, model), key


def test_masks_and_many_points() -> None:
    model = np.arange(1500 * 1500, dtype="i4").reshape(1500, 1500)
    array = holding(model)
    rows, columns = np.random.default_rng(0).integers(0, 1500, (2, 5000))
    for key in (model % 1001 == 0, (rows, columns), (model[:, 0] % 7 == 0, 3), np.s_[:, ::2]):
        assert np.array_equal(array[key], model[key])
        array[key] = model[key] = -model[key] - 1
    assert np.array_equal(array, model)


@pytest.mark.parametrize("dtype", TYPES)
def test_every_type(dtype: str) -> None:
    model = np.arange(100, 112, dtype=dtype).reshape(3, 4)
    array = tarn.open(holding(model).name)
    assert array.dtype == dtype
    assert array.fetch_add((1, -1), 2) == 107
    assert array.compare_exchange((1, 3), 107, 5) == (False, 109)
    assert array.compare_exchange((1, 3), 109, 107) == (True, 109)
    assert np.array_equal(array, model)
    assert array.sum() == 1266
    assert np.array_equal(array.sum(0), model.sum(0))
    assert array.max(1).dtype == dtype


@pytest.mark.parametrize("axis", [None, 0, -1, (0, 2), (1, 2), (0, 1, 2), ()])
def test_reductions(axis: Any) -> None:
    model = np.random.default_rng(5).normal(size=(40, 21, 33)).astype("f4")
    model[model > 1] = model[:, 3, 4] = model[7] = np.nan
    array = holding(model, block=(16, 8, 8), dims=["t", "y", "x"])
    wide = model.astype("f8")
    with warnings.catch_warnings(action="ignore"):  # About slices that are all NaN.
        np.testing.assert_allclose(array.sum(axis), np.nansum(wide, axis), rtol=1e-12)
        np.testing.assert_allclose(array.mean(axis), np.nanmean(wide, axis), rtol=1e-12)
        np.testing.assert_array_equal(array.min(axis), np.nanmin(model, axis))
        np.testing.assert_array_equal(array.max(axis), np.nanmax(model, axis))
    np.testing.assert_array_equal(array.count(axis), np.sum(~np.isnan(model), axis))
    np.testing.assert_array_equal(array.count(["x", "t"]), array.count((0, 2)))


def test_sums_are_exact() -> None:
    assert list(holding(np.array([[1e100, 1, -1e100]] * 2)).sum(1)) == [1, 1]


def test_threads_share_a_counter() -> None:
    counter = tarn.create(new_name(), 1, "i8")
    with ThreadPoolExecutor(8) as pool:
        assert sorted(pool.map(lambda _: counter.fetch_add(0, 1), range(200))) == list(range(200))


def test_names() -> None:
    name = new_name()
    array = tarn.create(name, (2, 0), dims=["a", "b"], attrs={"units": "K"})
    copy = pickle.loads(pickle.dumps(array))
    assert (copy.shape, copy.dims, copy.attrs) == ((2, 0), ("a", "b"), {"units": "K"})
    assert copy[...].shape == (2, 0) and list(copy.sum("b")) == [0, 0]
    with pytest.raises(tarn.Error, match=name):
        tarn.create(name, 1)
    tarn.rename(name, name + "2")
    assert tarn.names(name) == [name + "2"]
    assert tarn.remove(name + "2") and not tarn.remove(name + "2")
    with pytest.raises(tarn.Error, match=name):
        tarn.open(name)


def test_bad_input_writes_nothing() -> None:
    array = tarn.create(new_name(), (2, 3), "u1")
    for key in (2, (0, -4), (0, 0, 0), [0, 2], 0.5, "x", True, [True] * 3, (..., ...)):
        with pytest.raises(IndexError):
            array[key] = 1
    for value in (256, -1, 0.5, np.nan, [1, 2], np.ma.masked_equal([1, 2, 3], 2)):
        with pytest.raises(ValueError):
            array[0] = value
    with pytest.raises(IndexError):
        array.fetch_add(0, 1)
    with pytest.raises(ValueError, match="no axis"):
        array.sum(2)
    with pytest.raises(TypeError, match="complex"):
        tarn.create(new_name(), 1, complex)
    with pytest.raises(tarn.Error, match="1 to 4"):
        tarn.create(new_name(), (1, 1, 1, 1, 1))
    assert array.sum() == 0


def test_a_write_to_a_copy_that_is_thrown_away_is_refused() -> None:
    a = tarn.create(new_name(), (3, 4))
    for lost in (
        "a[0][1:3] = 5",
        "a[0][1] += 1",
        "(a[0]\n.fill(5))",
        "a[:2].T[0][1] = 5",
        "a[:].ravel()[0] = 5",
        "import numpy as np; np.copyto(a[0], 5)",
        "def f():\n x = a[0]\n x[1] = 5\nf()",
        "def f():\n for k in range(3):\n  x = a[k, :2]\n  x[x < 0] = 0\n  x.fill(1)\nf()",
    ):
        with pytest.raises(TypeError, match="gives a copy"):
            exec(lost, {"a": a})
    for kept in "x = a[0]; x += 1; x[0] = a[0][1]", "a[0].copy()[1] = 5", "a[a[...] == 0] += 1":
        exec(kept, {"a": a})
    for use in "a[0] = x", "return x", "g = lambda: x", "x[0] = x.sum()", "locals()", "x = [0]":
        exec(f"def f():\n x = a[0]\n x[1] = 1\n {use}\nf()", {"a": a})
    exec("import numpy as np\nx = a[0]\nx[1] = 5\nnp.copyto(x[:2], a[0, :2])", {"a": a})
    assert (a[...] == 1).all()


def test_so_is_a_scripts_write_to_a_copy_that_it_never_reads(tmp_path: Path) -> None:
    tarn.create(name := new_name(), (3, 4))
    (script := tmp_path / "s.py").write_text(f"import tarn\nx = tarn.open({name!r})[0]\nx[1] = 5")
    with pytest.raises(TypeError, match="gives a copy"):
        runpy.run_path(str(script), run_name="__main__")
    assert runpy.run_path(str(script))["x"][1] == 5


def test_masked_rows_keep_their_masks_in_any_sequence() -> None:
    a = tarn.create(new_name(), (1, 2))
    a[...] = collections.deque([np.ma.masked_equal([1.0, 2], 2)])  # type: ignore[assignment]
    assert np.array_equal(a[...], [[1, np.nan]], equal_nan=True)
