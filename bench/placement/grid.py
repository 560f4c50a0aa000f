"""Compares the cost model with five fixed fractions of shipped calls, over 36 kinds of call."""

import itertools
import math
import re
import statistics
import subprocess
import threading
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass

FRACTIONS = ["ship", "0.75", "0.5", "0.25", "fetch"]
SECONDS = 1.3  # What a loop is sized to take under the model.
ROUNDS = 3
HOPELESS = 1.3  # A fraction whose first loop takes this many times the best one's is dropped.

Start = Callable[[str], subprocess.Popen[str]]


@dataclass(frozen=True)
class Point:
    argument_bytes: int
    reads: int
    body_us: int
    skewed: bool

    def __str__(self) -> str:
        spread = "skewed" if self.skewed else "even"
        return f"{self.argument_bytes} B, {self.reads} reads, {self.body_us} us, {spread}"


POINTS = [
    Point(*values)
    for values in itertools.product((0, 4 << 10, 64 << 10), (1, 128, 8192), (1, 50), (False, True))
]


class Program:
    """Runs one point's loops under one policy."""

    def __init__(self, process: subprocess.Popen[str], point: Point, stack: ExitStack) -> None:
        self.process = stack.enter_context(process)
        self.point = point
        self.times: list[float] = []
        self.answer()

    def answer(self) -> float:
        assert self.process.stdout
        line = self.process.stdout.readline()
        if not line and self.process.wait() > 0:
            raise RuntimeError(f"the program for {self.point} failed; reports.txt says why")
        return float(line.split("\t")[1]) if line else math.inf

    def loop(self, calls: int, limit: float = 120) -> float:
        """Its seconds, which are infinite if the program had to be stopped."""
        point = self.point
        shape = point.argument_bytes, point.reads, 1000 * point.body_us, int(point.skewed)
        timer = threading.Timer(limit, self.process.kill)
        timer.start()
        print(calls, *shape, file=self.process.stdin, flush=True)
        self.times.append(self.answer())
        timer.cancel()
        if self.times[-1] == math.inf:
            self.process.wait()
        return self.times[-1]


def calls_for(start: Start, rule: str, point: Point) -> int:
    with ExitStack() as stack:
        program = Program(start(rule), point, stack)
        calls = 2000
        while (seconds := program.loop(calls)) < SECONDS * 0.85:
            calls = round(calls * min(10, SECONDS / seconds))
    return calls


def measure(start: Start, rule: str, point: Point, calls: int) -> dict[str, list[float]]:
    """Each policy has a program of its own. Those that are still in the running take turns."""
    ships_less = point.argument_bytes < 8 * point.reads
    with ExitStack() as stack:
        model = Program(start(rule), point, stack)
        best = 4 * model.loop(calls)
        programs = {}
        for policy in FRACTIONS if ships_less else reversed(FRACTIONS):
            programs[policy] = Program(start(policy), point, stack)
            # The limit leaves time to check the answers.
            best = min(best, programs[policy].loop(calls, HOPELESS * best + SECONDS))
        rivals = [program for program in programs.values() if program.times[0] <= HOPELESS * best]
        for _ in range(1, ROUNDS):
            for program in model, *rivals:
                program.loop(calls)
    return {rule: model.times} | {policy: programs[policy].times for policy in FRACTIONS}


def compare(start: Start, rule: str, pattern: str) -> None:
    heads = (f"{policy:>8}" for policy in (rule, *FRACTIONS))
    print(f"{'median seconds':36}{'calls':>9}", *heads, " over the best; in its slowest loop")
    ratios = []
    for point in POINTS:
        if not re.search(pattern, str(point)):
            continue
        calls = calls_for(start, rule, point)
        times = measure(start, rule, point, calls)
        medians = {policy: statistics.median(loops) for policy, loops in times.items()}
        best = min(4 * medians[rule], *(medians[policy] for policy in FRACTIONS))
        ratios.append(medians[rule] / best)
        figures = (f"{seconds:8.2f}" for seconds in medians.values())
        over = f"{ratios[-1]:6.2f}{max(times[rule]) / best:6.2f}"
        print(f"{point!s:36}{calls:9}", *figures, over, flush=True)
    print(
        f"grid, {rule}: within 10% at {sum(ratio <= 1.1 for ratio in ratios)} of {len(ratios)} "
        f"points; geometric mean {statistics.geometric_mean(ratios):.2f}, worst {max(ratios):.2f}"
    )
