"""A thief takes a set part of a core in bursts of about 2 ms, at real-time priority, as a host would.

So every thread on that core slows alike. A hidden one counts as idle time, as a slower clock would.
"""

import ctypes
import os
import random
import signal
import time
from contextlib import ExitStack
from dataclasses import dataclass

from fleet import RECORDED_S, Machine

LONG = 3600.0


@dataclass(frozen=True)
class Theft:
    node: int
    part: float
    first: float = -LONG  # In seconds from the run's start.
    last: float = LONG
    is_hidden: bool = False


def spells(node: int, apart: float, length: float, part: float, rng: random.Random) -> list[Theft]:
    found, now = [], -60.0
    while now < LONG:
        first = now + rng.expovariate(1 / apart)
        now = first + length * rng.uniform(0.3, 1.7)
        found.append(Theft(node, part, first, now))
    return found


def thefts_from(node: int, machine: Machine, fastest: float, rng: random.Random) -> list[Theft]:
    in_spells = min(machine.spells * machine.spell_s / RECORDED_S, 0.9)
    steady = max(machine.stolen_beyond - in_spells * machine.stolen_in_spell, 0) / (1 - in_spells)
    thefts = [Theft(node, 1 - machine.core_speed / fastest, is_hidden=True)]
    if in_spells == 0:
        return [*thefts, Theft(node, steady)]
    apart = machine.spell_s * (1 - in_spells) / in_spells
    last = -LONG
    for spell in spells(node, apart, machine.spell_s, machine.stolen_in_spell, rng):
        thefts += [Theft(node, steady, last, spell.first), spell]
        last = spell.last
    return thefts


def steal(thefts: list[Theft], sharers: int, zero: float) -> None:
    for theft in thefts:
        time.sleep(max(0, zero + theft.first - time.monotonic()))
        began, used = time.monotonic(), time.thread_time()
        while time.monotonic() < zero + theft.last:
            until = time.monotonic() + random.uniform(0.001, 0.003)
            while time.monotonic() < until:
                pass
            due = began + (time.thread_time() - used) * sharers / theft.part
            time.sleep(max(0.0002, min(due, zero + theft.last) - time.monotonic()))


def start(thefts: list[Theft], cores: list[int], zero: float, stack: ExitStack) -> None:
    """`cores` has each node's. Nodes that share one share their losses too."""
    thefts = [theft for theft in thefts if theft.part > 0]
    for node, is_hidden in {(theft.node, theft.is_hidden) for theft in thefts}:
        if pid := os.fork():
            stack.callback(os.waitpid, pid, 0)
            stack.callback(os.kill, pid, signal.SIGKILL)
            continue
        try:
            ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # It ends with its parent.
            os.sched_setaffinity(0, {cores[node]})
            os.nice(1 if is_hidden else 0)
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
            own = [one for one in thefts if (one.node, one.is_hidden) == (node, is_hidden)]
            steal(own, cores.count(cores[node]), zero)
        except PermissionError:
            print("A thief needs the right to real-time priority.", flush=True)
            os.kill(os.getppid(), signal.SIGTERM)
        finally:
            os._exit(0)


def ideal_seconds(thefts: list[Theft], nodes: int, calm: float) -> float:
    """The time in which the cores that are left do the work of a calm run."""
    work, now, step = calm * nodes, 0.0, 0.05
    thefts = [theft for theft in thefts if theft.first < 10 * calm]
    while work > 0:
        work -= (nodes - sum(one.part for one in thefts if one.first <= now < one.last)) * step
        now += step
    return now
