"""Runs a few of a graph's tasks again, in a fork of the program, on the inputs that the nodes had.

That finds what no rule foresees, such as an option of an installed package. The tasks share one
process, as under Dask's own schedulers, so it also finds state that they would pass to each other.
A difference counts only if the fork repeats itself. A function that it can't run is named in a warning.
"""

import contextlib
import functools
import hashlib
import itertools
import math
import os
import pickle
import random
import shutil
import time
import uuid
import warnings
from collections.abc import Callable, Sequence
from importlib.machinery import ExtensionFileLoader, SourceFileLoader
from typing import Any, NamedTuple

import numpy as np

from tarn._graphs import forks, packing
from tarn._graphs.interpreter import evidence, pickling
from tarn._graphs.interpreter.chance import chance
from tarn._graphs.interpreter.warming import suit_to_confinement
from tarn._graphs.sampling import SETTING, Sample
from tarn._graphs.sending import Sending
from tarn._graphs.tasks import Task

ROUNDING = {2: 1e-2, 4: 2e-5}  # By the bytes of a real number.
ROUNDING_OF_OTHERS = 1e-9
# Others may come from the fork's walls, or from the threads that it has lost.
ERRORS_OF_TASKS = ArithmeticError, AssertionError, LookupError, ValueError, Warning
LEAST_RUNS, MOST_RUNS = 3, 12  # Before a difference counts. The more are for quick tasks.
LEAST_SECONDS = 1.1  # Between the first and the last of those, so that a clock has moved.
SECONDS_TO_COMPILE = 60

# By task and leaf, a digest of the fork's value, and words for the difference.
Differences = dict[tuple[int, Any], tuple[bytes, str]]


class Record(NamedTuple):
    bundle: int
    task: int
    before: bytearray
    after: bytearray
    seconds: float


def _bytes_of(leaf: Any) -> bytes:
    if isinstance(leaf, np.ndarray):
        return leaf.tobytes() + f"{leaf.dtype}{leaf.shape}".encode()
    return pickle.dumps(leaf)


def _difference(ours: Any, theirs: Any) -> str | None:
    if isinstance(ours, np.ndarray) and isinstance(theirs, np.ndarray):
        if (ours.shape, ours.dtype) != (theirs.shape, theirs.dtype):
            return f"{theirs.dtype} {theirs.shape} against {ours.dtype} {ours.shape}"
        with np.errstate(all="ignore"):
            if ours.dtype.kind in "fc":
                share = ROUNDING.get(ours.real.dtype.itemsize, ROUNDING_OF_OTHERS)
                sizes = np.abs(ours[np.isfinite(ours)])
                usual = np.median(sizes) if sizes.size else 0
                differs = ~np.isclose(theirs, ours, share, share * usual, equal_nan=True)
            else:
                differs = np.asarray((ours != theirs) & ((ours == ours) | (theirs == theirs)))
        if not differs.any():
            return None
        ours, theirs = ours[differs][0], theirs[differs][0]
    elif type(ours) is type(theirs) and ours == theirs:
        return None
    return f"{str(theirs)[:80]} against {str(ours)[:80]}"


def _do_as_nodes_do(seed: int) -> None:
    def surrounded(run_module: Callable[..., None]) -> Callable[..., None]:
        def wrapper(loader: Any, module: Any) -> None:
            with chance.importing(module):
                run_module(loader, module)
            suit_to_confinement(module)

        return wrapper

    chance.take_over()
    chance.graphs_seed = seed
    for loader in SourceFileLoader, ExtensionFileLoader:
        setattr(loader, "exec_module", surrounded(loader.exec_module))


