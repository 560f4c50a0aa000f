"""What xarray computes in the program neither drops a rival's write nor mixes two states."""

import contextlib
import copy
import functools
import multiprocessing
import pickle
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run
from tarn import _native

PLAIN = xr.DataArray(
    [[1.0, 5], [4, 2], [0, 0], [3, 3]], {"time": [0, 1, 2, 3], "x": [0, 1]}, ("time", "x")
)


def stored() -> str:
    tarn.save(PLAIN, name := new_name(), append_dim="time")
    return name


def rival(change: Callable[..., Any], *arguments: Any) -> Any:
    with ThreadPoolExecutor() as pool:
        return pool.submit(change, *arguments).result()


@functools.cache
def _other_process() -> ProcessPoolExecutor:
    return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))


def other_program(change: Callable[..., Any], *arguments: Any) -> Any:
    return _other_process().submit(change, *arguments).result()


def write(name: str) -> None:
    tarn.open(name)[0, 0] = 9


def computed_here(name: str) -> Any:
    return xr.apply_ufunc(lambda values: values + 0, tarn.open_dataarray(name))


def as_file(name: str) -> Any:
    return xr.open_dataarray(name, engine="tarn")


def as_read_file(name: str) -> Any:
    (opened := as_file(name)).sum()
    return opened


def assigned(a: Any) -> Any:
    (target := PLAIN.copy())[1:] = a[1:]
    return target


def edited(a: Any) -> Any:
    a[1] = 7
    return a


def added(a: Any) -> Any:
    target = PLAIN.copy()
    target += a
    return target


FORMULAS: dict[str, Callable[[Any], Any]] = {
    "arithmetic": lambda a: (1 - a).round().clip(0).astype("f4"),
    "ufunc": np.sqrt,
    "view": lambda a: (-a).T[::-1],
    "copy": lambda a: copy.deepcopy((-a).copy()),
    "where": lambda a: xr.where(a > 1, PLAIN, 0).fillna(0),
    "concat": lambda a: xr.concat([a[:2], PLAIN[2:]], "time"),
    "dataset": lambda a: (a.to_dataset(name="v") * 2).cumsum("time").v,
    "merge": lambda a: xr.merge([(-a)[:2].rename("v"), PLAIN.rename("w")], join="outer").v,
    "stack": lambda a: a.stack(z=["x", "time"])[1:].unstack(),
    "expand": lambda a: a.expand_dims(member=2),
    "groups": lambda a: a.groupby("x") - PLAIN.mean("time"),
    "map": lambda a: a.groupby("x").map(lambda part: part * 2),
    "rolling": lambda a: a.rolling(time=2).mean(),
    "windows": lambda a: a.rolling(time=2).construct("window"),
    "coarsen": lambda a: a.coarsen(time=2).construct(time=("year", "month")),
    "weights": lambda a: PLAIN.weighted(a).mean("x"),
    "interp": lambda a: a.interp(time=[0.5, 1.5]),
    "dot": lambda a: a @ PLAIN[0],
    "polyfit": lambda a: a.polyfit("time", 1).polyfit_coefficients,
    "dates": lambda a: a.astype("i8").astype("M8[ns]").dt.year,
    "chunks": lambda a: (-a).chunk(1) + 1,
    "on the cluster": lambda a: tarn.open_dataarray(stored()) + a,
    "places": lambda a: tarn.open_dataarray(stored()).isel(time=a.argmax("time")),
    "assigned": assigned,
    "edited": edited,
    "added": added,
}


@pytest.mark.parametrize("source", [computed_here, as_read_file])
@pytest.mark.parametrize("kind", FORMULAS)
def test_a_replacement_drops_no_write(kind: str, source: Any) -> None:
    result = FORMULAS[kind](source(name := stored()))
    rival(write, name)
    for _ in range(2):
        with pytest.raises(tarn.Conflict):
            tarn.save(result, name, mode="w")
    assert tarn.open(name)[0, 0] == 9
    tarn.save(FORMULAS[kind](source(name)), name, mode="w")


