"""Compiles batches of cases, and runs each under several settings."""

import itertools
import os
import random
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from .case import Case, program
from .results import Record, records_by_case, verdict

HARNESS = Path(__file__).parents[1] / "harness"
POLICIES = ["workers", "program", "ship", "fetch", "random", "0.3"]
CLUSTERS = {
    "roomy": ["--nodes", "5", "--threads", "3", "--memory", "1G"],
    "cramped": ["--nodes", "3", "--threads", "2", "--memory", "48M"],
}
# The serial program is built so plainly that a compiler's fault won't be in both.
SERIAL_COMPILER = ["g++", "-std=c++20", "-Og", "-ffp-contract=off", "-w"]
# How TARN_REPORT shows that the runtime took a path.
PATHS = {
    "sent iterations to their data": r" [1-9]\d* iterations shipped in",
    "fetched elements": r" [1-9]\d* elements fetched",
    "copied blocks": r" [1-9]\d* bytes of blocks copied",
    "lent iterations": r" [1-9]\d* lent iterations",
    "ran in stages": r" iterations ran in stages",
    "ran by a plan": r" iterations ran with remembered addresses",
    "ran in the program": r" iterations ran in the program",
    "ran serially": r"serially",
    "shipped calls": r" [1-9]\d* shipped to the owner",
}


def vector_widths() -> list[int]:
    """In bytes. They are those that this processor has."""
    features = set(Path("/proc/cpuinfo").read_text().split())
    needs: dict[int, set[str]] = {16: set(), 32: {"avx2"}, 64: {"avx512vl", "avx512bw", "avx512dq"}}
    return [width for width, needed in needs.items() if needed <= features]


@dataclass(frozen=True)
class Setting:
    flags: str
    width: int
    policy: str
    cluster: str
    lots: str = ""  # As TARN_LOTS.
    thresholds: int = 0  # As TARN_THRESHOLDS.

    def __str__(self) -> str:
        where = f"{self.cluster} cluster{f', lots {self.lots}' if self.lots else ''}"
        where += f", thresholds {self.thresholds}" * (self.thresholds != 0)
        return f"{self.flags}, {self.width}-byte vectors, {self.policy}, {where}"


def settings_of_lots(flags: Sequence[str], turn: int) -> list[Setting]:
    """Every loop is tried in lots first, on each cluster, and then none is."""
    widths = vector_widths()
    runs = [(cluster, "always") for cluster in CLUSTERS] + [("roomy", "never")]
    return [Setting(flags[0], widths[turn % len(widths)], "workers", *run) for run in runs]


def settings_of_thresholds(flags: Sequence[str], turn: int, seeds: range) -> list[Setting]:
    """Each seed draws other thresholds, and goes with one policy and cluster."""
    widths = vector_widths()[1:] or vector_widths()  # The narrowest have no plans or stages.
    policies = ["workers", "random", "adaptive", "workers", "ship", "0.3"]
    return [
        Setting(
            flags[0],
            widths[turn % len(widths)],
            policies[seed % len(policies)],
            "cramped" if seed % 7 == 0 else "roomy",
            thresholds=seed,
        )
        for seed in seeds
    ]


def settings(flags: Sequence[str], turn: int, every: bool) -> list[Setting]:
    """The first flags get each policy and width, and the others one. `turn` varies the pairings."""
    widths, clusters = vector_widths()[::-1], list(CLUSTERS)
    if every:
        combinations = itertools.product(flags, widths, POLICIES, clusters)
        return [Setting(*each) for each in combinations] + settings_of_lots(flags, turn)
    runs = [(flags[0], policy) for policy in POLICIES]
    runs += [(other, POLICIES[(turn + k) % len(POLICIES)]) for k, other in enumerate(flags[1:])]
    cramped = turn % len(runs)
    return [
        Setting(each, widths[(turn + k) % len(widths)], policy, clusters[k == cramped])
        for k, (each, policy) in enumerate(runs)
    ] + settings_of_lots(flags, turn)[: turn % 4 == 0]


@dataclass(frozen=True)
class Outcome:
    case: Case
    setting: str
    verdict: str

    @property
    def is_wrong(self) -> bool:
        return self.verdict not in ("right", "refused")


class CompileError(Exception):
    pass


def build(*command: object) -> None:
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if done.returncode != 0:
        errors = [line for line in done.stderr.splitlines() if re.search("error|undefined", line)]
        raise CompileError("\n".join(errors[:3]) or done.stderr)


