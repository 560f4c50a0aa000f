"""One drawn case: its globals, its arrays, and the function that runs its loops."""

import math
import random
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from .numbers import F32, F64, TYPES, Number, Type, number

T = TypeVar("T")
Shape = tuple[int, ...]
LARGEST_BLOCK = 1 << 18


class Dice(random.Random):
    def chance(self, probability: float) -> bool:
        return self.random() < probability

    def weighted(self, weights: Mapping[T, float]) -> T:
        return self.choices(list(weights), list(weights.values()))[0]

    def salt(self) -> int:
        return self.randrange(1000)

    def type(self) -> Type:
        return self.choice([*TYPES, F32, F64, F64, F64])

    def shape(self, size: int, rank: int) -> Shape:
        """Has about `size` elements."""
        extents: list[int] = []
        for left in range(rank, 1, -1):
            even = (size / math.prod(extents)) ** (1 / left)
            extents.append(max(1, round(even * self.choice([0.1, 0.4, 0.8, 1.3]))))
        return (*extents, max(1, size // math.prod(extents)))


def listed(items: Sequence[object]) -> str:
    return ", ".join(map(str, items))


@dataclass(frozen=True)
class Layout:
    shape: Shape
    distribution: str = ""
    block: Shape = ()

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    def __str__(self) -> str:
        domain = f"tarn::Domain({listed(self.shape)})"
        if not self.distribution:
            return domain
        block = f"{{{listed(self.block)}}}"
        return f"{domain}.distributed(tarn::Distribution::{self.distribution}, {block})"


@dataclass(frozen=True)
class Array:
    name: str
    type: Type
    layout: Layout

    @property
    def shape(self) -> Shape:
        return self.layout.shape

    def at(self, index: Sequence[object]) -> Number:
        return number(f"{self.name}({listed(index)})", self.type)

    def written_at(self, index: Sequence[object]) -> str:
        """The "@" marks a write, which the serial program spells otherwise."""
        return f"{self.name}@({listed(index)})"


@dataclass
class Case:
    kind: str
    seed: int
    # Whether a compile error, or a tarn::Error, may take the place of the serial answer.
    may_not_compile: bool = False
    may_be_refused: bool = False
    # A loop that ran serially for no reason would be right, but would test nothing.
    may_run_serially: bool = False
    flags: list[str] = field(default_factory=list)  # For both compilers.
    declarations: list[str] = field(default_factory=list)
    preparations: list[str] = field(default_factory=list)
    statements: list[str] = field(default_factory=list)
    findings: list[str] = field(default_factory=list)  # What main records at the end.
    outputs: list[Array] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.name = f"{self.kind}_{self.seed}"
        self.dice = Dice(self.name)
        self._names = 0
        self._roles: dict[object, list[Array]] = {}

    def new_name(self, prefix: str) -> str:
        self._names += 1
        return f"{prefix}{self._names}"

    def layout(self, shape: Shape, cyclic: bool = True) -> Layout:
        dice = self.dice
        kind = dice.weighted({"": 2, "block": 5, "block_cyclic": 2, "cyclic": 0.5 * cyclic})
        if kind in ("", "cyclic"):
            return Layout(shape, kind)
        cuts = dice.shape(dice.choice([6, 12, 30, 100]), len(shape))
        block = [-(-extent // cut) for extent, cut in zip(shape, dice.sample(cuts, len(cuts)))]
        while math.prod(block) > LARGEST_BLOCK:
            block[block.index(max(block))] //= 2
        return Layout(shape, kind, tuple(block))

    def noise(self, type: Type) -> str:
        return f"Noise<{type}>{{{self.dice.salt()}, {str(self.dice.chance(0.2)).lower()}}}"

    def input(self, layout: Layout, type: Type | None = None, fill: str = "") -> Array:
        type = type or self.dice.type()
        return self._declare("in", type, layout, "input", fill or self.noise(type))

    def output(self, layout: Layout, type: Type | None = None, zeros: float = 0.5) -> Array:
        type = type or self.dice.type()
        if self.dice.chance(zeros):
            array = self._declare("out", type, layout, f"zeros<{type}>")
        else:
            array = self._declare("out", type, layout, "output", self.noise(type))
        self.outputs.append(array)
        return array

    def array_for(self, role: object, make: Callable[[], Array], most: int = 2) -> Array:
        """One of the few arrays that have this role."""
        arrays = self._roles.setdefault(role, [])
        if not arrays or (len(arrays) < most and self.dice.chance(0.3)):
            arrays.append(make())
            return arrays[-1]
        return self.dice.choice(arrays)

    def _declare(self, prefix: str, type: Type, layout: Layout, maker: str, *fill: str) -> Array:
        array = Array(self.new_name(prefix), type, layout)
        arguments = listed([f'"{self.name}/{array.name}."', layout, *fill])
        self.preparations.append(f"const auto {array.name} = {maker}({arguments});")
        return array

    def source(self, serial: bool = False) -> str:
        records = [f'record("{a.name}", {a.name}.get());' for a in self.outputs]
        records += [f'record("finding", {each});' for each in self.findings]
        run = ["void run() {", *self.preparations, *self.statements, *records, "}"]
        text = indented([*self.declarations, *run]).replace("@(", ".write(" if serial else "(")
        return f"namespace {self.name} {{\n{text}}}\n"


def indented(pieces: list[str]) -> str:
    text, depth = "", 0
    for line in map(str.strip, "\n".join(pieces).splitlines()):
        text += "  " * (depth - line.startswith("}")) + line + "\n" if line else ""
        depth += line.count("{") - line.count("}")
    return text


def program(cases: Sequence[Case], serial: bool) -> str:
    table = listed([f'{{"{case.name}", {case.name}::run}}' for case in cases])
    return (
        '#include "harness.hpp"\n\n'
        + "\n".join(case.source(serial) for case in cases)
        + "\nint main(int count, char** arguments) {\n"
        + f"  return run_cases(count, arguments, {{{table}}});\n}}\n"
    )
