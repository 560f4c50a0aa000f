"""Which steps and computations are under way, and so must hear of each read.

The binding asks here before it reads or changes anything. docs/internals/python.md has
the design.
"""

import contextlib
import functools
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from multiprocessing.pool import TERMINATE, ApplyResult, IMapIterator, Pool, ThreadPool
from typing import Any, TypeVar

from tarn import _native
from tarn._errors import Conflict, Error, OutcomeUnknown
from tarn._origins import Origin
from tarn._past_reads import PastRead, acting_for, actor, next_tick, note_reads, note_refusal

T = TypeVar("T")
MOST_TRIES = 4  # Only a fault can make one fail that has its arrays locked.
PATIENCE_SECONDS, GLANCE_SECONDS = 5, 0.05
SECONDS_FOR_WORK = 30  # That a step's function has begun, and not waited for.


class Step:
    def __init__(self, made: _native.Unpublished) -> None:
        self.reads = _native.ReadSet(False)
        self.made = made
        self.has_ended = threading.Event()
        self.is_saved = False
        self.once_saved: list[Callable[[], None]] = []
        self._thread = threading.get_ident()
        self.has_refused = False
        self.failure: BaseException | None = None  # Of a change, which the function may not see.
        self.threads: set[threading.Thread] = set()
        self.futures: set[object] = set()  # And their callbacks.
        self.pools: list[Any] = []  # Those of multiprocessing that it has made.
        self.jobs: list[tuple[Any, int]] = []  # Those that it has given to each ThreadPool.
        # The threads of pools, which have none of its work left once it is saved.
        self.lent = weakref.WeakSet[threading.Thread]()

    def finish_work(self) -> None:
        end = time.monotonic() + SECONDS_FOR_WORK
        while True:
            self.threads -= {one for one in list(self.threads) if not one.is_alive()}
            is_busy = any(
                job in pool._cache and pool._state != TERMINATE for pool, job in self.jobs
            )
            if not is_busy and not self.futures and not self.threads:
                for pool in self.pools:
                    self.lent.update([] if pool._cache else [*pool._pool, pool._result_handler])
                return
            if time.monotonic() > end:
                raise Error(
                    "the step has saved nothing, as a thread or a pool's work that it began is still "
                    "under way. Wait for that in the step's function, or begin it outside the step"
                )
            time.sleep(GLANCE_SECONDS)

    def wait(self) -> None:
        """For a thread that has no step. Nothing shows whether it works for this one, but if it
        does, this one waits for it, and does so outside Tarn's calls.
        """
        left = PATIENCE_SECONDS / GLANCE_SECONDS
        while not self.has_refused and not self.has_ended.wait(GLANCE_SECONDS):
            frame = sys._current_frames().get(self._thread)
            stack = traceback.walk_stack(frame) if frame else ()
            modules = {str(one.f_globals.get("__name__")) for one, _ in stack} - {"tarn._steps"}
            left -= not any(module.startswith("tarn.") for module in modules)
            self.has_refused |= left <= 0
        if not self.is_saved:
            raise Error(
                "nothing was changed, as another thread was in a step, which this change could not "
                "be a part of. Call tarn.save from the step's own thread, or give this thread a "
                "tarn.step of its own"
            )


class Computation:
    """One call of the program's, whose result must be of one instant."""

    def __init__(self, saves: bool, may_repeat: bool) -> None:
        self.reads = _native.ReadSet(not saves)
        self.saves = saves
        self.may_repeat = may_repeat
        self.has_read = False
        self.gives_origins = False
        self.given: list[Origin] = []  # Those of its operands.
        self.copied: dict[int, Origin] = {}  # Those of the engine's copies that it has used.
        self.past_reads: list[PastRead] = []  # Its own, once it has ended.
        self.undo = contextlib.ExitStack()  # What is taken back before another try.
        self.staged: dict[int, Any] = {}  # As in tarn._graphs.local_graphs.


_open_steps: set[Step] = set()
_started_in = weakref.WeakKeyDictionary[threading.Thread, Step]()
_step = ContextVar[Step | None]("tarn's step", default=None)
# In work that a step has given to an earlier step's ThreadPool: the step that gave it.
_borrower = ContextVar[Step | None]("tarn's borrowing step", default=None)
_computation = ContextVar[Computation | None]("tarn's computation", default=None)
# In a task that Dask runs in this process: the computation that the graph's chunks are read for.
_graph = ContextVar[Computation | None]("tarn's graph", default=None)


@contextlib.contextmanager
def _setting(variable: ContextVar[T], value: T) -> Iterator[None]:
    token = variable.set(value)
    try:
        yield
    finally:
        variable.reset(token)


def open_computation() -> Computation | None:
    return _computation.get()


def own_step() -> Step | None:
    step = _served_step() if _open_steps else None
    return step if step in _open_steps else None


