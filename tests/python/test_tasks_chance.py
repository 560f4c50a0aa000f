"""Tasks draw from the program's generators of random numbers as its own threads would."""

import copy
import importlib
import random
import sys
import tempfile
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask.array
import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name, run
from tarn._graphs import running

KINDS = pytest.mark.parametrize(
    "kind", [np.random.default_rng, np.random.RandomState, random.Random]
)


def results(*functions: Callable[[], Any]) -> list[Any]:
    return list(dask.compute(*(dask.delayed(one)() for one in functions), scheduler=tarn.scheduler))


def refusal() -> Any:
    return pytest.raises(RuntimeError, match="drew from one generator.*within the task")


@KINDS
def test_a_shared_generator_is_refused_and_keeps_its_state(kind: Any) -> None:
    generator, other = kind(1), kind(2)
    given = [dask.delayed(lambda one: one.random())(generator) for _ in range(2)]
    with refusal():
        dask.compute(*given, scheduler=tarn.scheduler)
    with refusal():
        results(other.random, lambda: generator.random(), lambda: generator.random())
    assert [generator.random(), other.random()] == [kind(1).random(), kind(2).random()]


@KINDS
def test_a_generator_of_one_task_keeps_its_stream(kind: Any) -> None:
    def drawn(scheduler: Any) -> list[Any]:
        own = [kind(k) for k in range(3)]
        draw = dask.delayed(lambda k: own[k].random())
        runs = [dask.compute(*map(draw, range(3)), scheduler=scheduler) for _ in range(2)]
        return [*runs, [one.random() for one in own]]

    assert drawn(tarn.scheduler) == drawn("sync")


@KINDS
def test_a_generator_that_a_task_made_keeps_its_stream_unless_shared(kind: Any) -> None:
    draw = dask.delayed(lambda generators, k: generators[k].random())
    made = dask.delayed(lambda: [kind(1), kind(1), kind(2)])()
    numbers = dask.compute(*(draw(made, k) for k in (0, 1, 2)), scheduler=tarn.scheduler)
    assert numbers == (kind(1).random(), kind(1).random(), kind(2).random())
    with refusal():
        dask.compute(*(draw(made, k) for k in (0, 1, 2, 2, 2)), scheduler=tarn.scheduler)


@KINDS
@pytest.mark.parametrize("is_programs", [True, False])
def test_a_generator_that_tasks_pass_on_gives_no_number_twice(kind: Any, is_programs: bool) -> None:
    source = [kind(1)] if is_programs else dask.delayed(lambda: [kind(1)])()
    holders = [dask.delayed(lambda held: held[:])(source) for _ in range(4)]
    together = dask.delayed(lambda *each: [held[0].random() for held in each])(*holders)
    with refusal():
        together.compute(scheduler=tarn.scheduler)


@KINDS
def test_a_generator_that_goes_from_bundle_to_bundle_keeps_its_stream(kind: Any) -> None:
    def drawn(scheduler: Any) -> list[Any]:
        held, numbers = [(generator := kind(1)), 0], list[Any]()
        for _ in range(4):
            held = dask.delayed(lambda held, *_: [held[0], held[0].random()])(held, *numbers)
            numbers += [dask.delayed(lambda held: held[1])(held) for _ in range(3)]
        return [*dask.compute(*numbers, scheduler=scheduler), generator.random()]

    assert drawn(tarn.scheduler) == drawn("sync")


LAZY = """import functools, random, threading
from numpy.random import RandomState, default_rng
make = {}
@functools.cache
def cached(): return make(1)
class Slotted:
    __slots__ = ["rng"]
    def __reduce__(self): return Slotted, ()
    def __init__(self): self.rng = make(1)
at_import, unseeded, held, local = make(1), make(), Slotted(), threading.local()
CONSTANT = at_import.random()
def lazy(): return vars(local).setdefault("rng", make(1))
"""