def change(kind: str, name: str) -> None:
    CHANGES[kind](name)


CHANGES: dict[str, Callable[[str], object]] = {
    "write": write,
    "append": lambda name: tarn.open(name).append([[1, 1]], {"time": [4]}),
    "attribute": lambda name: run(TARN, "set", name, "units=mm"),
    "replacement": lambda name: tarn.save(PLAIN + 1, name, mode="w"),
}


@pytest.mark.parametrize("kind", CHANGES)
def test_no_way_of_saving_drops_any_kind_of_change(kind: str) -> None:
    result = computed_here(name := stored())
    rival(CHANGES[kind], name)
    with pytest.raises(tarn.Conflict):
        tarn.save(result, name, mode="w", append_dim="time")
    with pytest.raises(tarn.Conflict):
        tarn.step(lambda: tarn.save(result, name, mode="w"))
    with pytest.raises(tarn.Conflict):
        tarn.save(result.to_dataset(name="v"), name.removesuffix("v"), mode="w")
    assert tarn.save(result, new_name()).equals(PLAIN)
    tarn.open(name)
    assert tarn.save(result.load(), name, mode="w").equals(PLAIN)


@pytest.mark.parametrize("chunks", [None, 1])
def test_a_mask_is_of_the_state_that_it_is_applied_to(chunks: Any) -> None:
    other, mask = stored(), computed_here(name := stored()) < 5
    masked = tarn.open_dataarray(name, chunks).where(mask)
    assert masked.max() == 4
    rival(write, name)
    uses: list[Any] = [np.asarray, tarn.load, lambda a: tarn.save(a, new_name())]
    for use in uses:
        with pytest.raises(tarn.Conflict):
            use(masked)
    assert tarn.open_dataarray(other, chunks).where(mask).max() == 4
    later = tarn.open_dataarray(stored(), chunks)  # It shares no instant with the mask.
    for use in uses:
        with pytest.raises(tarn.Conflict):
            use(later.where(mask))
    assert later.where(mask.load()).max() == 4


@pytest.mark.parametrize("source", [computed_here, as_file])
def test_results_of_two_states_are_not_combined(source: Any) -> None:
    other, name = tarn.open_dataarray(stored()), stored()
    first, second = source(name) + 1, rival(lambda: source(name) + 0)
    rival(write, name)
    assert (first - second == 1).all()
    uses: list[Callable[[Any], object]] = [
        lambda later: first - later,
        lambda later: xr.concat([first, later], "run"),
        lambda later: first.copy().__iadd__(later),
        lambda later: (other + first + later).values,
        lambda later: tarn.save(xr.Dataset({"a": first, "b": later}), new_name()),
    ]
    for use in uses:
        with pytest.raises(tarn.Conflict):
            use(source(name))
    assert (source(name) - second.load()).sum() == 8


def test_the_engine_gives_an_operation_the_state_of_its_other_operand() -> None:
    mean = (opened := as_file(name := stored())).mean("time")
    rival(write, name)
    assert (opened - mean).equals(PLAIN - PLAIN.mean("time"))
    assert opened.max() == 9


def test_an_append_leaves_earlier_results_usable() -> None:
    mean = computed_here(name := stored()).mean("time")
    rival(CHANGES["append"], name)
    assert (computed_here(name) - mean).equals(tarn.open_dataarray(name) - mean)


def test_only_a_rival_makes_a_conflict() -> None:
    first, second = computed_here(name := stored()), rival(computed_here, name)
    for result in second, second + 1, first:
        tarn.save(result, name, mode="w")
    before = computed_here(name)
    write(name)
    assert (tarn.open_dataarray(name) - before).sum() == 8
    result = computed_here(name)
    for _ in range(2):
        tarn.step(lambda: tarn.save(result, name, mode="w"))
    result = result + computed_here(name)
    rival(write, name)
    with pytest.raises(tarn.Conflict):
        tarn.save(result, name, mode="w")


