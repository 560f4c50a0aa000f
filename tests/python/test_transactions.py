"""Whatever a step, a save or a computation has read is of one instant, by whichever path it came."""

import asyncio
import contextlib
import pickle
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import get_context
from multiprocessing.pool import ThreadPool
from typing import Any

import dask.array
import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run
from tarn import _native
from tarn._engine import TarnBackend

PLAIN = xr.DataArray([[1.0, 5], [4, 2], [0, 0]], {"time": [0, 1, 2]}, ("time", "x"))


def rival(statement: str) -> object:
    return subprocess.run([sys.executable, "-c", f"import tarn; {statement}"], check=True)


def stored() -> str:
    tarn.save(PLAIN, name := new_name(), append_dim="time")
    return name


def after_adding(monkeypatch: pytest.MonkeyPatch, statement: str) -> None:
    """Has a rival act once, when a save has computed its arrays."""
    add, statements = _native.Unpublished.add, [statement]

    def add_and_wait(*arguments: Any) -> Any:
        made = add(*arguments)
        while statements:
            rival(statements.pop())
        return made

    monkeypatch.setattr(_native.Unpublished, "add", add_and_wait)


def missing(name: str) -> None:
    with pytest.raises(tarn.Error):
        tarn.open(name)


WRITE = "tarn.open('{}')[0, 0] = 9"
READS: dict[str, tuple[Callable[[tarn.Array], object], str]] = {
    "element": (lambda a: a[0, 0], WRITE),
    "box": (np.asarray, WRITE),
    "points": (lambda a: a[[0, 2], [0, 1]], WRITE),
    "reduction": (lambda a: a.sum(), WRITE),
    "thread": (lambda a: ThreadPoolExecutor().submit(a.sum).result(), WRITE),
    "from_array": (lambda a: dask.array.from_array(a).sum().compute(), WRITE),
    "length": (lambda a: tarn.open(a.name), "tarn.open('{}').append([[1, 1]], dict(time=[3]))"),
    "name": (lambda a: tarn.open(a.name), "tarn.rename('{0}', '{0}-2')"),
    "absence": (lambda a: missing(a.name + "-2"), "tarn.create('{}-2', 1)"),
    "listing": (lambda a: tarn.names(a.name), "tarn.create('{}-2', 1)"),
}


@pytest.mark.parametrize("kind", READS)
def test_a_step_conflicts_only_if_a_read_has_changed(kind: str) -> None:
    (read, change), array, result = READS[kind], tarn.open(stored()), new_name()
    assert tarn.step(lambda: (read(array), tarn.save(PLAIN, new_name()), read(array)))
    with pytest.raises(tarn.Conflict):
        tarn.step(lambda: (read(array), tarn.save(PLAIN, result), rival(change.format(array.name))))
    assert not tarn.names(result)


def test_a_step_that_only_reads_is_of_one_instant() -> None:
    array = tarn.open(stored())
    with pytest.raises(tarn.Conflict):
        tarn.step(lambda: (array[0, 0], rival(WRITE.format(array.name)), array[0, 0]))


def test_an_array_that_is_removed_under_a_step_is_a_conflict() -> None:
    name = stored()
    with pytest.raises(tarn.Conflict):
        tarn.step(lambda: (tarn.open(name), rival(f"tarn.remove('{name}')"))[0][0, 0])


def test_a_step_refuses_every_other_change() -> None:
    a = tarn.open(name := stored())
    changes: list[Callable[[], object]] = [
        lambda: a.__setitem__((0, 0), 7),
        lambda: a.__setitem__(..., 7),
        lambda: a.__setitem__(0, [7, 8]),
        lambda: a.__setitem__(([0, 2], [0, 1]), 7),
        lambda: a.fetch_add((0, 0), 1),
        lambda: a.compare_exchange((0, 0), 1, 2),
        lambda: a.append([[1, 1]], {"time": [3]}),
        lambda: tarn.create(name + "-2", 1),
        lambda: tarn.remove(name),
        lambda: tarn.rename(name, name + "-2"),
        lambda: tarn.copy(name, name + "-2"),
        lambda: tarn.create_tag(name, "v1"),
        lambda: tarn.undelete(name),
    ]
    for change in changes:
        with pytest.raises(tarn.Error, match="only with tarn.save"):
            tarn.step(change)
    assert tarn.names(name) == [name] and tarn.open_dataarray(name).equals(PLAIN)


def test_a_thread_with_the_steps_context_saves_in_it() -> None:
    name = new_name()

    def night() -> None:
        asyncio.run(asyncio.to_thread(lambda: tarn.save(PLAIN, name)))
        assert not tarn.names(name)

    assert tarn.step(night) and tarn.names(name)


