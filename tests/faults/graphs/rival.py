"""One of several programs that read and change the same arrays in every way, until SIGTERM.

Its argument is its number. With none, it makes the arrays, or if they exist reads them all.
It prints a line of JSON for each operation, in the terms of tests/history/history.hpp.
"""

import json
import random
import signal
import sys
import time
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
import tarn
import xarray as xr

T = TypeVar("T")
Accesses = list[tuple[int, int, int]]
READ, WRITE, ADD = 0, 2, 3
# Each array has two cells. Anybody replaces the shared ones, and each rival one of the others.
SHARED, RIVALS = 2, 3
NAMES = [f"rivals/{k}" for k in range(SHARED + RIVALS + 1)]
LASTING = len(NAMES) - 1  # Nobody replaces this one.
LOG, LAST_IN_LOG = "rivals/log", 2 * len(NAMES)


def insist(call: Callable[[], T]) -> T:
    while True:
        try:
            return call()
        except tarn.Error:
            time.sleep(0.1)


def opened(array: int) -> xr.DataArray:
    return tarn.open_dataarray(NAMES[array], chunks=random.choice([None, None, None, 1]))


def both(kind: int, array: int, values: Any) -> Accesses:
    return [(kind, 2 * array + k, int(value)) for k, value in enumerate(np.asarray(values))]


# Each is given the rival's own array and a unique value. It adds a function that gives its accesses
# if it has been saved, and does so before it may be.
Told = list[Callable[[], Accesses]]


def write(own: int, value: int, told: Told) -> None:
    array, index = random.choice([*range(SHARED), LASTING]), random.randrange(2)
    told.append(lambda: [(WRITE, 2 * array + index, value)])
    tarn.open(NAMES[array])[index] = value


def replace(own: int, value: int, told: Told) -> None:
    array = random.randrange(SHARED)
    told.append(lambda: both(ADD, array, [value, value]))
    tarn.save(opened(array) + value, NAMES[array], mode="w")


def step(own: int, value: int, told: Told) -> None:
    def work() -> None:
        source, (first, second) = random.randrange(len(NAMES)), random.sample(range(SHARED), 2)
        seen = opened(source).values if value % 2 else tarn.open(NAMES[source])[...]
        told.append(lambda: both(READ, source, seen) + both(WRITE, first, seen + value))
        tarn.save(xr.DataArray(seen + value, dims="x"), NAMES[first], mode="w")
        if random.randrange(2):
            told.append(lambda: both(ADD, second, [value, value]))
            tarn.save(opened(second) + value, NAMES[second], mode="w")

    tarn.step(work)


def save(own: int, value: int, told: Told) -> None:
    def accesses() -> Accesses:
        result = insist(lambda: tarn.open(NAMES[own])[...])
        return both(READ, source, result - value) + both(WRITE, own, result)

    source = random.randrange(len(NAMES))
    told.append(accesses)
    tarn.save(opened(source) + value, NAMES[own], mode="w")


def append(own: int, value: int, told: Told) -> None:
    def accesses() -> Accesses:
        log = insist(lambda: tarn.open(LOG))
        (result,) = insist(lambda: log[log.coords["by"] == value]).tolist()
        return [(READ, 2 * source, result - value), (WRITE, LAST_IN_LOG, result)]

    source = random.randrange(len(NAMES))
    told.append(accesses)
    tarn.save((opened(source)[:1] + value).assign_coords(by=("x", [value])), LOG, append_dim="x")


def load(own: int, value: int, told: Told) -> None:
    arrays = random.sample(range(len(NAMES)), 3)
    seen = xr.Dataset({str(array): opened(array) for array in arrays}).compute()
    told.append(lambda: [one for array in arrays for one in both(READ, array, seen[str(array)])])


def read_all(own: int, value: int, told: Told) -> None:
    def work() -> None:
        seen = [*np.ravel([tarn.open(name)[...] for name in NAMES]), tarn.open(LOG)[-1]]
        told.append(lambda: both(READ, 0, seen))

    tarn.step(work)


def attempt(operation: Callable[[int, int, Told], None], own: int, value: int) -> None:
    told: Told = []
    began, is_done, is_unknown, is_outrun, error = time.monotonic_ns(), True, False, False, ""
    try:
        operation(own, value, told)
        thrown = began
    except tarn.Error as failure:
        thrown, error, is_done = time.monotonic_ns(), str(failure), False
        # Outside a step, an array that a rival has replaced since it was opened is just gone.
        is_outrun = isinstance(failure, tarn.Conflict) or " removed" in error
        if isinstance(failure, tarn.OutcomeUnknown):
            call, is_unknown = failure.id, True
            is_done = insist(lambda: tarn.settle(call))
    line = dict(label=operation.__name__, began=began, thrown=thrown, ended=time.monotonic_ns())
    line |= dict(done=is_done, unknown=is_unknown, error="" if is_outrun else error)
    line["accesses"] = [one for accesses in told if is_done for one in accesses()]
    print(json.dumps(line), flush=True)


def main() -> None:
    if not sys.argv[1:] and tarn.names(LOG):
        return attempt(read_all, 0, 0)
    if not sys.argv[1:]:
        for name in NAMES:
            tarn.create(name, 2, "int64", dims="x")
        tarn.save(xr.DataArray([0], {"by": ("x", [0])}, "x"), LOG, append_dim="x")
        return
    stops: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: stops.append(number))
    random.seed(number := int(sys.argv[1]))
    operations = [write, replace, step, save, append, load, read_all]
    for unique in random.sample(range(1, 1 << 30), 100_000):
        attempt(random.choice(operations), SHARED + number, unique * RIVALS + number)
        time.sleep(random.uniform(0, 0.1))
        if stops:
            return


if __name__ == "__main__":
    main()
