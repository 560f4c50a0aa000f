"""Runs a list of tasks on the cluster."""

import base64
import contextlib
import dataclasses
import errno
import functools
import pickle
import random
import re
import traceback
import weakref
from collections.abc import Sequence
from typing import Any

from tarn import _native
from tarn._errors import Error, users_line
from tarn._graphs import bundling, packing
from tarn._graphs.boxes import Placement, Read, Shape, Write, box_around, slices_of
from tarn._graphs.generators import Originals, Report
from tarn._graphs.interpreter import channel, pickling
from tarn._graphs.interpreter.world import Lacking
from tarn._graphs.interpreter.bundles import NeedsReports, call_with_inputs, first
from tarn._graphs.own_code import OwnCode
from tarn._graphs.sampling import Sample
from tarn._graphs.sending import Needed, Sending
from tarn._graphs.tasks import Task, structure
from tarn._graphs.witness import Witness
from tarn._lazy import LazyArray
from tarn._lent_copies import check_lent_copies
from tarn._staging import staged
from tarn._transactions import Computation, open_computation

# The seeds of a try that has conflicted, with the first one last. The next try uses them again.
_spare_seeds = weakref.WeakKeyDictionary[Computation, list[int]]()


class _Arrays(contextlib.ExitStack):
    """Finds the array that holds each box. Values that are not stored yet get a hidden one."""

    def __init__(self, reads: Sequence[Read]) -> None:
        super().__init__()
        self.all: list[_native.Expression] = []
        self.written: set[int] = set()
        self._known: dict[int, tuple[int, Placement, Shape, Shape]] = {}
        self._reads = reads

    def locate(self, task: Read | Write) -> tuple[int, list[channel.Box]]:
        values = task.source if isinstance(task, Read) else task.target
        if not values.size:
            values.read()  # It may stand for earlier reads.
        if 0 in task.extents:
            return 0, []
        if id(values) not in self._known:
            self._add(values, *self._needed_of(values))
        ends = [a + n for a, n in zip(task.first, task.extents)]
        number, placement, first, end = self._known[id(values)]
        if any(map(int.__lt__, task.first, first)) or any(map(int.__gt__, ends, end)):
            number, placement, first, end = self._add(values, (0,) * values.ndim, values.shape)
        if isinstance(task, Write):
            self.written.add(number)
        return number, placement.boxes(tuple(map(int.__sub__, task.first, first)), task.extents)

    def _needed_of(self, values: LazyArray) -> tuple[Shape, Shape]:
        """The box around its reads, but for any that Dask has put within other tasks."""
        reads = [one for one in self._reads if one.source is values and 0 not in one.extents]
        if not reads or Placement.of(values):
            return (0,) * values.ndim, values.shape
        return box_around(reads)

    def _add(
        self, values: LazyArray, first: Shape, end: Shape
    ) -> tuple[int, Placement, Shape, Shape]:
        part = values[slices_of(first, tuple(map(int.__sub__, end, first)))]
        placement = Placement.of(part) or Placement.of(self.enter_context(staged([part]))[0])
        assert placement is not None
        self._known[id(values)] = len(self.all), placement, first, end
        self.all.append(placement.array)
        return self._known[id(values)]


def _as_refusal(error: Error) -> Exception:
    if missed := re.search(r'a task could not read "(.*)", though.*', str(error)):
        return PermissionError(errno.EACCES, missed[0], missed[1])
    if refused := re.search(r"a task .*which confinement refuses.*", str(error)):
        return PermissionError(errno.EPERM, refused[0])
    return error


def _as_raised(error: Error, objects: Sequence[Any]) -> BaseException:
    """The task's own exception. Its frames' lines are looked up here, where a notebook's are."""
    if not (found := re.search(r"<python (\S+)>", str(error))):
        return _as_refusal(error)
    whole, summary, key, frames = pickle.loads(base64.b64decode(found[1]))
    if summary == f"{NeedsReports.__name__}: ":
        return NeedsReports()
    raised: BaseException = RuntimeError(summary)
    with contextlib.suppress(Exception):
        if isinstance(own := pickling.unpack(memoryview(bytearray(whole)), objects), Exception):
            raised = own
    if key:
        shown = [one for one in frames if "/dask/" not in one[0]]
        lines = traceback.format_list([traceback.FrameSummary(*one) for one in shown])
        raised.add_note(f"On the cluster, in the task {key}:\n{''.join(lines)}".rstrip())
    return raised