class Runner:
    def __init__(self, tarn: Path, folder: Path) -> None:
        self.tarn = tarn
        self.folder = folder
        self.paths_taken: list[str] = []
        self.slowest = (0.0, "")
        self.kills = 0
        # Programs that shared the cramped cluster's memory would hardly get on.
        self._turns = {"roomy": threading.Semaphore(4), "cramped": threading.Semaphore(1)}

    def compile_main(self, width: int) -> None:
        source, made = HARNESS / "cluster/main.cpp", self.folder / f"main-{width}.o"
        build(self.tarn, "c++", "-c", source, "-o", made, "-O1", f"-DVECTOR_BYTES={width}")

    def kill_workers(self, seconds: float, ended: threading.Event) -> None:
        """Kills one of the clusters' workers about so often, until the runs have ended."""
        while not ended.wait(random.expovariate(1 / seconds)):
            node = int(random.choice(list(self.folder.glob("*/node-*.pid"))).read_text())
            with suppress(OSError):  # It may have ended.
                lists = Path(f"/proc/{node}/task").glob("*/children")
                if workers := [int(pid) for each in lists for pid in each.read_text().split()]:
                    os.kill(random.choice(workers), signal.SIGKILL)
                    self.kills += 1

    def check(self, cases: list[Case], settings: list[Setting]) -> list[Outcome]:
        try:
            with tempfile.TemporaryDirectory(dir=self.folder) as folder:
                return list(self._outcomes(cases, settings, Path(folder)))
        except CompileError as error:
            if len(cases) > 1:
                return [outcome for case in cases for outcome in self.check([case], settings)]
            is_allowed = cases[0].may_not_compile and "serial" not in str(error)
            return [Outcome(cases[0], "compiling", "refused" if is_allowed else str(error))]

    def _outcomes(
        self, cases: list[Case], settings: list[Setting], folder: Path
    ) -> Iterator[Outcome]:
        (folder / "serial.cpp").write_text(program(cases, serial=True))
        (folder / "cases.cpp").write_text(program(cases, serial=False))
        serial = folder / "serial"
        more = cases[0].flags
        build(*SERIAL_COMPILER, *more, "-I", HARNESS / "serial", f"{serial}.cpp", "-o", serial)
        done = subprocess.run(
            [serial, *(c.name for c in cases)], stdout=subprocess.PIPE, check=True
        )
        expected = records_by_case(done.stdout)

        last_on_cluster = {setting.cluster: setting for setting in settings}.values()
        for setting in settings:
            command = [str(self._executable(setting, more, folder))]
            command += ["--tidy"] * (setting in last_on_cluster)
            yield from self._run(command, cases, setting, expected)

    def _executable(self, setting: Setting, more: list[str], folder: Path) -> Path:
        flags = setting.flags.split() + more
        compiled = folder / f"cases{''.join(flags)}.o"
        linked = compiled.with_suffix(f".{setting.width}")
        if not compiled.exists():
            source = folder / "cases.cpp"
            build(self.tarn, "c++", "-c", source, "-o", compiled, "-I", HARNESS / "cluster", *flags)
        if not linked.exists():
            main = self.folder / f"main-{setting.width}.o"
            build(self.tarn, "c++", compiled, main, "-o", linked, *flags)
        return linked

    def _run(
        self,
        command: list[str],
        cases: list[Case],
        setting: Setting,
        expected: dict[str, list[Record]],
    ) -> Iterator[Outcome]:
        """One program runs all the cases, so that any state that one leaves meets the next."""
        config = self.folder / setting.cluster / "cluster.toml"
        variables = {"TARN_CLUSTER": str(config), "TARN_POLICY": setting.policy, "TARN_REPORT": "1"}
        variables |= {"TARN_LOTS": setting.lots} if setting.lots else {}
        variables |= {"TARN_THRESHOLDS": str(setting.thresholds)}
        with self._turns[setting.cluster]:
            began = time.monotonic()
            done = subprocess.run(
                [*command, *(c.name for c in cases)],
                env={**os.environ, **variables},
                capture_output=True,
            )
        taken = (time.monotonic() - began, f"{' '.join(c.name for c in cases)} ({setting})")
        self.slowest = max(self.slowest, taken)
        got, said = records_by_case(done.stdout), done.stderr.decode(errors="replace")
        for path, sign in PATHS.items():
            self.paths_taken += [path] * len(re.findall(sign, said))
        errors = [r for records in got.values() for r in records if r.label == "error" and r.data]
        self.paths_taken += ["failed"] * len(errors)
        begun = cases[: max(1, len(got))]
        for case in begun:
            found = verdict(case, expected[case.name], got.get(case.name, []))
            own = said.partition(f"case {case.name}")[2].partition("\ncase ")[0]
            if found == "right" and "serially" in own and not case.may_run_serially:
                found = own.strip().splitlines()[0]
            if done.returncode != 0 and case is begun[-1]:
                found = f"exit status {done.returncode}: {(own or said)[:500]}"
            yield Outcome(case, str(setting), found)
        if rest := cases[len(begun) :]:
            yield from self._run(command, rest, setting, expected)


@contextmanager
def running_clusters(tarn: Path) -> Iterator[Runner]:
    folder = Path(tempfile.mkdtemp(prefix="tarn-bodies-"))
    # The janitor's input closes when this process ends, however it ends.
    script = 'read _; for each; do "$0" down --dir "$each"; done; rm -rf "${1%/*}"'
    janitor = ["sh", "-c", script, str(tarn), *(str(folder / name) for name in CLUSTERS)]
    quiet = subprocess.DEVNULL
    with subprocess.Popen(janitor, stdin=subprocess.PIPE, stdout=quiet, start_new_session=True):
        for name, options in CLUSTERS.items():
            up = [str(tarn), "up", "--dir", str(folder / name), *options]
            subprocess.run(up, stdout=quiet, check=True, env=os.environ | {"TARN_FILL_MEMORY": "1"})
        yield Runner(tarn, folder)