def may_begin_step() -> bool:
    """Work for an older ThreadPool may, whether or not a step has made that pool."""
    return own_step() in (None, _borrower.get())


def _served_step() -> Step | None:
    """A thread that a step has started stays that step's when it has ended."""
    parent = _started_in.get(thread := threading.current_thread())
    return _step.get() or (None if parent and parent.is_saved and thread in parent.lent else parent)


@contextlib.contextmanager
def needed_by_step() -> Iterator[None]:
    try:
        yield
    except BaseException as error:
        if step := own_step():
            step.failure = step.failure or error
        raise


@functools.cache
def _wrap_threads() -> None:
    """The threads that a step starts, and the work that it gives to a pool, are part of it."""
    start, submit = threading.Thread.start, ThreadPoolExecutor.submit
    add_callback = Future.add_done_callback

    @functools.wraps(start)
    def start_in_step(thread: threading.Thread) -> None:
        starter = str(sys._getframe(1).f_globals.get("__name__"))
        if (step := _served_step()) and starter != ThreadPoolExecutor.__module__:
            _started_in[thread] = step
        start(thread)
        if step and starter.startswith("concurrent.futures"):
            step.lent.add(thread)
        elif step and not thread.daemon:
            step.threads.add(thread)

    @functools.wraps(submit)
    def submit_in_step(pool: Any, function: Any, /, *arguments: Any, **options: Any) -> Any:
        future = submit(pool, _for_step(function), *arguments, **options)
        if step := _served_step():
            step.futures.add(future)
            add_callback(future, step.futures.discard)
        return future

    @functools.wraps(add_callback)
    def add_in_step(future: Future[Any], fn: Callable[..., object]) -> None:
        if (step := _served_step()) is None:
            return add_callback(future, fn)

        def call(done: Future[Any]) -> None:
            try:
                with _setting(_step, step):
                    fn(done)
            finally:
                unfinished.discard(call)

        (unfinished := step.futures).add(call)
        add_callback(future, call)

    setattr(threading.Thread, "start", start_in_step)
    setattr(Future, "add_done_callback", add_in_step)
    setattr(ThreadPoolExecutor, "submit", submit_in_step)


def _for_step(function: Any, pool: ThreadPool | None = None) -> Any:
    """It will work for the step that this thread serves, if any."""
    if function is None or (step := _served_step()) is None:
        return function
    borrower = step if pool and pool not in step.pools else None

    def work(*arguments: Any, **options: Any) -> Any:
        with _setting(_step, step), _setting(_borrower, borrower):
            return function(*arguments, **options)

    return work


@functools.cache
def _wrap_pools() -> None:
    """The same for those of multiprocessing's that any step has made."""
    make_pool, of_steps = Pool.__init__, weakref.WeakSet[Pool]()

    @functools.wraps(make_pool)
    def make_in_step(pool: Pool, /, *arguments: Any, **options: Any) -> None:
        make_pool(pool, *arguments, **options)
        if step := own_step():
            step.pools.append(pool)
            of_steps.add(pool)

    def giving_work(method: Any) -> Any:
        @functools.wraps(method)
        def wrapper(pool: ThreadPool, func: Any, *arguments: Any, **options: Any) -> Any:
            return method(
                pool, _for_step(func, pool) if pool in of_steps else func, *arguments, **options
            )

        return wrapper

    def noting_job(make: Any) -> Any:
        @functools.wraps(make)
        def wrapper(result: Any, pool: Pool, *arguments: Any, **options: Any) -> None:
            make(result, pool, *arguments, **options)
            if isinstance(pool, ThreadPool) and pool in of_steps and (step := own_step()):
                step.jobs.append((pool, result._job))
                for name in vars(result).keys() & {"_callback", "_error_callback"}:
                    setattr(result, name, _for_step(getattr(result, name), pool))

        return wrapper

    setattr(Pool, "__init__", make_in_step)
    for name in "apply_async", "_map_async", "imap", "imap_unordered":
        setattr(ThreadPool, name, giving_work(getattr(ThreadPool, name)))
    for kind in ApplyResult, IMapIterator:
        setattr(kind, "__init__", noting_job(getattr(kind, "__init__")))


@contextlib.contextmanager
def new_step(made: _native.Unpublished) -> Iterator[Step]:
    step, began = Step(made), next_tick()
    try:
        _wrap_threads()
        _wrap_pools()
        _open_steps.add(step)
        with _setting(_step, step), _setting(_computation, None), _explained(step.reads):
            yield step
        for call in step.once_saved if step.is_saved else []:
            call()
    except Conflict:
        for one in step.reads.origins():
            note_refusal(one.name, since=began)
        raise
    finally:
        _open_steps.discard(step)
        step.has_ended.set()
        step.pools.clear()
        step.jobs.clear()
        step.made.discard()