def test_a_steps_threads_and_pools_save_in_it() -> None:
    folder, pool = new_name(), ThreadPoolExecutor(1)
    pool.submit(int).result()

    def night() -> None:
        pool.submit(lambda: tarn.save(PLAIN, folder + "/a")).result()
        (thread := threading.Thread(target=lambda: tarn.save(PLAIN, folder + "/b"))).start()
        thread.join()
        assert not tarn.names(folder)

    assert tarn.step(night) and len(tarn.names(folder)) == 2


@pytest.mark.parametrize("in_pool", [False, True])
def test_a_step_is_not_saved_before_its_work_has_ended(monkeypatch: Any, in_pool: bool) -> None:
    monkeypatch.setattr("tarn._transactions.SECONDS_FOR_WORK", 0)
    name, pool, may_end = new_name(), ThreadPoolExecutor(), threading.Event()

    def night() -> None:
        tarn.save(PLAIN, name)
        pool.submit(may_end.wait) if in_pool else threading.Thread(target=may_end.wait).start()

    try:
        with pytest.raises(tarn.Error, match="still under way"):
            tarn.step(night)
    finally:
        may_end.set()
    assert not tarn.names(name)


def test_a_steps_daemon_thread_saves_nothing_after_it() -> None:
    name, go, errors = new_name(), threading.Event(), list[Exception]()

    def late() -> None:
        go.wait()
        try:
            tarn.save(PLAIN, name)
        except tarn.Error as error:
            errors.append(error)
        tarn.step(lambda: tarn.save(PLAIN, name + "-own"))

    tarn.step((thread := threading.Thread(target=late, daemon=True)).start)
    go.set()
    thread.join()
    assert len(errors) == 1 and tarn.names(name) == [name + "-own"]


def test_a_step_waits_for_its_thread_pool_which_is_then_free(monkeypatch: Any) -> None:
    name, pools, go = new_name(), list[ThreadPool](), threading.Event()

    def night() -> None:
        pools.append(ThreadPool(1))
        pools[-1].apply_async(lambda: (go.wait(), tarn.save(PLAIN, name)))

    with monkeypatch.context() as patch, pytest.raises(tarn.Error, match="still under way"):
        patch.setattr("tarn._transactions.SECONDS_FOR_WORK", 0)
        tarn.step(night)
    go.set()
    pools[0].close()
    pools[0].join()
    assert not tarn.names(name) and tarn.step(night) and tarn.names(name)
    with pools[1] as pool:
        assert pool.apply(tarn.remove, [name])


POOLS_WORK: dict[str, Callable[[ThreadPool, Callable[[Any], object]], object]] = {
    "apply": lambda pool, save: pool.apply(func=save, args=[0]),
    "map": lambda pool, save: pool.map(save, [0]),
    "starmap": lambda pool, save: pool.starmap_async(save, [[0]]),
    "imap": lambda pool, save: pool.imap(save, [0], 2),
    "imap_unordered": lambda pool, save: list(pool.imap_unordered(save, [0])),
    "callback": lambda pool, save: pool.map_async(abs, [0], callback=save),
    "error_callback": lambda pool, save: pool.apply_async(int, ["x"], error_callback=save),
}


@pytest.mark.parametrize("kind", POOLS_WORK)
def test_a_thread_pool_serves_one_step_after_another(kind: str) -> None:
    pools = list[ThreadPool]()

    def night(fails: bool) -> None:
        pools[:] = pools or [ThreadPool(1)]
        POOLS_WORK[kind](pools[0], lambda _: tarn.save(PLAIN, name))
        while fails and getattr(pools[0], "_cache"):
            continue
        assert not fails

    for fails in False, True, False:
        name = new_name()
        with contextlib.suppress(AssertionError):
            tarn.step(lambda: night(fails))
        assert tarn.names(name) == ([] if fails else [name])
    pools[0].terminate()


@pytest.mark.parametrize("maker", ["no step", "an earlier step", "this step"])
def test_an_older_thread_pools_work_may_have_its_own_step(maker: str) -> None:
    name, pools = new_name(), [ThreadPool(1)] if maker == "no step" else []

    def own_work() -> None:
        tarn.save(PLAIN, name)
        with pytest.raises(tarn.Error, match="inside another"):
            tarn.step(lambda: None)

    def night() -> None:
        pools[:] = pools or [ThreadPool(1)]
        pools[0].apply(tarn.step, (own_work,))
        raise KeyError

    if maker == "an earlier step":
        tarn.step(lambda: pools.append(ThreadPool(1)))
    with pytest.raises(tarn.Error if maker == "this step" else KeyError):
        tarn.step(night)
    assert tarn.names(name) == ([] if maker == "this step" else [name])
    pools[0].terminate()