def test_the_engine_gives_no_outdated_copy() -> None:
    tarn.save(xr.Dataset({"u": PLAIN, "v": PLAIN}), folder := new_name())
    both = xr.open_dataset(folder, engine="tarn")
    assert both.u.max() == 5
    for key in "uv":
        write(f"{folder}/{key}")
    assert both.v.copy().max() == both.u[0, 0] == pickle.loads(pickle.dumps(both.u)).max() == 9
    assert not (both.u - both.v).any()


def test_a_step_depends_on_a_copy_that_the_engine_has_kept() -> None:
    opened = as_read_file(name := stored())
    with pytest.raises(tarn.Conflict):
        source = f"import tarn; tarn.open('{name}')[0, 0] = 9"
        tarn.step(lambda: (tarn.save(opened + 1, new_name()), run(sys.executable, "-c", source)))


def test_the_engines_copy_lasts_if_it_is_edited_or_the_array_is_gone() -> None:
    mine, orphan = as_file(name := stored()), as_read_file(name)
    mine.values[1] = 7
    rival(write, name)
    assert mine[:2, 0].values.tolist() == mine.values[:2, 0].tolist() == [1, 7]
    other_program(change, "replacement", name)
    for outdated in mine, orphan, orphan + 1:
        with pytest.raises(tarn.Conflict):
            tarn.save(outdated, name, mode="w")
    assert orphan.equals(PLAIN)


OWN_WRITES: dict[str, Callable[[Any], object]] = {
    "write": lambda a: a.__setitem__((1, 1), 7),
    "fill": lambda a: a.__setitem__(1, 7),
    "write_box": lambda a: a.__setitem__(1, [6, 7]),
    "scatter": lambda a: a.__setitem__(([1, 3], [1, 0]), 7),
    "fetch_add": lambda a: a.fetch_add((1, 1), 5),
    "compare_exchange": lambda a: a.compare_exchange((1, 1), 2, 7),
}


@pytest.mark.parametrize("when", ["before", "after", "never"])
@pytest.mark.parametrize("kind", OWN_WRITES)
def test_a_rivals_write_is_not_taken_for_ones_own(kind: str, when: str, monkeypatch: Any) -> None:
    result, method = computed_here(name := stored()), getattr(_native.Handle, kind)
    formula = tarn.open_dataarray(stored()) + result

    def beside_rival(*arguments: Any) -> None:
        monkeypatch.undo()
        if when == "before":
            rival(write, name)
        method(*arguments)
        if when == "after":
            rival(write, name)

    monkeypatch.setattr(_native.Handle, kind, beside_rival)
    OWN_WRITES[kind](array := tarn.open(name))
    assert array[1, 1] == 7
    if when == "never":
        assert (tarn.open_dataarray(name) - formula)[1, 1] == 3
        rival(write, name)
    for values in result, formula:
        with pytest.raises(tarn.Conflict):
            tarn.save(values, name, mode="w")


MEETINGS: dict[str, Callable[[Any, Any], object]] = {
    "difference": lambda u, v: (u - v).values,
    "load": lambda u, v: xr.Dataset({"u": u, "v": v}).compute(),
    "save": lambda u, v: tarn.save(xr.Dataset({"u": u, "v": v}), new_name()),
}


@pytest.mark.parametrize("source", [computed_here, as_file, tarn.open_dataarray])
@pytest.mark.parametrize("kind", MEETINGS)
def test_results_of_two_arrays_meet_only_if_they_share_an_instant(kind: str, source: Any) -> None:
    for written in list[int](), [0], [1], [0, 1]:
        names = stored(), stored()
        first = computed_here(names[0])
        for k in written:
            rival(write, names[k])
        with contextlib.ExitStack() as stack:
            if len(written) == 2:
                stack.enter_context(pytest.raises(tarn.Conflict))
            MEETINGS[kind](first, source(names[1]))


def test_later_writes_leave_results_of_one_instant_usable() -> None:
    first, second = map(computed_here, names := (stored(), stored()))
    for name in names:
        rival(write, name)
    assert not (first - second).any()
