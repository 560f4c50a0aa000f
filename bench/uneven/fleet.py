"""Rented machines and the verdicts on them: read from records, or drawn like those of one fleet.

The tables are the least, tenth, quarter, median, three quarters, nine tenths and most of what 128
virtual machines showed in 520 s of the nightly run. journal/slow-spells.md describes that run.
"""

import csv
import random
from collections.abc import Sequence
from dataclasses import dataclass, fields
from pathlib import Path

RECORDED_S = 520
QUANTILES = (0, 0.1, 0.25, 0.5, 0.75, 0.9, 1)
MACHINES = {
    "core_speed": (0.7, 0.85, 0.91, 1, 1.07, 1.12, 1.37),
    "stolen_beyond": (0, 0.02, 0.05, 0.1, 0.15, 0.24, 0.43),
    "spells": (0, 0, 3, 14, 25, 33, 63),
    "spell_s": (1, 1, 1.6, 2.7, 4.7, 6.6, 18),
    "stolen_in_spell": (0.3, 0.32, 0.35, 0.39, 0.43, 0.46, 0.54),
    "link_mb_s": (70, 136, 220, 286, 331, 372, 587),
    "round_trip_ms": (1.7, 2, 2.7, 3.7, 4.8, 6.2, 13),
    "disk_mb_s": (607, 732, 919, 1205, 1411, 2033, 3435),
}
# For each resource: how many verdicts there were, and their speeds.
VERDICTS = {
    "disk": (76, (0.004, 0.017, 0.039, 0.071, 0.118, 0.134, 0.264)),
    "link": (53, (0.128, 0.154, 0.194, 0.215, 0.227, 0.236, 0.248)),
}


@dataclass(frozen=True)
class Machine:
    core_speed: float = 1  # Over the median machine's.
    stolen_beyond: float = 0  # The part of its time that the host takes, with the spells.
    spells: float = 0  # In RECORDED_S.
    spell_s: float = 0
    stolen_in_spell: float = 0
    link_mb_s: float = 286
    round_trip_ms: float = 0.2
    disk_mb_s: float = 1205


@dataclass(frozen=True)
class Verdict:
    second: float
    node: int
    resource: str
    speed: float


def draw(table: Sequence[float], rng: random.Random) -> float:
    at = rng.random()
    k = next(k for k, quantile in enumerate(QUANTILES) if quantile > at)
    part = (at - QUANTILES[k - 1]) / (QUANTILES[k] - QUANTILES[k - 1])
    return table[k - 1] + part * (table[k] - table[k - 1])


def rows_in(path: Path, columns: Sequence[str]) -> list[dict[str, str]]:
    with path.open(encoding="utf-8-sig", newline="") as file:
        reader = csv.DictReader(file, delimiter="\t", restval="")
        if lacking := [name for name in columns if name not in (reader.fieldnames or ())]:
            raise ValueError(f"{path} has no column {lacking[0]}")
        return list(reader)


def machines(count: int, seed: int, path: Path | None) -> list[Machine]:
    rng = random.Random(f"machines {seed}")
    if path is None:
        return [
            Machine(**{name: draw(table, rng) for name, table in MACHINES.items()})
            for _ in range(count)
        ]
    rows = rows_in(path, list(MACHINES))
    if len(rows) < count:
        raise ValueError(f"{path} has {len(rows)} machines, and {count} are needed")
    return [
        Machine(**{name: float(row[name]) for name in MACHINES}) for row in rng.sample(rows, count)
    ]


def verdicts(seed: int, path: Path | None) -> list[Verdict]:
    """Those on links and disks. A thief's work brings about the others by itself."""
    if path is not None:
        return [
            Verdict(float(row["second"]), int(row["node"]), row["resource"], float(row["speed"]))
            for row in rows_in(path, [field.name for field in fields(Verdict)])
            if row["resource"] in VERDICTS
        ]
    rng = random.Random(f"verdicts {seed}")
    return [
        Verdict(rng.uniform(0, RECORDED_S), rng.randrange(128), resource, draw(speeds, rng))
        for resource, (count, speeds) in VERDICTS.items()
        for _ in range(count)
    ]


def harshest(given: list[Verdict], apart_s: float) -> list[Verdict]:
    """A few nodes can't take a whole fleet's verdicts, as fewer than half are ever judged slow."""
    kept: list[Verdict] = []
    for verdict in sorted(given, key=lambda one: one.speed):
        if all(abs(verdict.second - other.second) >= apart_s for other in kept):
            kept.append(verdict)
    return sorted(kept, key=lambda one: one.second)