def test_a_process_pool_is_free_once_its_step_is_saved() -> None:
    name, pools = new_name(), list[Any]()
    tarn.step(lambda: pools.append(get_context("spawn").Pool(1)))
    with pools[0] as pool:
        pool.apply_async(abs, [1], callback=lambda _: tarn.save(PLAIN, name)).wait(30)
    assert tarn.names(name)


def test_a_step_that_has_refused_a_change_saves_nothing() -> None:
    with ThreadPool(1) as pool, pytest.raises(tarn.Error, match="refused a change"):
        name = new_name()
        tarn.step(lambda: pool.apply_async(tarn.save, (PLAIN, name)).wait(), name=name)
    assert tarn.step(lambda: tarn.save(PLAIN, name), name=name)


def test_wrapped_methods_still_pickle() -> None:
    assert pickle.loads(pickle.dumps(xr.DataArray.where)) is xr.DataArray.where


def test_another_threads_write_waits_for_a_step() -> None:
    array, name = tarn.open(stored()), new_name()
    go = threading.Event()
    writer = threading.Thread(target=lambda: array.__setitem__((0, 0), 9 * go.wait()))
    writer.start()

    def night() -> None:
        go.set()
        tarn.save(tarn.open_dataarray(array.name), name)

    tarn.step(night)
    writer.join()
    assert (tarn.open(name)[0, 0], array[0, 0]) == (1, 9)


@pytest.mark.parametrize("chunks", [None, 1])
def test_a_save_runs_again_if_its_input_changes(monkeypatch: Any, chunks: Any) -> None:
    source = tarn.open_dataarray(name := stored(), chunks)
    after_adding(monkeypatch, WRITE.format(name))
    assert tarn.save(source + 1, new_name())[0, 0] == 10


def test_an_append_runs_again_if_its_input_changes(monkeypatch: pytest.MonkeyPatch) -> None:
    source, target = tarn.open_dataarray(name := stored(), 1), stored()
    after_adding(monkeypatch, WRITE.format(name))
    longer = tarn.save(source.assign_coords(time=[3, 4, 5]), target, append_dim="time")
    assert longer[:, 0].values.tolist() == [1, 4, 0, 9, 4, 0]


def test_a_replacement_keeps_an_attribute_set_since_the_opening() -> None:
    old = tarn.open_dataarray(name := stored())
    run(TARN, "set", name, "units=mm")
    with pytest.raises(tarn.Conflict):
        tarn.save(old.clip(0), name, mode="w")
    assert tarn.save(tarn.open_dataarray(name).clip(0), name, mode="w").units == "mm"


SELECTIONS: dict[str, Callable[[Any], Any]] = {
    "argmax": lambda a: a.isel(time=a.argmax("time")),
    "idxmax": lambda a: a.sel(time=a.idxmax("time")),
    "mask": lambda a: a[a[:, 0] > 0],
    "drop": lambda a: a.where(a > 0, drop=True),
    "dropna": lambda a: a.where(a > 0).dropna("time"),
    "sortby": lambda a: a.sortby(a[:, 0]),
    "groupby": lambda a: a.groupby((a[:, 0] > 0).rename("wet")).sum(),
    "chunks": lambda a: a.chunk(1)[a[:, 0] > 0],
    "chunked later": lambda a: a[a[:, 0] > 0].chunk(1),
    "dropna of chunks": lambda a: a.chunk(1).where(a.chunk(1) > 0).dropna("time"),
}


@pytest.mark.parametrize("kind", SELECTIONS)
def test_a_selection_is_never_of_outdated_places(kind: str) -> None:
    selection = SELECTIONS[kind](tarn.open_dataarray(name := stored()))
    assert selection.compute().equals(SELECTIONS[kind](PLAIN))
    assert tarn.save(selection, new_name()).equals(selection)
    tarn.open(name)[2] = 9
    with pytest.raises(tarn.Conflict):
        selection.values
    with pytest.raises(tarn.Conflict):
        selection.compute(scheduler="threads")
    with pytest.raises(tarn.Conflict):
        tarn.save(selection + 1, new_name())


@pytest.mark.parametrize("way", ["chunks", "engine", "from_array"])
def test_a_local_scheduler_keeps_one_snapshot(way: str) -> None:
    array = tarn.open(name := stored())
    chunks = {
        "chunks": tarn.open_dataarray(name, 1).data,
        "engine": xr.open_dataarray("tarn://" + name, engine=TarnBackend, chunks=1).data,
        "from_array": dask.array.from_array(array, 1),
    }[way]
    dask.array.store(chunks[::-1], array, scheduler="sync")
    assert np.array_equal(array[...], PLAIN[::-1])


def test_the_engine_keeps_nothing_of_a_try_that_conflicted(monkeypatch: Any) -> None:
    opened = xr.open_dataarray(name := stored(), engine=TarnBackend)
    after_adding(monkeypatch, WRITE.format(name))
    assert tarn.save(opened, new_name())[0, 0] == 9
