#!/usr/bin/env python3
"""Draws decisions over time, from the lines of TARN_REPORT=2 and lines "fault START END TEXT"."""

import sys
from collections.abc import Callable
from pathlib import Path

from plots import Loop, calls, loops_of_calls, text, write_picture

LEFT, WIDTH, TOP, HEIGHT, GAP = 50, 680, 48, 100, 36

PANELS: dict[str, Callable[[Loop], float]] = {
    "time of each loop, ms": lambda loop: 1000 * loop["seconds"],
    "nodes that ran it": lambda loop: loop["threads"],
    "calls that fetched, %": lambda loop: 100 * loop["fetched"] / calls(loop),
}


def panel(top: int, title: str, loops: list[Loop], x_of: Callable[[float], float]) -> list[str]:
    """Each loop is a level line from its start to its end."""
    values = [PANELS[title](loop) for loop in loops]
    most = max(1, round(max(values) + 0.49))
    points = " ".join(
        f"{x_of(when):.1f},{top + HEIGHT * (1 - value / most):.1f}"
        for loop, value in zip(loops, values, strict=True)
        for when in (loop["ended"] - loop["seconds"], loop["ended"])
    )
    return [
        f'<path d="M{LEFT} {top}v{HEIGHT}h{WIDTH}" fill="none" stroke="#888"/>',
        f'<polyline points="{points}" fill="none" stroke="#1b5e9e" stroke-width="1.5"/>',
        text(LEFT, top - 8, title),
        text(LEFT - 6, top + 8, str(most), "end"),
        text(LEFT - 6, top + HEIGHT, "0", "end"),
    ]


def draw(trace: Path) -> None:
    lines = trace.read_text().splitlines()
    loops = loops_of_calls(lines)
    start, end = loops[0]["ended"] - loops[0]["seconds"], loops[-1]["ended"]
    bottom = TOP + len(PANELS) * (HEIGHT + GAP) - GAP

    def x_of(when: float) -> float:
        return LEFT + WIDTH * (when - start) / (end - start)

    parts = []
    for _, first, last, what in (line.split(" ", 3) for line in lines if line.startswith("fault ")):
        left, right = x_of(float(first)), x_of(float(last))
        parts.append(f'<path d="M{left:.1f} 22V{bottom}H{right:.1f}V22" fill="#f6dfd2"/>')
        parts.append(text((left + right) / 2, 16, what, "middle"))
    for row, title in enumerate(PANELS):
        parts += panel(TOP + row * (HEIGHT + GAP), title, loops, x_of)
    for second in range(0, int(end - start) + 1, 2):
        parts.append(text(x_of(start + second), bottom + 16, f"{second} s", "middle"))
    picture = trace.with_suffix(".svg")
    write_picture(picture, LEFT + WIDTH + 20, bottom + 26, parts)
    print(f"faults: {len(loops)} loops are listed in {trace} and drawn in {picture}")


if __name__ == "__main__":
    draw(Path(sys.argv[1]))
