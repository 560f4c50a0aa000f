"""A pickled handle is of the same array, whatever has become of its name or length."""

import pickle
import sys
from pathlib import Path

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run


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
    unusable = pickle.loads(pickled)
    for use in len, np.asarray, tarn.Array.sum:
        with pytest.raises(tarn.Error, match="has been removed"):
            use(unusable)  # type: ignore[operator]


@pytest.mark.parametrize("has_grown", [False, True])
def test_a_step_depends_on_all_the_rows_that_another_process_sees(has_grown: bool) -> None:
    array = tarn.create(new_name(), (0, 1), "i4", growing=True).append([[1]])
    opened, name = xr.open_dataarray(array.name, engine="tarn"), new_name()

    def rival(statement: str) -> None:
        run(sys.executable, "-c", f"import tarn; a = tarn.open('{array.name}'); {statement}")

    def save_last(values: object, meanwhile: str) -> None:
        last = int(elsewhere(values, "int(a[-1, 0])"))
        rival(meanwhile)
        tarn.save(xr.DataArray([last]), name, mode="w")

    assert tarn.step(lambda: save_last(array, "pass"))
    if has_grown:
        rival("a.append([[2]])")
    with pytest.raises(tarn.Conflict):
        tarn.step(lambda: save_last(array, "a[-1] = 7" if has_grown else "a.append([[2]])"))
    assert tarn.step(lambda: save_last(opened, "pass")) and tarn.open(name)[0] == 1


def test_a_dataset_keeps_its_length() -> None:
    array = tarn.create(new_name(), (0, 1), "i4", growing=True).append([[1], [2], [3]])
    opened = xr.open_dataset(array.name, engine="tarn", cache=False).v
    elsewhere(array, "a.append([[4]])")
    picks = "a[:, 0], a[::-1, 0], a[-1], a[[-1, 0], 0], a[3:, 0]"
    shown = elsewhere(opened, f"[one.values.tolist() for one in ({picks})]")
    assert shown == "[[1, 2, 3], [3, 2, 1], [3], [3, 1], []]"
    np.testing.assert_array_equal(pickle.loads(pickle.dumps(array))[:, 0], [1, 2, 3])


@pytest.mark.parametrize("places", [3, 9000])  # The larger has its coordinates in another array.
def test_it_ends_no_handle_and_has_the_latest_edits(tmp_path: Path, places: int) -> None:
    x = np.random.default_rng(1).random(places)
    time = ("time", [0], {"units": "days since 2000-01-01"})
    day = xr.DataArray(np.ones((1, places)), {"time": time, "x": x}, ["time", "x"], name="v")
    day.assign_coords(name=("time", ["first"])).to_netcdf(tmp_path / "a.nc")
    name = new_name()
    run(TARN, "import", "--append", tmp_path / "a.nc", "--var", "v", "--as", name)
    pickled = pickle.dumps(tarn.open(name))
    computed = tarn.open_dataarray(name)  # It alone has the handle.
    run(TARN, "set", name, "--coordinate", "x", "units=m")
    day_two = "a[...], {'time': [1], 'name': ['second']}"
    elsewhere(pickle.loads(pickled), f"a.append({day_two})")
    array = pickle.loads(pickled)
    assert float(computed.sum()) == array.sum() == places
    assert [list(array.coords[key]) for key in ("time", "name")] == [[0], ["first"]]
    copy = tarn.create(new_name(), array.shape, like=array)
    found = tarn.open_dataarray(copy.name, decode_times=False)
    assert (list(found.time), list(found.x.values), found.x.units) == ([0], list(x), "m")
    with pytest.raises(tarn.Conflict):
        array.append(array[...], {"time": [2], "name": ["third"]})
