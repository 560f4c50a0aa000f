"""Checks drawn bodies against a serial loop. See docs/internals/checking.md."""

import argparse
import os
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .case import Case
from .kinds import KINDS, SHARES, draw
from .runner import Outcome, Setting, running_clusters, vector_widths
from .runner import settings, settings_of_lots, settings_of_thresholds

CASES_IN_A_BATCH = 8


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/bodies/run", description=__doc__)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help="a kind, or one case such as calls_17")
    add("--first", type=int, default=0, help="the first seed (0)")
    add("--seeds", type=int, default=2, help="how many; each draws a few cases of every kind (2)")
    add("--flags", action="append", help="for tarn c++; may be repeated (-O3, then -O0)")
    add("--every", action="store_true", help="try every combination of settings, not a few")
    add("--lots", action="store_true", help="try only with lots forced, and with none")
    add("--thresholds", type=int, default=0, help="try only with so many draws of tiny thresholds")
    add("--first-draw", type=int, default=1, help="the seed of the first batch's first draw (1)")
    add("--kill", type=float, metavar="SECONDS", help="kill a worker about so often")
    add("--show", action="store_true", help="only print the cases")
    add("--build", type=Path, default=Path(__file__).parents[3] / "build", help="Tarn's (build)")
    add("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))), help="batches at once")
    parser.epilog = "The kinds are " + ", ".join(KINDS)
    return parser.parse_args()


def chosen_cases(names: list[str], seeds: range) -> list[Case]:
    cases = []
    for name in names or KINDS:
        if name in KINDS:
            numbers = range(seeds.start * SHARES[name], seeds.stop * SHARES[name])
            cases += [draw(name, seed) for seed in numbers]
        else:
            kind, _, seed = name.rpartition("_")
            if kind not in KINDS or not seed.isdigit():
                sys.exit(f"{name} is neither a kind nor a case; see --help")
            cases.append(draw(kind, int(seed)))
    return cases


def batches(cases: list[Case]) -> list[list[Case]]:
    """Deals the cases out, so that a batch has several kinds."""
    apart = [case for case in cases if case.may_not_compile or case.flags]
    sure = [case for case in cases if case not in apart]
    count = -(-len(sure) // CASES_IN_A_BATCH)
    return [sure[k::count] for k in range(count)] + [[case] for case in apart]


def settings_for(given: argparse.Namespace, turn: int) -> list[Setting]:
    flags = given.flags or ["-O3", "-O0"]
    if given.thresholds:
        first = given.first_draw + turn * given.thresholds
        return settings_of_thresholds(flags, turn, range(first, first + given.thresholds))
    return settings_of_lots(flags, turn) if given.lots else settings(flags, turn, given.every)


def report(outcomes: list[Outcome]) -> None:
    wrong = [outcome for outcome in outcomes if outcome.is_wrong]
    for name, case in {outcome.case.name: outcome.case for outcome in wrong}.items():
        print(case.source())
        for outcome in wrong:
            if outcome.case is case:
                print(f"WRONG {name} ({outcome.setting}): {outcome.verdict}")
        print(f"Run it again with: tests/bodies/run {name} --every\n", flush=True)


def main() -> int:
    given = options()
    cases = chosen_cases(given.cases, range(given.first, given.first + given.seeds))
    if given.show:
        print("\n".join(case.source() for case in cases))
        return 0
    tally: Counter[str] = Counter()
    with running_clusters(given.build.resolve() / "bin/tarn") as runner:
        with ThreadPoolExecutor(given.jobs) as pool:
            list(pool.map(runner.compile_main, vector_widths()))
            dealt = batches(cases)
            plans = [settings_for(given, turn) for turn in range(len(dealt))]
            ended = threading.Event()
            if given.kill:
                arguments = (given.kill, ended)
                threading.Thread(target=runner.kill_workers, args=arguments, daemon=True).start()
            for outcomes in pool.map(runner.check, dealt, plans):
                report(outcomes)
                tally.update("wrong" if each.is_wrong else each.verdict for each in outcomes)
            ended.set()
    if given.kill:
        print(f"Killed {runner.kills} workers")
    print("Slowest: {:.1f} s for {}".format(*runner.slowest))
    print("Loops:", ", ".join(f"{n} {path}" for path, n in Counter(runner.paths_taken).items()))
    print(
        f"{len(cases)} cases, {tally.total()} runs: {tally['right']} right, "
        f"{tally['refused']} refused, {tally['wrong']} wrong"
    )
    return 1 if tally["wrong"] else 0


sys.exit(main())
