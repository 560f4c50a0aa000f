#!/usr/bin/env python3
"""Prints a line of JSON twice a second, on what this machine has done since the line before."""

import json
import os
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

PERIOD_S = 0.5
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def totals() -> Counter[str]:
    """Milliseconds and KiB since the machine started."""
    found: Counter[str] = Counter()
    ticks = [int(word) * TICK_MS for word in rows("/proc/stat")[0][1:9]]
    found["idle"], found["stolen"] = ticks[3] + ticks[4], ticks[7]
    found["busy"] = sum(ticks) - found["idle"] - found["stolen"]
    # Bytes pass through every device of a stack, so each figure is the busiest device's.
    for row in rows("/proc/diskstats"):
        disk = {"read": int(row[5]) // 2, "written": int(row[9]) // 2, "disk": int(row[12])}
        found |= Counter(disk)
    for row in rows("/proc/net/dev")[2:]:
        if row[0] != "lo":
            found |= Counter(received=int(row[1]) >> 10, sent=int(row[9]) >> 10)
    return found


def threads() -> dict[tuple[str, str], int]:
    """Each thread's milliseconds of processor time, by its ID and name."""
    found = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            for thread in os.listdir(f"/proc/{process}/task"):
                with open(f"/proc/{process}/task/{thread}/stat") as file:
                    head, _, tail = file.read().rpartition(")")
                name = re.sub(r"[/\d].*", "", head.partition("(")[2])
                found[thread, name] = sum(map(int, tail.split()[11:13])) * TICK_MS
    return found


def pace() -> int:
    """The processor's microseconds for a fixed piece of work."""
    began = time.thread_time()
    sum(range(50_000))
    return round(1e6 * (time.thread_time() - began))


def main() -> None:
    before, threads_before = totals(), threads()
    while True:
        time.sleep(PERIOD_S - time.time() % PERIOD_S)
        ended, now, threads_now = round(time.time(), 2), totals(), threads()
        names: Counter[str] = Counter()
        for thread, used in threads_now.items():
            names[thread[1]] += used - threads_before.get(thread, 0)
        line = {"ended": ended, "pace": pace(), **(now - before), "threads": +names}
        print(json.dumps(line, separators=(",", ":")), flush=True)
        before, threads_before = now, threads_now


if __name__ == "__main__":
    main()
