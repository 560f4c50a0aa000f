"""Draws where the nightly run's column calls went, under each of several conditions."""

from pathlib import Path

from plots import Loop, calls, loops_of_calls, text, write_picture

Calls = Loop  # The sums over a run's cycles, and their number.
LEFT, TOP, HEIGHT, BAR, STEP, GAP = 84, 56, 160, 44, 68, 24
WAYS = {
    "at the owner": (("local", "shipped"), "#c9d6e2"),
    "on a copy": (("to_copy",), "#1b5e9e"),
    "fetching a part": (("fetched",), "#e08a3c"),
}


def column_calls(report: str) -> Calls:
    """In each cycle the columns come before the patches."""
    loops = loops_of_calls(report.splitlines())[::2]
    return {key: sum(loop[key] for loop in loops) for key in loops[0]} | {"cycles": len(loops)}


def bar(left: int, label: str, run: Calls) -> list[str]:
    parts = []
    bottom: float = TOP + HEIGHT
    for keys, colour in WAYS.values():
        height = HEIGHT * sum(run[key] for key in keys) / calls(run)
        bottom -= height
        box = f'x="{left}" y="{bottom:.1f}" width="{BAR}" height="{height:.1f}"'
        parts.append(f'<rect {box} fill="{colour}"/>')
    rows = label, f"{run['copied'] / run['cycles'] / 2**20:.0f}", milliseconds(run)
    for row, words in enumerate(rows):
        parts.append(text(left + BAR / 2, TOP + HEIGHT + 16 * (row + 1), words, "middle"))
    return parts


def milliseconds(run: Calls) -> str:
    return f"{1000 * run['seconds'] / run['cycles']:.0f}"


def draw(panels: dict[str, dict[str, Calls]], picture: Path) -> None:
    parts = []
    for k, (way, (_, colour)) in enumerate(WAYS.items()):
        parts.append(f'<rect x="{LEFT + 130 * k}" y="8" width="12" height="12" fill="{colour}"/>')
        parts.append(text(LEFT + 130 * k + 18, 18, way))
    for y, words in (8, "all calls"), (HEIGHT + 32, "MiB copied"), (HEIGHT + 48, "ms a loop"):
        parts.append(text(LEFT - 8, TOP + y, words, "end"))
    left = LEFT
    for title, runs in panels.items():
        parts.append(text(left, TOP - 10, title))
        for label, run in runs.items():
            parts += bar(left, label, run)
            left += STEP
            figures = (f"{key} {value:g}" for key, value in run.items() if key != "ended")
            print(f"choices, {title}: {label}:", *figures)
        left += GAP
    write_picture(picture, left, TOP + HEIGHT + 58, parts)
    print(f"choices: they are drawn in {picture}")