@pytest.fixture(params=["default_rng", "RandomState", "random.Random"])
def package(request: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    """Gives a function that imports it."""
    (site := tmp_path / "site-packages").mkdir()
    (site / f"{(name := 'noise' + uuid.uuid4().hex)}.py").write_text(LAZY.format(request.param))
    monkeypatch.syspath_prepend(site)
    return lambda: importlib.import_module(name)


def test_a_generator_that_outlasts_its_task_is_refused(package: Any) -> None:
    given = package().Slotted()
    for words, function in [
        ("import of noise", lambda: package().at_import.random()),
        ("import of noise", lambda: package().unseeded.random()),
        ("import of noise", lambda: package().held.rng.random()),
        ("unpickling", lambda: given.rng.random()),
        ("left a generator", lambda: package().cached()),
        ("left a generator", lambda: package().lazy().random()),
    ]:
        with pytest.raises(RuntimeError, match=f"{words}.*pass them to the task"):
            results(function)


def test_a_generator_that_a_task_leaves_in_its_input_is_refused() -> None:
    class Model:
        def draw(self) -> Any:
            return vars(self).setdefault("rng", np.random.default_rng(1)).random()

    model = dask.delayed(Model)()
    with pytest.raises(RuntimeError, match="left a generator"):
        dask.compute(*(model.draw() for _ in range(4)), scheduler=tarn.scheduler)


def test_generators_that_no_tasks_share_keep_their_numbers(package: Any) -> None:
    def task() -> Any:
        with tempfile.NamedTemporaryFile():
            cycle: list[Any] = [package().make(1)]
            cycle.append(cycle)
            return (
                package().CONSTANT,
                copy.deepcopy(package().at_import).random(),
                cycle[0].random(),
            )

    assert results(*[task] * 12) == [task()] * 12


def test_a_packages_generator_can_be_passed_to_a_task(package: Any) -> None:
    generator = package().at_import
    assert len({results(lambda: generator.random())[0] for _ in range(3)}) == 3


def test_dasks_random_arrays_keep_their_numbers() -> None:
    def drawn(scheduler: Any) -> Any:
        source = getattr(dask.array.random, "default_rng", dask.array.random.RandomState)(1)
        noise = source.normal(size=4, chunks=1) + source.choice(99, size=4, chunks=1)
        return [noise.compute(scheduler=scheduler).tolist() for _ in range(2)]

    assert drawn(tarn.scheduler) == drawn("sync")


def test_dasks_global_generator_is_seeded_for_each_bundle() -> None:
    def draw() -> Any:
        return float(dask.array.random.random(1).compute(scheduler="sync")[0])

    def seeded() -> Any:
        dask.array.random.seed(1)
        return draw()

    def drawn() -> list[Any]:
        random.seed(1)
        return results(*[draw] * 8)

    assert len(set(numbers := drawn())) == 8 and drawn() == numbers
    assert results(seeded, seeded) == [seeded()] * 2


def test_a_modules_generator_gives_no_number_twice(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / f"{(name := 'noise' + uuid.uuid4().hex)}.py").write_text(
        "import numpy\nrng = numpy.random.default_rng()\ndef draw(f=rng.random): return f()\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    draw = importlib.import_module(name).draw
    assert len({*results(draw), *results(draw), draw()}) == 3
    with refusal():
        results(draw, draw, draw)


def after_first_run(patch: pytest.MonkeyPatch, event: Callable[[], Any]) -> list[Any]:
    """Gives a list that gets an item for each run of a graph. The first is the event's result."""
    run_once, runs = running._run_once, list[Any]()

    def wrapper(*arguments: Any) -> Any:
        values = run_once(*arguments)
        runs.append(None if runs else event())
        return values

    patch.setattr(running, "_run_once", wrapper)
    return runs


def test_a_conflict_changes_no_random_number(monkeypatch: pytest.MonkeyPatch) -> None:
    stored = tarn.save(xr.DataArray(np.zeros(4)), name := new_name()).chunk(2)

    def drawn() -> list[float]:
        own = np.random.default_rng(1)

        def noise(x: Any, block_id: Any = None) -> Any:
            return x + random.random() + (own.random() if block_id == (0,) else 0)

        noisy = stored.data.map_blocks(noise, meta=np.zeros(0))
        random.seed(1)
        saved = tarn.save(stored.copy(data=noisy), new_name())
        return [*saved.values, random.random(), own.random()]

    undisturbed = drawn()
    write = f"import tarn; tarn.open({name!r})[0] = 0"
    runs = after_first_run(monkeypatch, lambda: run(sys.executable, "-c", write))
    assert drawn() == undisturbed and len(runs) == 2
