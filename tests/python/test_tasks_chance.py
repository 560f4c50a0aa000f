"""Tasks draw from the program's generators of random numbers as its own threads would."""

import importlib
import random
import sys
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


@KINDS
def test_a_shared_generator_gives_no_number_twice(kind: Any) -> None:
    def drawn(generator: Any) -> list[float]:
        def first() -> Any:
            return generator.random()

        given = [dask.delayed(lambda one: one.random())(generator) for _ in range(2)]
        chain = dask.delayed(lambda x: [x, generator.random()])(dask.delayed(first)())
        return [
            *results(first, first, lambda: generator.random(), generator.random),
            *results(first, first),
            *dask.compute(*given, scheduler=tarn.scheduler),
            *chain.compute(scheduler=tarn.scheduler),
            generator.random(),
        ]

    assert len(set(numbers := drawn(kind(1)))) == 11
    assert drawn(kind(1)) == numbers


@KINDS
def test_a_generator_of_one_task_keeps_its_stream(kind: Any) -> None:
    def drawn(scheduler: Any) -> list[Any]:
        own, shared = [kind(k) for k in range(3)], kind(9)
        draw = dask.delayed(lambda k: own[k].random() + 0 * shared.random())
        runs = [dask.compute(*map(draw, range(3)), scheduler=scheduler) for _ in range(2)]
        return [*runs, [one.random() for one in own]]

    assert drawn(tarn.scheduler) == drawn("sync")


@KINDS
def test_a_generator_that_a_task_made_is_shared_or_keeps_its_stream(kind: Any) -> None:
    draw = dask.delayed(lambda generators, k: generators[k].random())
    made = dask.delayed(lambda: [kind(1), kind(1), kind(2)])()
    numbers = dask.compute(*(draw(made, k) for k in (0, 1, 2, 2, 2)), scheduler=tarn.scheduler)
    assert numbers[:2] == (kind(1).random(),) * 2 and len(set(numbers)) == 4


@KINDS
@pytest.mark.parametrize("is_programs", [True, False])
def test_a_generator_that_tasks_pass_on_gives_no_number_twice(kind: Any, is_programs: bool) -> None:
    source = [kind(1)] if is_programs else dask.delayed(lambda: [kind(1)])()
    holders = [dask.delayed(lambda held: held[:])(source) for _ in range(4)]
    together = dask.delayed(lambda *each: [held[0].random() for held in each])(*holders)
    assert len(set(together.compute(scheduler=tarn.scheduler))) == 4


def test_a_generator_deep_in_a_package_gives_no_number_twice(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (site := tmp_path / "site-packages").mkdir()
    (site / f"{(name := 'noise' + uuid.uuid4().hex)}.py").write_text(
        """from numpy.random import default_rng
class Slotted:
    __slots__ = ["rng"]
    shared = [default_rng(1)]
(held := Slotted()).rng = default_rng(2)
draws = [lambda: held.rng.random(), lambda: held.shared[0].random()]
draws += [(lambda rng: lambda: rng.random())(default_rng(3)), lambda f=default_rng(4).random: f()]
def draw(): return [one() for one in draws]
"""
    )
    monkeypatch.syspath_prepend(site)
    try:
        assert len(np.unique(results(*[importlib.import_module(name).draw] * 3))) == 12
    finally:
        del sys.modules[name]


LAZY = """import functools, random
from numpy.random import RandomState, default_rng
make = {}
@functools.cache
def cached(): return make(1)
@functools.lru_cache
def bounded(key): return make(1)
at_import, unseeded, latest = make(1), make(), None
def draw(kind, key):
    global latest
    if kind == "reseeded": latest = make(1)
    return dict(cached=cached, bounded=lambda: bounded(key=key), at_import=lambda: at_import,
                unseeded=lambda: unseeded, reseeded=lambda: latest)[kind]().random()
"""


@pytest.fixture(params=["default_rng", "RandomState", "random.Random"])
def draw(request: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    """From a package that only the tasks import."""
    (site := tmp_path / "site-packages").mkdir()
    (site / f"{(name := 'noise' + uuid.uuid4().hex)}.py").write_text(LAZY.format(request.param))
    monkeypatch.syspath_prepend(site)
    return lambda kind, key=0: lambda: importlib.import_module(name).draw(kind, key)


def test_a_generator_that_a_package_makes_gives_no_number_twice(draw: Any) -> None:
    for kind in "cached", "bounded", "at_import":
        numbers = [*results(draw(kind), draw(kind), draw(kind)), *results(draw(kind), draw(kind))]
        assert len(set(numbers)) == 5, kind


def test_an_imports_unseeded_generator_follows_the_computations_seed(draw: Any) -> None:
    def drawn(seed: int) -> list[float]:
        random.seed(seed)
        return results(draw("unseeded"), draw("unseeded"))

    assert len({*(first := drawn(1)), *drawn(2)}) == 4 and drawn(1) == first


def test_a_packages_generator_that_no_tasks_share_keeps_its_numbers(draw: Any) -> None:
    apart = [draw("bounded", key) for key in range(3)]
    (first,) = results(draw("cached"))
    assert results(*apart, draw("reseeded"), draw("reseeded")) == [first] * 5


def test_dasks_random_arrays_keep_their_numbers() -> None:
    def drawn(scheduler: Any) -> Any:
        source = getattr(dask.array.random, "default_rng", dask.array.random.RandomState)(1)
        noise = source.normal(size=4, chunks=1) + source.choice(99, size=4, chunks=1)
        return [noise.compute(scheduler=scheduler).tolist() for _ in range(2)]

    assert drawn(tarn.scheduler) == drawn("sync")


@pytest.mark.parametrize("folder", ["own", "site-packages"])
def test_a_modules_generator_gives_no_number_twice(
    folder: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    name = f"noise{uuid.uuid4().hex}"
    (tmp_path / folder).mkdir()
    (tmp_path / folder / f"{name}.py").write_text(
        "import numpy\nrng = numpy.random.default_rng()\ndef draw(f=rng.random): return f()\n"
    )
    monkeypatch.syspath_prepend(tmp_path / folder)
    module = importlib.import_module(name)

    def importing() -> Any:
        return importlib.import_module(name).draw()

    try:
        for draw in module.draw, importing:
            numbers = [*results(draw, draw, draw), *results(draw), *results(draw), draw()]
            assert len(set(numbers)) == 6
    finally:
        del sys.modules[name]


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
        noisy = stored.data.map_blocks(lambda x: x + random.random() + own.random(), dtype=float)
        random.seed(1)
        saved = tarn.save(stored.copy(data=noisy), new_name())
        return [*saved.values, random.random(), own.random()]

    undisturbed = drawn()
    write = f"import tarn; tarn.open({name!r})[0] = 0"
    runs = after_first_run(monkeypatch, lambda: run(sys.executable, "-c", write))
    assert drawn() == undisturbed and len(runs) == 4
