"""Runs the placement benchmark's cases on a cluster, and prints how the policies compare."""

import os
import re
import statistics
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import timeline
from bed import BIN, MBIT, Bed

FRACTIONS = ["fetch", "0.25", "0.5", "0.75", "ship"]
FAULTY_NODE = 2


@dataclass
class Cases:
    cluster_file: Path
    bed: Bed | None  # Without one, faults are for the operator to make.
    policies: list[str]
    amount: (
        int | None
    )  # Replaces a case's own number of seeds, rounds, callers, percent or seconds.
    out: Path

    def run(self, policy: str, *command: str, report: str = "") -> subprocess.CompletedProcess[str]:
        prefix = self.bed.on(self.bed.nodes) if self.bed else []
        settings = {"TARN_CLUSTER": str(self.cluster_file), "TARN_POLICY": policy}
        done = subprocess.run(
            [*prefix, str(BIN / command[0]), *command[1:]],
            env=os.environ | settings | {"TARN_REPORT": report or "1"},
            capture_output=True,
            text=True,
            check=False,
        )
        with (self.out / "reports.txt").open("a") as reports:
            print(policy, *command, "\n" + done.stderr, file=reports)
        if done.returncode != 0:
            raise RuntimeError(f"{command} failed under {policy}:\n{done.stderr}")
        return done

    def measure(self, policy: str, case: str, amount: int) -> dict[str, list[float]]:
        seconds = defaultdict(list)
        done = self.run(policy, "bench-placement", case, str(self.amount or amount))
        for line in done.stdout.splitlines():
            name, value = line.split("\t")
            seconds[name].append(float(value))
        return seconds

    def compare(self, case: str, amount: int, title: str = "") -> None:
        for policy in self.policies:
            figures = [
                f"{name} {statistics.median(times):.4f} s"
                + (f" ({min(times):.4f} to {max(times):.4f})" if len(times) > 1 else "")
                for name, times in self.measure(policy, case, amount).items()
            ]
            print(f"{title or case}, {policy}:", ", ".join(figures), flush=True)

    def nightly(self) -> None:
        lines = set()
        for policy in self.policies:
            size = ["--lat", "1280", "--lon", "2560", "--cycles", str(self.amount or 4)]
            done = self.run(policy, "nightly", *size)
            lines.add(done.stdout)
            phases = dict(re.findall(r"^(\w+)=([\d.]+)$", done.stderr, re.MULTILINE))
            column, patch = float(phases["column"]), float(phases["patch"])
            print(f"nightly, {policy}: column {column} s, patch {patch} s, {column + patch:.3f} s")
        if len(lines) > 1:
            raise RuntimeError("the nightly run's lines depend on the policy")

    def busy(self) -> None:
        self.compare("plain", 5, "plain loop")
        for processes in (1, 4) if self.bed else ():
            with ExitStack() as stack:
                assert self.bed
                self.bed.occupy(FAULTY_NODE, processes, stack)
                self.compare("plain", 5, f"plain loop, {processes} other processes on one core")

    def grid(self) -> None:
        self.grid_at(100)
        if self.bed:
            print(f"With every link at {MBIT / 10:.0f} Mbit/s:")
            for node in range(self.bed.nodes):
                self.bed.set_rate(node, MBIT / 10)
            self.grid_at(20)
            for node in range(self.bed.nodes):
                self.bed.set_rate(node, MBIT)

    def grid_at(self, percent: int) -> None:
        rules = [policy for policy in self.policies if policy not in FRACTIONS]
        seconds = {policy: self.measure(policy, "grid", percent) for policy in FRACTIONS + rules}
        ratios = defaultdict(list)
        print(" " * 36, *(f"{policy:>8}" for policy in seconds), " over the best fraction")
        for point in seconds["ship"]:
            row = {policy: statistics.median(times[point]) for policy, times in seconds.items()}
            for rule in rules:
                ratios[rule].append(row[rule] / min(row[policy] for policy in FRACTIONS))
            over = (f"{ratios[rule][-1]:6.2f}" for rule in rules)
            print(f"{point:36}", *(f"{value:8.3f}" for value in row.values()), *over)
        for rule, all_ratios in ratios.items():
            print(
                f"grid, {rule}: within 10% at {sum(ratio <= 1.1 for ratio in all_ratios)} of "
                f"{len(all_ratios)} points; geometric mean "
                f"{statistics.geometric_mean(all_ratios):.2f}, worst {max(all_ratios):.2f}"
            )

    def stalls(self) -> None:
        """A program for each kind of work runs through one pause of 2 s."""
        kinds = ["running-loops", "elements", "snapshots", "commits"]
        if self.bed:
            threading.Timer(3, self.bed.pause, [FAULTY_NODE, 2]).start()
        with ThreadPoolExecutor(len(kinds)) as pool:
            runs = [pool.submit(self.measure, self.policies[0], kind, 7) for kind in kinds]
        longest = (
            f"{kind} {times[0]:.3f} s" for run in runs for kind, times in run.result().items()
        )
        print("the longest wait through a pause:", ", ".join(longest), flush=True)

    def faults(self) -> None:
        """Records loops through a pause and a slow link. `timeline.py` can draw the file again."""
        spans: list[str] = []

        def make_faults(bed: Bed) -> None:
            time.sleep(4)
            start = time.time()
            bed.pause(FAULTY_NODE, 2)
            spans.append(f"fault {start:.3f} {time.time():.3f} node paused\n")
            time.sleep(5)
            start = time.time()
            bed.set_rate(FAULTY_NODE, MBIT / 10)
            time.sleep(4)
            bed.set_rate(FAULTY_NODE, MBIT)
            spans.append(f"fault {start:.3f} {time.time():.3f} its link slowed tenfold\n")

        if self.bed:
            threading.Thread(target=make_faults, args=[self.bed], daemon=True).start()
        seconds = str(self.amount or 18)
        done = self.run(self.policies[0], "bench-placement", "steady", seconds, report="2")
        trace = self.out / "timeline.txt"
        trace.write_text(done.stderr + "".join(spans))
        timeline.draw(trace)

    def by_name(self) -> dict[str, Callable[[], None]]:
        return {
            "skew": lambda: self.compare("skew", 10),
            "writes": lambda: self.compare("writes", 5),
            "mix": lambda: self.compare("mix", 3),
            "nightly": self.nightly,
            "chatty": lambda: self.compare("chatty", 9),
            "single": lambda: self.compare("single", 16),
            "busy": self.busy,
            "stalls": self.stalls,
            "faults": self.faults,
            "grid": self.grid,
            "deciding": lambda: print(self.run("", "bench-placement-deciding").stdout, end=""),
        }
