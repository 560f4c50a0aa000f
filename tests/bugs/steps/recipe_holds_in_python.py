"""Wherever an outage meets an operation in Python, what it raises and what `settle` then says agree with the arrays."""

import re

from _outage import try_each
from rig import SCRATCH

SOURCE = """
import ctypes, sys, time
import numpy as np, xarray as xr, tarn
outage, own = ctypes.CDLL(None), sys.argv[1] + "/"

def surely(work):
    for left in range(100, -1, -1):
        try:
            return work()
        except tarn.Error:
            if not left: raise

def once(work):
    try:
        try:
            work()
        finally:
            outage.reconnect()
    except tarn.OutcomeUnknown as error:
        return "applied" if surely(lambda: tarn.settle(error.id)) else "unapplied"
    except tarn.Error:
        return "failed"
    return "returned"

def exactly_once(work):
    assert any(once(work) in ("returned", "applied") for _ in range(100)), "the set-up keeps failing"

def row(time): return xr.DataArray(np.zeros((1, 4)), {"time": [time]}, ("time", "x"))
def all_of(*names):
    values = {int(value) for name in names for value in tarn.open(own + name)[...].flat}
    return values.pop() if len(values) == 1 else -1000
def add(name): tarn.save(tarn.open_dataarray(own + name) + 1, own + name, mode="w")
def exchange():
    swapped, seen = False, 0
    while not swapped: swapped, seen = hot.compare_exchange(1, seen, seen + 1)
def made(): return len(tarn.names(fresh))
def gone(): return 1 - made()
def make(): tarn.create(fresh + "a", 1)
def length(): return len(tarn.open(own + "log"))

for name in "a", "b": exactly_once(lambda: tarn.save(row(0), own + name))
exactly_once(lambda: tarn.save(row(0), own + "log", "a", append_dim="time"))
a, hot = (surely(lambda: tarn.open(name)) for name in (own + "a", "hot"))
run, count = {
    "assign": (lambda: a.__setitem__(..., before + 1), lambda: all_of("a")),
    "assign-formula": (lambda: a.__setitem__(..., tarn.open_dataarray(own + "b").data + before + 1), lambda: all_of("a")),
    "fetch_add": (lambda: hot.fetch_add(0, 1), lambda: int(hot[0]) % (1 << 32)),
    "exchange": (exchange, lambda: int(hot[1]) % (1 << 32)),
    "create": (lambda: tarn.create(fresh + "a", (1, 4), like=a), made),
    "append": (lambda: tarn.open(own + "log").append(np.ones((1, 4)), {"time": [tries]}), length),
    "save": (lambda: tarn.save(row(0), fresh + "a"), made),
    "save-dataset": (lambda: tarn.save(xr.Dataset({"a": row(0), "b": row(0)}), fresh), lambda: made() / 2),
    "save-append": (lambda: tarn.save(row(tries), own + "log", "a", append_dim="time"), length),
    "save-growing": (lambda: tarn.save(row(0), fresh + "a", "a", append_dim="time"), made),
    "replace": (lambda: add("a"), lambda: all_of("a")),
    "named-step": (lambda: tarn.step(lambda: add("a"), name=fresh + "step"), lambda: all_of("a")),
    "copy": (lambda: tarn.copy(own + "a", fresh + "a"), made),
    "tag": (lambda: tarn.create_tag(fresh + "a", "v"), made),
    "rename": (lambda: tarn.rename(fresh + "a", f"{own}renamed-{tries}"), gone),
    "remove": (lambda: tarn.remove(fresh + "a"), gone),
    "undelete": (lambda: tarn.undelete(fresh + "a"), made),
}[sys.argv[1]]
tries, end = 0, time.monotonic() + 120

def attempt(messages):
    global fresh, before, tries
    tries += 1
    fresh = f"{own}new-{tries}/"
    if sys.argv[1] in ("tag", "rename", "remove", "undelete"): exactly_once(make)
    if sys.argv[1] == "undelete": exactly_once(lambda: tarn.remove(fresh + "a"))
    before = surely(count)
    first = outage.messages_sent()
    outage.cut_after(messages)
    how, sent = once(run), outage.messages_sent() - first
    print(f"{how} {surely(count) - before:g}", flush=True)
    return sent

attempt(0)
for messages in range(min(attempt(0), attempt(0)) + 7, 0, -1):  # Renewals count too.
    attempt(messages), attempt(0)  # That brings the connections and workers back.
    if time.monotonic() > end: break
"""
(SCRATCH / "recipe.py").write_text(SOURCE)
try_each(re.findall(r'^    "([\w-]+)":', SOURCE, re.M), "/usr/bin/python3", SCRATCH / "recipe.py")
