#!/usr/bin/env python3
"""Says where a run's time went, and checks its lines, from the logs of all machines."""

import argparse
import gzip
import json
import re
import statistics
import sys
from collections import Counter
from pathlib import Path
from typing import Any

Words = dict[str, str]
Sample = dict[str, Any]

# The bodies' threads' uses, as TARN_REPORT=2 names them.
COLUMNS = {
    "computing": ("computing", "encoding"),
    "no core": ("core", "blocked", "stopped", "turn"),
    "disk or store": ("disk", "store"),
    "sending": ("credit", "uploading"),
    "others": ("peers", "records", "plan", "launch"),
    "done": ("nothing",),
}
# Those that carry the machine's traffic, in the kernel or beside it, are in none of these.
THREADS = {
    "bodies": ("tarn-bodies",),
    "worker": ("program-", "tarn-pager", "tarn-save", "tarn-offload"),
    "node": ("tarn-node",),
}


def words_of(line: str) -> Words:
    return dict(word.split("=", 1) for word in line.split() if "=" in word)


def spans_of(report: str) -> list[list[Words]]:
    """Each has its own line, that of all machines, and those of the last machines."""
    spans = re.findall(r"^tarn: span=.*\n(?:tarn:   (?:all|last) .*\n)+", report, re.MULTILINE)
    return [list(map(words_of, span.splitlines())) for span in spans]


def name_of(span: Words) -> str:
    if span["span"] == "save":
        return "save"
    return " + ".join(re.sub("@.*:", " ", loop) for loop in span["what"].split(","))


def shares_of(split: Words) -> list[str]:
    share = {
        use: float(split.get(use, "0").rstrip("%")) for uses in COLUMNS.values() for use in uses
    }
    return [f"{sum(share[use] for use in uses):.0f}%" for uses in COLUMNS.values()]


def print_table(heads: list[str], rows: list[list[str]]) -> None:
    for row in (heads, ["---"] * len(heads), *rows):
        print("|", " | ".join(row), "|")
    print()


def use_between(samples: list[Sample], began: float, ended: float) -> Counter[str]:
    """A machine's use for each second. Milliseconds become cores, and KiB become MB."""
    inside = [sample for sample in samples if began < sample["ended"] - 0.25 <= ended]
    total: Counter[str] = Counter()
    for sample in inside:
        total.update({key: value for key, value in sample.items() if key != "threads"})
        for group, names in THREADS.items():
            total[group] += sum(sample["threads"].get(name, 0) for name in names)
    total["rest"] = total["busy"] - sum(total[group] for group in THREADS)
    for key in ("read", "written", "sent"):
        total[key] = round(total[key] * 1024 / 1000)
    return Counter({key: 2 * value // max(len(inside), 1) for key, value in total.items()})


def print_machines(folders: list[Path], windows: list[tuple[str, float, float]]) -> None:
    samples = [list(map(json.loads, gzip.open(folder / "samples.gz"))) for folder in folders]
    keys = [*THREADS, "rest", "stolen", "idle", "disk", "read", "written", "sent"]
    rows = []
    for name, began, ended in windows:
        uses = [use_between(one, began, ended) for one in samples]
        means = (statistics.mean(use[key] for use in uses) / 1000 for key in keys)
        rows.append([name, *(f"{mean:.2f}" if mean < 10 else f"{mean:.0f}" for mean in means)])
    print("The mean machine's cores, its disk's busy share, and its MB a second:\n")
    print_table(["phase", *keys], rows)


def reference_lines(parts: list[str]) -> list[str]:
    lines = []
    for cycle, part_lines in enumerate(zip(*map(str.splitlines, parts), strict=True)):
        found = list(map(words_of, part_lines))
        sums = " ".join(
            f"{key}={sum(int(part[key], 16) for part in found) % 2**64:016x}"
            for key in ("field", "innov", "hits", "columns", "patches")
        )
        low, high, mean = ([float(part[key]) for part in found] for key in ("min", "max", "mean"))
        lines.append(
            f"cycle {cycle} {sums} min={min(low):.17g} max={max(high):.17g} mean={sum(mean):.6f}"
        )
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the log of a step `tarn`")
    parser.add_argument("folders", type=Path, nargs="+", help="the logs of each of its machines")
    parser.add_argument("--check", metavar="NAME", help="the name of each machine's log of `check`")
    parser.add_argument("--every", type=float, help="also show the machines every so many seconds")
    parser.add_argument("--least", type=float, default=1, help="leave out phases of fewer seconds")
    options = parser.parse_args()

    rows, windows = [], []
    for span, whole, *last in spans_of(options.report.read_text()):
        if float(span["took"]) < options.least:
            continue
        times = [f"{float(span[key]):.1f}" for key in ("began", "half", "most", "last")]
        slowest = ", ".join(
            f"{one['node']} (work {one['work']}, speed {one['speed']}, stolen {one['stolen_cores']})"
            for one in last[:2]
        )
        name = name_of(span) + (", which failed" if "failed" in span else "")
        rows.append([name, *times, *shares_of(whole), slowest])
        windows.append((name, float(span["unix"]), float(span["unix"]) + float(span["most"])))
    if not rows:
        sys.exit(f"{options.report} records no phase.")
    print_table(["phase", "began", "half", "90%", "last", *COLUMNS, "last machines"], rows)

    began, ended = windows[0][1], windows[-1][2]
    windows.append((f"all {ended - began:.0f} s", began, ended))
    for step in range(int((ended - began) / options.every) + 1 if options.every else 0):
        start = step * options.every
        windows.append((f"from {start:.0f} s", began + start, began + start + options.every))
    print_machines(options.folders, windows)

    if options.check:
        parts = [(folder / options.check).read_text() for folder in options.folders]
        if Path(f"{options.report}.lines").read_text().splitlines() != reference_lines(parts):
            sys.exit("The lines differ from the reference's.")
        print("The lines equal the reference's.")


if __name__ == "__main__":
    main()