def _runner_of(task: Task) -> Any:
    if task.runner is not None:
        return task.runner
    return functools.partial(call_with_inputs, task.function)


def _only_for(tasks: Sequence[Task], chosen: list[int]) -> tuple[list[Task], list[int]]:
    """A graph of these and of what they need, which gives nothing."""
    needed = set(chosen)
    for k in range(max(chosen), -1, -1):
        needed.update(tasks[k].inputs.values() if k in needed else ())
    moved = {k: new for new, k in enumerate(sorted(needed))}
    part = [
        dataclasses.replace(tasks[k], inputs={key: moved[j] for key, j in tasks[k].inputs.items()})
        for k in moved
    ]
    last = Task("nothing", None, chosen, functools.partial(first, None))
    last.inputs = {k: moved[k] for k in chosen}
    return [*part, last], [len(part)]


def run(tasks: Sequence[Task], wanted: Sequence[int]) -> list[Any]:
    """Gives the values of the wanted tasks."""
    check_lent_copies()
    computation = open_computation()
    undo = computation.undo if computation else contextlib.ExitStack()
    spare = _spare_seeds.setdefault(computation, []) if computation else []
    undo.callback(spare.append, seed := spare.pop() if spare else random.getrandbits(64))
    has_reports = False
    needed: Needed = []
    while True:
        originals, own_code = Originals(), OwnCode()
        sending = Sending(own_code, originals, needed)
        try:
            values, reports, better = _run_once(tasks, wanted, seed, sending, has_reports)
            if better:
                _run_once(
                    *_only_for(tasks, better), seed, Sending(own_code, Originals(), needed), True
                )
        except Lacking as lacking:
            if (missed := (lacking.args[0], lacking.args[1])) in needed:
                raise TypeError(f"`{missed[1]}` is needed in order to unpickle it") from None
            needed.append(missed)
            continue
        except NeedsReports:
            has_reports = True
            continue
        except Exception:
            if own_code.is_outdated():
                continue
            raise
        if not own_code.is_outdated():
            originals.accept(reports, undo)
            return values


def _run_once(
    tasks: Sequence[Task],
    wanted: Sequence[int],
    seed: int,
    sending: Sending,
    has_reports: bool,
) -> tuple[list[Any], list[Report], list[int]]:
    """Also gives tasks that the witness would rather have seen."""
    bundles = _native.cut_into_bundles(structure(tasks, wanted), wanted)
    job = _native.GraphJob(
        f"the computation{users_line()}",
        packing.command(),
        packing.common(seed, sending.own),
    )
    distinct = list(dict.fromkeys(wanted))

    def listing(bundle: Any) -> list[Any]:
        kept = set(bundle.kept)
        return [
            (k, k in kept, tasks[k].key, tasks[k].inputs, _runner_of(tasks[k]))
            for k in bundle.tasks
        ]

    with _Arrays([task.function for task in tasks if task.is_read]) as arrays:
        sample = Sample(tasks, bundles, len(tasks) + len(bundles))
        work, parts = bundling.pickled(list(map(listing, bundles)), sending, arrays.locate, sample)
        is_lone_fork = len(work) == 1 and work[0][0][0]  # It need never run again for a report.
        has_reports = bool(has_reports or sending.originals.sent or is_lone_fork)
        reports = [len(tasks) + k for k in range(len(bundles)) if has_reports]
        for k, (bundle, (code, used, boxes)) in enumerate(zip(bundles, work)):
            report = reports[k : k + 1]
            records = sample.plans[k].places() if k in sample.plans else ()
            job.add(bundle, code + sum(report).to_bytes(8), used, boxes, [*report, *records])
        del work
        distinct += reports
        witness = arrays.enter_context(Witness(tasks, sample, sending, seed))
        try:
            packed = job.run(arrays.all, parts, distinct + witness.places, list(arrays.written))
        except Error as error:
            raise _as_raised(error, sending.objects) from None
        objects = sending.objects
        values = {
            k: pickling.unpack(memoryview(one), objects)[0] for k, one in zip(distinct, packed)
        }
        sending.originals.moves(values[k] for k in reports)  # Its error says more.
        better = witness.check(packed[len(distinct) :])
    return [values[k] for k in wanted], [values[k] for k in reports], better
