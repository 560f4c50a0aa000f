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

import choices
import grid
import timeline
from bed import BIN, MBIT, Bed, call

FAULTY_NODE = 2


@dataclass
class Cases:
    cluster_file: Path
    bed: Bed | None  # Without one, faults are for the operator to make.
    policies: list[str]
    amount: int | None  # Replaces a case's own number of seeds, rounds, callers or seconds.
    out: Path
    points: str = ""  # A pattern for the names of the grid's points.

    def command(self, program: str, *arguments: str) -> list[str]:
        prefix = self.bed.on(self.bed.nodes) if self.bed else []
        return [*prefix, str(BIN / program), *arguments]

    def environment(self, policy: str, report: str) -> dict[str, str]:
        cluster = str(self.cluster_file)
        return os.environ | {"TARN_CLUSTER": cluster, "TARN_POLICY": policy, "TARN_REPORT": report}

    def run(self, policy: str, *command: str, report: str = "") -> subprocess.CompletedProcess[str]:
        done = subprocess.run(
            self.command(*command),
            env=self.environment(policy, report or "1"),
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
            print(f"nightly, {policy}: lookups and calls {phases['calls']} s")
        if len(lines) > 1:
            raise RuntimeError("the nightly run's lines depend on the policy")

    def choices(self) -> None:
        """Changes one thing at a time, and draws where the nightly run's column calls go."""
        bed = self.bed
        if not bed:
            return print("choices: it needs the bed, to change the links and the load")
        variants = {rounds: f"bench-placement-nightly-{rounds}" for rounds in (20, 2000)}
        call("cmake", "--build", BIN.parent, "--target", *variants.values())

        def columns(program: str = "nightly") -> choices.Calls:
            size = ["--lat", "1280", "--lon", "1280", "--sweeps", "1"]
            cycles = ["--cycles", str(self.amount or 3)]
            return choices.column_calls(self.run("", program, *size, *cycles, report="2").stderr)

        usual = columns()
        rounds = {"20": columns(variants[20]), "200": usual, "2000": columns(variants[2000])}
        links = {str(MBIT): usual}
        for mbit in (MBIT // 4, MBIT // 16):
            bed.set_rates(mbit)
            links[str(mbit)] = columns()
        bed.set_rates(MBIT)
        loads = {"0": usual}
        for processes in (1, 3):
            with ExitStack() as stack:
                bed.occupy(FAULTY_NODE, processes, stack)
                loads[str(processes)] = columns()
        choices.draw(
            {
                "every link, Mbit/s": links,
                "rounds in a column's body": rounds,
                "other processes on one owner's core": loads,
            },
            self.out / "choices.svg",
        )

    def busy(self) -> None:
        self.compare("plain", 5, "plain loop")
        for processes in (1, 4) if self.bed else ():
            with ExitStack() as stack:
                assert self.bed
                self.bed.occupy(FAULTY_NODE, processes, stack)
                self.compare("plain", 5, f"plain loop, {processes} other processes on one core")

    def start(self, policy: str) -> subprocess.Popen[str]:
        """A program that runs the grid's loops as it is given them."""
        with (self.out / "reports.txt").open("a") as reports:
            return subprocess.Popen(
                self.command("bench-placement", "points", str(self.amount or 1)),
                env=self.environment(policy, "1"),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=reports,
                text=True,
            )

    def grid(self) -> None:
        rules = [policy for policy in self.policies if policy not in grid.FRACTIONS]
        if not self.bed:
            return grid.compare(self.start, rules[0], self.points)
        for mbit in (MBIT, MBIT / 10):
            print(f"With every link at {mbit:.0f} Mbit/s:")
            self.bed.set_rates(mbit)
            grid.compare(self.start, rules[0], self.points)
        self.bed.set_rates(MBIT)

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
            "choices": self.choices,
            "chatty": lambda: self.compare("chatty", 9),
            "lookups": lambda: self.compare("lookups", 5),
            "single": lambda: self.compare("single", 16),
            "busy": self.busy,
            "stalls": self.stalls,
            "faults": self.faults,
            "grid": self.grid,
            "deciding": lambda: print(self.run("", "bench-placement-deciding").stdout, end=""),
        }
