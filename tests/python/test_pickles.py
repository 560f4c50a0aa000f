"""A pickled handle is of the same array, whatever has become of its name or length."""

import pickle
import sys

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name, run


def elsewhere(value: object, expression: str) -> str:
    source = f"import pickle; a = pickle.loads({pickle.dumps(value)!r}); print({expression})"
    return run(sys.executable, "-c", source).strip()


def test_it_follows_a_renaming_and_ends_with_a_removal() -> None:
    array, name = tarn.create(new_name(), 1), new_name()
    tarn.rename(array.name, name)
    tarn.create(array.name, 1)[0] = 9
    assert elsewhere(array, "a.name, a[0]") == f"{name} 0.0"
    pickled = pickle.dumps(array)
    del array
    tarn.remove(name)
    with pytest.raises(tarn.Error, match="has been removed"):
        pickle.loads(pickled)


def test_a_dataset_keeps_its_length() -> None:
    array = tarn.create(new_name(), (0, 1), "i4", growing=True).append([[1], [2], [3]])
    opened = xr.open_dataset(array.name, engine="tarn", cache=False).v
    elsewhere(array, "a.append([[4]])")
    picks = "a[:, 0], a[::-1, 0], a[-1], a[[-1, 0], 0], a[3:, 0]"
    shown = elsewhere(opened, f"[one.values.tolist() for one in ({picks})]")
    assert shown == "[[1, 2, 3], [3, 2, 1], [3], [3, 1], []]"
    np.testing.assert_array_equal(pickle.loads(pickle.dumps(array))[:, 0], [1, 2, 3])