class Witness(contextlib.ExitStack):
    """It forks the program as it is now."""

    def __init__(self, tasks: Sequence[Task], sample: Sample, sending: Sending, seed: int) -> None:
        super().__init__()
        self._tasks, self._sample, self._sending, self._seed = tasks, sample, sending, seed
        self._folder = os.path.join(min(packing.temporary_folders()), f"tarn-{uuid.uuid4().hex}")
        self._unseen: list[int] = []  # These two change only in the fork.
        self._revives = False
        self.places = [place for plan in sample.plans.values() for place in plan.places()]
        if self.places:
            self.callback(shutil.rmtree, self._folder, ignore_errors=True)
            self._fork = self.enter_context(forks.Fork(self._judge))
        self._began = time.monotonic()

    def check(self, kept: Sequence[bytearray]) -> list[int]:
        """`kept` has the values of its places. Gives tasks that would be better evidence."""
        if not self.places:
            return []
        at, plans = dict(zip(self.places, kept)), self._sample.plans
        summaries = {
            number: evidence.Summary(*pickling.unpack(memoryview(at[plan.place])))
            for number, plan in plans.items()
        }
        chosen, better = self._sample.choose(summaries, time.monotonic() - self._began)
        records = [
            Record(number, task, at[place], at[place + 1], seconds)
            for number in chosen
            for task, place, seconds in zip(
                plans[number].tasks, plans[number].places()[1::2], summaries[number].seconds
            )
        ]
        answer = self._fork.ask(records, math.inf, 2 * LEAST_SECONDS) if records else (None, [])
        found, unseen = answer or (None, [one.task for one in records])
        if found:
            task, words = found
            names = list(dict.fromkeys(self._sample.names[task].values()))
            raise RuntimeError(
                f"{' or '.join(names)} gives another result on the nodes than in your program, for "
                f"the same inputs: {words}, in the task {self._tasks[task].key!r}. It may depend on "
                f"what your program has set in an installed package or a compiled library, or on "
                f"what other tasks have left. Set that within the task, or pass it as an argument. "
                f"If it is meant to differ, call dask.config.set({{{SETTING!r}: {names[:1]!r}}})"
            )
        if unseen := [task for task in unseen if not self._sample.is_exempt(task)]:
            names = sorted({name for task in unseen for name in self._sample.names[task].values()})
            warnings.warn(
                f"{' and '.join(names)} could not be run in a confined fork of your program, so "
                f"nothing has checked the nodes' results against that. Compare a chunk with "
                f'scheduler="sync". To skip the check, call dask.config.set({{{SETTING!r}: {names!r}}})',
                RuntimeWarning,
            )
        return [task for number in better for task in plans[number].tasks]

    def _judge(self, records: list[Record]) -> tuple[tuple[int, str] | None, list[int]]:
        """In the fork, which stays as it was. Its own forks run the tasks. Also gives those of the
        tasks that it could not run.
        """
        found: Differences = {}
        began = first_end = time.monotonic()
        for count in range(1, MOST_RUNS + 1):
            is_last = count == MOST_RUNS or (count >= LEAST_RUNS and time.monotonic() > began + 1)
            if is_last:
                time.sleep(max(first_end + LEAST_SECONDS - time.monotonic(), 0))
            again = self._run_in_fork(records)
            first_end = time.monotonic() if count == 1 else first_end
            found = {k: one for k, one in again.items() if count == 1 or found.get(k) == one}
            if is_last or not found:
                break
        first = next(((task, words) for (task, _), (_, words) in found.items()), None)
        return first, self._unseen

    def _run_in_fork(self, records: list[Record]) -> Differences:
        """After a stall or a failure it tries once more, and then goes on without that function."""
        seconds, names = [one.seconds for one in records], self._sample.names
        limits = SECONDS_TO_COMPILE + 10 * sum(seconds), 1 + 2 * max(seconds)
        while left := [one for one in records if one.task not in self._unseen]:
            folder = f"{self._folder}/{uuid.uuid4().hex}"
            with forks.Fork(functools.partial(self._run, left)) as fork:
                if (found := fork.ask(folder, *limits)) is not None:
                    return found
            if self._revives:
                stalled = names[left[os.path.getsize(f"{folder}.progress") - 1].task]
                for _, own in itertools.groupby(left, lambda one: one.bundle):
                    tasks = (one.task for one in own)  # Its later ones may need what it leaves.
                    self._unseen += itertools.dropwhile(lambda k: names[k] != stalled, tasks)
            self._revives = True
        return {}

    def _run(self, records: list[Record], folder: str) -> Differences:
        os.makedirs(self._folder, 0o700, exist_ok=True)
        # Its size says which task has begun.
        progress = os.open(f"{folder}.progress", os.O_WRONLY | os.O_CREAT)
        numbers = {one.task: k for k, one in enumerate(records)}
        if self._revives:
            forks.revive()
        forks.confine(folder)
        _do_as_nodes_do(self._seed)
        found: Differences = {}
        for number, own in itertools.groupby(records, lambda one: one.bundle):
            chance.seed(number)
            values: dict[int, Any] = {}
            with contextlib.suppress(*ERRORS_OF_TASKS):
                for record in own:
                    os.pwrite(progress, b".", numbers[record.task])
                    values[record.task] = self._run_task(record, values, found)
        return found

    def _run_task(self, record: Record, values: dict[int, Any], found: Differences) -> Any:
        """Gives the value that the bundle's later tasks should get."""
        task, objects = self._tasks[record.task], self._sending.objects
        given, (position, pythons, numpys, draws) = pickling.unpack(
            memoryview(record.before), objects
        )
        kept = pickling.unpack(memoryview(record.after), objects)
        given = {key: given[key] if key in given else values[k] for key, k in task.inputs.items()}
        chance.position = position
        random.setstate(pythons)
        np.random.set_state(numpys)
        self._sending.originals.follow(draws)
        is_judged = kept is not None and not self._sample.is_exempt(record.task)
        try:
            result = task.runner(given)
        except ERRORS_OF_TASKS as error:
            if is_judged:
                found[record.task, ()] = b"", f"a result against {error!r}"[:200]
            raise
        if kept is None:
            return result
        ours, theirs, is_exact = evidence.leaves(result), evidence.leaves(kept[0]), True
        for path in ours | theirs:
            own, other = ours.get(path, "nothing"), theirs.get(path, "nothing")
            if (text := _bytes_of(own)) != _bytes_of(other):
                is_exact = False
                if is_judged and (words := _difference(own, other)):
                    found[record.task, path] = hashlib.sha256(text).digest(), words
        return result if is_exact else kept[0]
