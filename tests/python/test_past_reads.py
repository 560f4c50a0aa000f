"""However values leave the cluster, saving them in their array's place drops no rival's change."""

import copy
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import scipy.ndimage
import tarn
import xarray as xr
from conftest import new_name
from test_origins import CHANGES, PLAIN, as_file, rival, stored, write


def relabelled(values: Any) -> xr.DataArray:
    return xr.DataArray(values, PLAIN.coords, PLAIN.dims)


WAYS: dict[str, Callable[[Any], Any]] = {
    "load": lambda a: a.compute() + 1,
    "values": lambda a: relabelled(a.values + 1),
    "loaded twice": lambda a: (a.compute() + 1).compute(),
    "loaded values": lambda a: relabelled(a.compute().values + 1),
    "loaded data": lambda a: relabelled(a.compute().data + 1),
    "to_numpy": lambda a: relabelled(a.compute().to_numpy() + 1),
    "table": lambda a: (a.compute().to_dataframe() + 1).v.to_xarray(),
    "applied": lambda a: relabelled(xr.apply_ufunc(lambda v: v + 1, a).values + 1),
    "applied and loaded": lambda a: xr.apply_ufunc(lambda v: v + 1, a).load(),
    "scipy": lambda a: a.copy(data=scipy.ndimage.uniform_filter(a, 2)),
    "pandas": lambda a: a.to_pandas().rolling(2).mean().stack().to_xarray(),
    "lists": lambda a: relabelled([[float(one) for one in row] for row in a]),
    "persist": lambda a: (a.chunk() + 1).persist() * 2,
    "dask": lambda a: relabelled(a.chunk().data.compute()),
    "a part": lambda a: xr.concat([a[:1].compute() + 1, a[1:]], "time"),
    "a part in chunks": lambda a: xr.concat([a[:1].compute(), a[1:].chunk()], "time"),
}


@pytest.mark.parametrize("opened", [tarn.open_dataarray, as_file])
@pytest.mark.parametrize("way", WAYS)
def test_a_replacement_drops_no_write(way: str, opened: Any) -> None:
    result = WAYS[way](opened(name := stored()))
    rival(write, name)
    assert opened(name).values[0, 0] == 9  # A later look excuses nothing.
    for _ in range(2):
        with pytest.raises(tarn.Conflict):
            tarn.save(result, name, mode="w")
    assert tarn.open(name)[0, 0] == 9
    tarn.save(WAYS[way](opened(name)), name, mode="w")


@pytest.mark.parametrize("kind", CHANGES)
def test_any_change_conflicts_until_the_values_are_loaded(kind: str) -> None:
    result = WAYS["values"](tarn.open_dataarray(name := stored()))
    rival(CHANGES[kind], name)
    tarn.open(name)
    tarn.save(result, new_name())
    with pytest.raises(tarn.Conflict):
        tarn.step(lambda: tarn.save(result, name, mode="w"))
    with pytest.raises(tarn.Conflict, match=r"call \.load\(\)"):
        tarn.save(result, name, mode="w")
    assert tarn.save(result.load(), name, mode="w").equals(PLAIN + 1)


FRESH: dict[str, Callable[[str], Any]] = {
    "formula": lambda name: tarn.open_dataarray(name) + 1,
    "chunks": lambda name: tarn.open_dataarray(name, chunks={}) + 1,
    "load": lambda name: tarn.load(tarn.open_dataarray(name)) + 1,
    "engine": lambda name: as_file(name) + 1,
    "unread": as_file,
}


@pytest.mark.parametrize("way", FRESH)
def test_an_earlier_look_is_no_conflict_for_what_is_known_to_be_newer(way: str) -> None:
    tarn.open_dataarray(name := stored()).values
    rival(write, name)
    assert tarn.save(FRESH[way](name), name, mode="w")[0, 0] >= 9


@pytest.mark.parametrize("own", ["write", "append"])
def test_ones_own_change_does_not_hide_a_rivals_day(own: str) -> None:
    result = WAYS["values"](tarn.open_dataarray(name := stored()))
    rival(CHANGES["append"], name)
    write(name) if own == "write" else tarn.open(name).append([[1, 1]], {"time": [5]})
    with pytest.raises(tarn.Conflict):
        tarn.save(result, name, mode="w")


