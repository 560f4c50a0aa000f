"""However values leave the cluster, saving them in their array's place drops no rival's change."""

import contextlib
import copy
import pickle
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import scipy.ndimage
import tarn
import xarray as xr
from conftest import new_name
from test_origins import CHANGES, PLAIN, as_file, change, other_program, rival, stored, write


def relabelled(values: Any) -> xr.DataArray:
    return xr.DataArray(values, PLAIN.coords, PLAIN.dims)


def edited(a: Any, way: str) -> Any:
    getattr(loaded := a.compute(), way)[...] += 1
    return loaded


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
    "edited values": lambda a: edited(a.copy(), "values"),
    "pickle": lambda a: pickle.loads(pickle.dumps(a.compute())) + 1,
    "loaded chunks": lambda a: (a.compute().chunk() + 1).compute(),
    "another thread": lambda a: relabelled(rival(lambda: a.values + 1)),
    "a part": lambda a: xr.concat([a[:1].compute() + 1, a[1:]], "time"),
    "a part in chunks": lambda a: xr.concat([a[:1].compute(), a[1:].chunk()], "time"),
}


@pytest.mark.parametrize("by", [rival, other_program])
@pytest.mark.parametrize("opened", [tarn.open_dataarray, as_file])
@pytest.mark.parametrize("way", WAYS)
def test_a_replacement_drops_no_write(way: str, opened: Any, by: Any) -> None:
    result = WAYS[way](opened(name := stored()))
    by(write, name)
    assert opened(name).values[0, 0] == 9  # A later look excuses nothing.
    for _ in range(2):
        with pytest.raises(tarn.Conflict):
            tarn.save(result, name, mode="w")
    assert tarn.open(name)[0, 0] == 9
    tarn.save(WAYS[way](opened(name)), name, mode="w")


LOOKS: dict[str, Callable[[str], Any]] = {
    "box": lambda name: tarn.open(name)[...],
    "elements": lambda name: [[tarn.open(name)[t, x] for x in range(2)] for t in range(4)],
    "reduction": lambda name: tarn.open(name).max("x")[:, None] + np.zeros(2),
    "process": lambda name: other_program(np.asarray, tarn.open(name)),
    "step": lambda name: (
        tarn.step(lambda: kept.append(tarn.open_dataarray(name).values)) and kept.pop()
    ),
}
kept: list[Any] = []


@pytest.mark.parametrize("by", [other_program, rival])
@pytest.mark.parametrize("way", LOOKS)
def test_every_kind_of_read_counts(way: str, by: Any) -> None:
    values = relabelled(LOOKS[way](name := stored()))
    by(write, name)
    for _ in range(2):
        with pytest.raises(tarn.Conflict):
            tarn.save(values + 0, name, mode="w")
    tarn.save(relabelled(LOOKS[way](name)), name, mode="w")


def assigned(target: Any, values: Any) -> Any:
    target[...] = values
    return target


MIXTURES: dict[str, Callable[[Any, Any], Any]] = {
    "sum": lambda new, old: new * 0 + old,
    "where": lambda new, old: new.where(new < 0, relabelled(old)),
    "xr.where": lambda new, old: xr.where(new < 0, new, old),
    "concat": lambda new, old: xr.concat([relabelled(old)[:1], new[1:]], "time"),
    "assigned": assigned,
    "lists": lambda new, old: assigned(new, old.tolist()),
    "into values": lambda new, old: (assigned(new.values, old), new + 0)[1],
    "into data": lambda new, old: (assigned(new.data, old), new)[1],
    "dataset": lambda new, old: (new.to_dataset() * 0 + relabelled(old)).v,
    "chunks": lambda new, old: new.copy(data=new.chunk().data * 0 + old),
    "formula": lambda new, old: tarn.open_dataarray(stored()) * 0 + old,
    "formula's row": lambda new, old: (a := tarn.open_dataarray(stored())).where(a.time, old[0]),
    "row": lambda new, old: new.where(new.time > 0, old[0]),
    "loaded again": lambda new, old: (new.chunk() * 0 + old).compute(),
}