def _sets_with(computation: Computation | None) -> list[_native.ReadSet]:
    """A thread that has no step may be working for any."""
    own = own_step()
    sets = [step.reads for step in ([own] if own else list(_open_steps))]
    if computation is None:
        return sets
    computation.has_read = True
    if computation.gives_origins:
        computation.reads.note_outset()
    return [computation.reads, *sets]


def _open_save() -> Computation | None:
    computation = _computation.get()
    return computation if computation and computation.saves else None


def is_saving() -> bool:
    return _open_save() is not None


def readers() -> list[_native.ReadSet]:
    return _sets_with(_computation.get())


def catalog_readers() -> list[_native.ReadSet]:
    return _sets_with(_open_save())


@needed_by_step()
def allow_change() -> None:
    if own_step():
        raise Error(
            "nothing was changed, as a step can make its changes only with tarn.save. Make this "
            "one before or after the step, or save the changed values, as from where()"
        )
    for computation in _computation.get(), _graph.get():
        if computation:
            computation.may_repeat = False
    for step in list(_open_steps):
        step.wait()
    if _served_step():
        raise Error(
            "nothing was changed, as this thread was started by a step that has ended. Start "
            "it outside the step, or give it a tarn.step of its own"
        )


@contextlib.contextmanager
def _explained(reads: _native.ReadSet, kind: type[Exception] = Exception) -> Iterator[None]:
    """A failure may come of a state that never was, or of an array that has been replaced."""
    try:
        yield
    except (Conflict, OutcomeUnknown):
        raise
    except kind as error:
        try:
            reads.explain_failure()
        except Conflict as conflict:
            raise Conflict(f"{conflict} ({error})") from error
        raise


def _run(computation: Computation, work: Callable[[], T]) -> T:
    first, tries = computation.reads, 1
    token = _computation.set(computation)
    try:
        while True:
            try:
                return work()
            except Conflict:
                is_worth_it = computation.may_repeat and computation.has_read and tries < MOST_TRIES
                if not is_worth_it or not (reads := computation.reads.for_next_try()):
                    raise
                computation.undo.close()
                computation.reads, tries = reads, tries + 1
    finally:
        _computation.reset(token)
        first.end()


def at_one_instant(
    work: Callable[[], T],
    resting_on: Callable[[T, _native.ReadSet], T] | None = None,
    may_repeat: bool = True,
) -> T:
    """Raises Conflict unless all that `work` reads is of one instant. If it may, it first tries
    again with the arrays locked.

    `resting_on` makes what is still to be computed in a result depend on those reads.
    """
    if _computation.get():
        return work()
    computation = Computation(False, may_repeat and not own_step())
    computation.gives_origins = resting_on is not None

    def confirmed() -> T:
        began = next_tick()
        with _explained(computation.reads, Error if resting_on else Exception):
            result = work()
        if not computation.has_read:
            return result
        computation.reads.confirm()
        computation.past_reads = note_reads(computation.reads.origins(), began)
        return resting_on(result, computation.reads) if resting_on else result

    return _run(computation, confirmed)


def origins_from(reads: _native.ReadSet) -> list[Origin]:
    """For `resting_on`."""
    computation, by_array = _computation.get(), {one.id: one for one in reads.origins()}
    assert computation is not None
    return [computation.copied.get(key) or Origin(one) for key, one in by_array.items()]


def unremembered(work: Callable[[], T]) -> T:
    """For reads whose values the program never sees."""
    return work() if _computation.get() else _run(Computation(False, False), work)


def saved_alone(work: Callable[[_native.ReadSet], T]) -> T:
    """Like `at_one_instant`, for a save outside a step, which must itself depend on the reads."""
    allow_change()
    computation = Computation(True, True)

    def explained() -> T:
        with _explained(computation.reads):
            return work(computation.reads)

    return _run(computation, explained)


def begin_output() -> None:
    """What the computation does from here on can't be undone, or done again."""
    computation = _computation.get()
    assert computation is not None
    if computation.has_read:
        computation.reads.confirm()
        computation.reads.unlock()
    computation.may_repeat = False


def as_programs_own() -> contextlib.AbstractContextManager[None]:
    """For a read that only a step or a save depends on."""
    return _setting(_computation, _open_save())


@contextlib.contextmanager
def as_task() -> Iterator[None]:
    """What a task's own code does with the cluster is as if the program did it."""
    with _setting(_graph, _computation.get()), _setting(acting_for, actor()), as_programs_own():
        yield


def is_called_for_chunk() -> bool:
    """Whether Dask's arrays have asked for this read, and not the program's code."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module = str(frame.f_globals.get("__name__"))
        if module.partition(".")[0] not in ("tarn", "xarray", "numpy"):
            return module.startswith("dask.array.")
    return False


def as_chunk() -> contextlib.AbstractContextManager[None]:
    """In a task, for the read of one of its graph's chunks."""
    return _setting(_computation, _computation.get() or _graph.get())