def test_values_that_stay_in_xarray_are_no_conflict_for_others() -> None:
    tarn.save(tarn.load(tarn.open_dataarray(name := stored())) + 1, new_name())
    rival(write, name)
    tarn.save(PLAIN, name, mode="w")


def test_a_step_goes_by_its_own_reads() -> None:
    tarn.open_dataarray(name := stored()).values
    rival(write, name)
    tarn.step(lambda: tarn.save(WAYS["values"](tarn.open_dataarray(name)), name, mode="w"))
    assert tarn.open(name)[0, 0] == 10


@pytest.mark.parametrize("kind", ["write", "append", "replacement"])
def test_ones_own_change_is_no_conflict_and_hides_none(kind: str) -> None:
    result = WAYS["load"](tarn.open_dataarray(name := stored()))
    CHANGES[kind](name)
    tarn.save(result, name, mode="w")
    result = WAYS["values"](tarn.open_dataarray(name))
    rival(write, name)
    tarn.open(name)[1, 1] = 3
    with pytest.raises(tarn.Conflict):
        tarn.save(result, name, mode="w")


@pytest.mark.parametrize(
    "later", [lambda a: a, lambda a: a + 1, copy.deepcopy, lambda a: a.chunk()]
)
def test_the_engines_variable_does_not_cut_off_an_appended_day(later: Any) -> None:
    opened = as_file(name := stored())
    rival(CHANGES["append"], name)
    tarn.open(name)
    with pytest.raises(tarn.Error):
        tarn.save(later(opened), name, mode="w")
    assert len(tarn.open(name)) == 5


@pytest.mark.parametrize("opened", [tarn.open_dataarray, as_file, lambda n: as_file(n).chunk()])
def test_a_renamed_arrays_successor_is_not_replaced(opened: Any) -> None:
    old = opened(name := stored())
    rival(tarn.rename, name, new_name())
    rival(tarn.save, PLAIN + 100, name)
    with pytest.raises(tarn.Conflict):
        tarn.save(old + 1, name, mode="w")
    assert tarn.open(name)[0, 0] == 101


EARLY: dict[str, Callable[[Any], Any]] = {
    "index": lambda a: a.time[a.argmax("time")].drop_vars("time"),
    "strftime": lambda a: a.idxmax("time").dt.strftime("%j").astype(int),
    "year": lambda a: a.idxmax("time").dt.year,
    "floor": lambda a: a.idxmax("time").dt.floor("D").dt.day,
    "rank": lambda a: a.idxmax("time").dt.day.astype(float).rank("x"),
    "nonzero": lambda a: xr.DataArray(np.nonzero(a.data > 3)[0], dims="k"),
    "dropna": lambda a: a.where(a > 0).dropna("time").time.dt.day,
    "sortby": lambda a: a.sortby(a[:, 0].drop_vars("x")).time.dt.day,
    "swap_dims": lambda a: PLAIN[0].assign_coords(p=a[0].variable).swap_dims(x="p").drop_vars("x"),
    "assign_coords": lambda a: xr.DataArray([1, 2], dims="p").assign_coords(p=a[0].data),
    "constructor": lambda a: xr.DataArray([1, 2], {"p": a[0].data}, "p"),
}


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
@pytest.mark.parametrize("way", EARLY)
def test_what_was_read_at_once_is_not_saved_beside_newer_values(way: str, calendar: str) -> None:
    days = xr.date_range("2026-01-01", periods=4, calendar=calendar)
    a = tarn.save(PLAIN.assign_coords(time=days), name := new_name())
    both = xr.Dataset({"early": EARLY[way](a), "peak": a.max("time")})
    tarn.save(both, new_name())
    rival(write, name)
    with pytest.raises(tarn.Conflict):
        tarn.save(both, new_name())
    tarn.save(both.assign(early=both.early.compute()), new_name())