@pytest.mark.parametrize("way", MIXTURES)
def test_newer_values_do_not_excuse_what_is_mixed_with_them(way: str) -> None:
    old = (a := tarn.open_dataarray(name := stored())).values
    other_program(write, name)
    with pytest.raises(tarn.Conflict):
        tarn.save(MIXTURES[way](a.compute(), old), name, mode="w")


@pytest.mark.parametrize("has_rival", [False, True])
def test_many_own_writes_are_told_from_one_of_a_rivals(has_rival: bool) -> None:
    values = (array := tarn.open(name := stored()))[...]
    for k in range(40):
        array[0, 1 if k % 2 else slice(None)] = k
        if has_rival and k == 20:
            other_program(write, name)
    with contextlib.suppress(tarn.Conflict):
        tarn.save(relabelled(values), name, mode="w")
    assert np.array_equal(tarn.open(name)[...], values) != has_rival


def test_one_threads_second_try_does_not_excuse_another_thread() -> None:
    def tries() -> None:
        with pytest.raises(tarn.Conflict):
            tarn.save(PLAIN, name, mode="w")
        tarn.open(name)[...]

    values = tarn.open(name := stored())[...]
    other_program(write, name)
    rival(tries)
    with pytest.raises(tarn.Conflict):
        tarn.save(relabelled(values), name, mode="w")


@pytest.mark.parametrize("by", [other_program, rival])
@pytest.mark.parametrize("kind", CHANGES)
def test_any_change_conflicts_until_the_values_are_loaded(kind: str, by: Any) -> None:
    result = WAYS["values"](tarn.open_dataarray(name := stored()))
    by(change, kind, name)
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
    "anomaly": lambda name: (a := tarn.load(tarn.open_dataarray(name))) - a.min("time"),
    "masked": lambda name: (a := tarn.load(tarn.open_dataarray(name))).where(a > 0).fillna(0),
    "selected": lambda name: tarn.load(tarn.open_dataarray(name)).isel(time=[0, 2]).clip(0),
    "windows": lambda name: as_file(name).load().rolling(time=2, min_periods=1).max(),
    "weighted": lambda name: (a := tarn.open_dataarray(name)) * np.cos(a.x),
    "loaded and weighted": lambda name: (a := as_file(name).load()).where(a.x < 1) * np.cos(a.x),
    "applied": lambda name: xr.apply_ufunc(lambda v: v + 1, tarn.open_dataarray(name)),
}


@pytest.mark.parametrize("way", FRESH)
def test_an_earlier_look_is_no_conflict_for_what_is_known_to_be_newer(way: str) -> None:
    tarn.open_dataarray(name := stored()).values
    other_program(write, name)
    assert tarn.save(FRESH[way](name), name, mode="w")[0, 0] >= 9


@pytest.mark.parametrize("own", ["write", "append"])
def test_ones_own_change_does_not_hide_a_rivals_day(own: str) -> None:
    result = WAYS["values"](tarn.open_dataarray(name := stored()))
    rival(CHANGES["append"], name)
    write(name) if own == "write" else tarn.open(name).append([[1, 1]], {"time": [5]})
    with pytest.raises(tarn.Conflict):
        tarn.save(result, name, mode="w")


def test_values_that_never_came_into_the_program_are_no_conflict_for_others() -> None:
    tarn.save(tarn.open_dataarray(name := stored()) + 1, new_name())
    tarn.open(name).sum()
    other_program(write, name)
    tarn.save(PLAIN, name, mode="w")


def test_a_steps_own_read_does_not_excuse_older_values() -> None:
    old = tarn.open_dataarray(name := stored()).values
    other_program(write, name)
    with pytest.raises(tarn.Conflict):
        tarn.step(lambda: tarn.save(relabelled(tarn.open(name)[...] * 0 + old), name, mode="w"))


def test_a_step_that_has_conflicted_passes_at_its_next_try() -> None:
    def update(beside: Callable[[], object]) -> None:
        tarn.save(WAYS["values"](tarn.open_dataarray(name)), name, mode="w")
        beside()

    name = stored()
    with pytest.raises(tarn.Conflict):
        tarn.step(lambda: update(lambda: other_program(write, name)))
    tarn.step(lambda: update(lambda: None))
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
