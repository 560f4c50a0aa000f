"""What the plots share: the lines of TARN_REPORT=2, and a little SVG."""

import re
from pathlib import Path

Loop = dict[str, float]


def calls(loop: Loop) -> float:
    return loop["local"] + loop["fetched"] + loop["shipped"] + loop["to_copy"]


def loops_of_calls(lines: list[str]) -> list[Loop]:
    loops = [
        {key: float(value) for key, value in re.findall(r"(\w+)=([\d.]+)", line)}
        for line in lines
        if line.startswith("tarn: ended=")
    ]
    return [loop for loop in loops if calls(loop) > 0]


def text(x: float, y: float, words: str, anchor: str = "start") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{words}</text>'


def write_picture(path: Path, width: int, height: int, parts: list[str]) -> None:
    size = f'width="{width}" height="{height}"'
    head = (
        f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    )
    paper = '<rect width="100%" height="100%" fill="white"/>'
    path.write_text("\n".join([head, paper, *parts, "</svg>\n"]))
