"""Chooses the tasks that the witness runs again: a few of each function that isn't plain."""

import types
from collections.abc import Collection, Sequence
from typing import Any

import dask
import numpy as np

from tarn._graphs import generators
from tarn._graphs.boxes import Read, Write
from tarn._graphs.interpreter.copying import Copier, may_keep_state
from tarn._graphs.interpreter.evidence import Plan, Summary
from tarn._graphs.interpreter.first_code import KNOWN
from tarn._graphs.tasks import Task, name_of

SETTING = "tarn.may-differ"
MOST_LAYERS = 12
MOST_SCOUTS = 17  # The bundles of a layer that tell whether their chunks hold data.
MOST_TASKS_IN_BUNDLE = 16
SPARE_SECONDS, SPARE_SHARE = 2.0, 0.1  # For more than one bundle of a layer.
UNDOUBTED = KNOWN | {"numbagg"}


class _Probe(Copier):
    """Finds the code that isn't plain, without looking into it."""

    def __init__(self, runner: object) -> None:
        super().__init__()
        self.names: dict[object, str] = {}
        try:
            self.dump(runner)
        except Exception:  # What it has not come to is not witnessed.
            pass

    def reduction_of(self, value: Any) -> Any:
        kind = type(value)
        if kind in (Read, Write, np.ndarray) or generators.is_own(value):
            return int, ()
        if not may_keep_state(value):
            return super().reduction_of(value)
        is_named = kind is types.ModuleType or (callable(value) and hasattr(value, "__name__"))
        named = value if is_named else kind
        home = (
            getattr(value, "__globals__", {}).get("__name__")
            if kind is types.FunctionType
            else None
        )
        home = (
            value.__name__ if kind is types.ModuleType else home or getattr(named, "__module__", "")
        )
        if str(home).partition(".")[0] not in UNDOUBTED:
            self.names[getattr(named, "__code__", id(named))] = str(named.__name__)
        elif kind is types.FunctionType and not self.is_importable(value):
            return super().reduction_of(value)
        return int, ()


def _spread(items: Sequence[int], count: int) -> list[int]:
    return sorted({items[k * (len(items) - 1) // (count - 1)] for k in range(count)})


class Sample:
    """The plans' places begin with `place`."""

    def __init__(self, tasks: Sequence[Task], bundles: Sequence[Any], place: int) -> None:
        self.names: dict[int, dict[object, str]] = {}  # Of the code in each task that isn't plain.
        self.plans: dict[int, Plan] = {}  # By bundle.
        self._exempt = dask.config.get(SETTING, ())
        self._layers: list[list[int]] = []  # Their bundles that have plans.
        self._graph = tasks, bundles, place

    def make_plans(self) -> None:
        tasks, bundles, place = self._graph
        if self._exempt is True:
            return
        self._exempt = [self._exempt] if isinstance(self._exempt, str) else self._exempt or ()
        layers = self._survey(tasks, bundles)
        # Every function comes before any one's second layer.
        firsts = {code: layer for layer, code in reversed(layers)}
        order = sorted(layers, key=lambda one: firsts[one[1]] != one[0])[:MOST_LAYERS]
        self._layers = [_spread(list(layers[one]), MOST_SCOUTS) for one in order]
        whole = {number for one in self._layers for number in _spread(one, 3)}
        for number in sorted({number for one in self._layers for number in one}):
            own = [k for k in bundles[number].tasks if k in self.names][:MOST_TASKS_IN_BUNDLE]
            while own and self.is_exempt(own[-1]):
                own.pop()
            self.plans[number] = Plan(place, own, number in whole)
            place = self.plans[number].places().stop

    def _survey(self, tasks: Sequence[Task], bundles: Sequence[Any]) -> dict[Any, dict[int, None]]:
        """Gives the bundles of each layer, which goes by its name and its code."""
        known: dict[str, dict[object, str]] = {}
        for k, task in enumerate(tasks):
            if task.runner is None or task.is_read or (task.function is None and not task.needs):
                continue
            if not isinstance(task.key, tuple):
                # It may call a method of its input.
                inputs = [self.names[one] for one in task.inputs.values() if one in self.names]
                is_method = type(task.function).__name__ == "methodcaller"
                names = _Probe(task.runner).names or (inputs[0] if inputs and is_method else {})
            elif (names := known.get(layer := name_of(task.key), None)) is None:  # type: ignore
                names = known[layer] = _Probe(task.runner).names
            if names:
                self.names[k] = names
        layers: dict[Any, dict[int, None]] = {}
        for number, bundle in enumerate(bundles):
            for k in (k for k in bundle.tasks if k in self.names and not self.is_exempt(k)):
                layer = name_of(tasks[k].key) if isinstance(tasks[k].key, tuple) else ""
                layers.setdefault((layer, frozenset(self.names[k])), {})[number] = None
        return layers

    def is_exempt(self, task: int) -> bool:
        exempt: Collection[str] = self._exempt
        return any(name in exempt for name in self.names[task].values())

    def choose(self, summaries: dict[int, Summary], seconds: float) -> tuple[list[int], list[int]]:
        """Gives the bundles to run again, and others whose chunks hold more than those."""
        chosen, better = set[int](), set[int]()
        spare = max(SPARE_SECONDS, SPARE_SHARE * seconds)
        for layer in self._layers:
            ranked = sorted(layer, key=lambda number: -summaries[number].holding)
            whole = [number for number in ranked if summaries[number].seconds]
            if whole and summaries[whole[0]].holding < summaries[ranked[0]].holding:
                better.add(ranked[0])
            chosen.update(whole[:1])
            for number in set(whole) - chosen:
                if (cost := sum(summaries[number].seconds)) <= spare:
                    chosen.add(number)
                    spare -= cost
        return sorted(chosen), sorted(better)
