"""A body while it is being drawn: what is in scope, and the expressions that it can make."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field

from .case import Case, Layout
from .numbers import F32, F64, I32, I64, U32, U64, Number, Type
from .numbers import arithmetic, cast, common, number, promoted, ternary

Statement = Callable[["Body"], None]
Read = Callable[["Body"], Number]

LITERALS = [
    *(Number(f"({n})" if n < 0 else str(n), I32, abs(n)) for n in [0, 0, 1, -1, 2, 3, 100, -999]),
    Number("7U", U32, 7),
    Number("5000000000L", I64, 5_000_000_000),
    *(number(text, F64) for text in ["0.1", "0.5", "(-1.75)", "273.15"]),
    *(number(text, F32) for text in ["0.3F", "2.5F"]),
]
TABLES = {3000: 1, 100_000: 1, 600_000: 4, 1_200_000: 3}
TARGETS = {7: 1, 1000: 2, 60_000: 2, 500_000: 2}


@dataclass(frozen=True)
class Style:
    """What a body is made of. Each read and statement has a weight."""

    reads: Mapping[Read, float]
    statements: Mapping[Statement, float]
    length: tuple[int, int] = (1, 4)
    depth: int = 1  # Of expressions.
    # Whether every value goes into a hash, on which later statements may depend. Otherwise the
    # values are added up at the end, which leaves the body easy to vectorise.
    hashed: bool = True
    # Whether elements and other numbers meet in ?: with no conversion.
    mixed: bool = False
    # Each is used once, somewhere among the others.
    required: tuple[Statement, ...] = ()
    # The sizes of the arrays that are read, or written, anywhere.
    tables: Mapping[int, float] = field(default_factory=TABLES.copy)
    targets: Mapping[int, float] = field(default_factory=TARGETS.copy)
    # Often comes first.
    opening: Statement | None = None


@dataclass
class Body:
    """Its indices are i, j, k and l, and `p` is their row-major position."""

    case: Case
    style: Style
    domain: Layout
    lines: list[str] = field(default_factory=list)
    values: list[Number] = field(default_factory=list)
    arguments: list[tuple[str, str]] = field(default_factory=list)  # Parameter, and value.
    hash: str = "h"
    nesting: int = 0
    in_lambda: bool = False

    def __post_init__(self) -> None:
        self.dice = self.case.dice
        self.index = list("ijkl"[: len(self.domain.shape)])

    def add(self, text: str) -> None:
        self.lines.append(text)

    def keep(self, value: Number) -> Number:
        """Names a value, and makes the body's result depend on it."""
        named = Number(self.case.new_name("v"), value.type, value.bound)
        self.add(f"const {value.type} {named} = {value};")
        if self.style.hashed:
            self.add(f"{self.hash} = mix({self.hash}, bits({named}));")
        self.values.append(named)
        return named

    def statements(self, count: int) -> None:
        for _ in range(count):
            self.dice.weighted(self.style.statements)(self)

    def fill(self) -> None:
        """Adds a few statements to a scope, which is often empty if deeply nested."""
        self.statements(self.dice.randint(*[(1, 3), (1, 2), (0, 1), (0, 0)][min(self.nesting, 3)]))

    @contextmanager
    def scope(
        self, opening: str = "", closing: str = "", is_lambda: bool = False
    ) -> Iterator[None]:
        outer = (list(self.values), self.hash, self.in_lambda)
        self.add(f"{opening} {{")
        self.nesting += 1
        self.in_lambda |= is_lambda
        yield
        self.nesting -= 1
        self.add(f"}}{closing}")
        self.values, self.hash, self.in_lambda = outer

    def word(self, dependent: float = 0.5) -> str:
        """64 random bits, which depend on the index alone or on all that has been read."""
        is_dependent = self.style.hashed and self.dice.chance(dependent)
        return f"mix({self.hash if is_dependent else 'p'}, {self.dice.salt()})"

    def read(self) -> Number:
        return self.dice.weighted(self.style.reads)(self)

    def result(self) -> Number:
        if self.style.hashed:
            return number(self.hash, U64)
        total = self.values[0]
        for value in self.values[1:]:
            total = arithmetic(total, "+", value)
        return total

    def value(self, type: Type) -> Number:
        """A value of this type that shows any change in the result."""
        result = self.result()
        if not (self.style.hashed and type.is_float):
            return cast(result, type)
        return number(f"{type}(i32({result})) / {type}(1 + {result} % 1000)", type)

    def condition(self) -> str:
        if self.style.hashed and self.dice.chance(0.5):
            return f"{self.word()} % {self.dice.choice([2, 3, 20])} {self.dice.choice('=!')}= 0"
        return f"{self.operand()} {self.dice.choice(['<', '>', '<=', '>='])} {self.leaf()}"

    def operand(self) -> Number:
        if self.values and self.dice.chance(0.3):
            return self.dice.choice(self.values)
        return self.read()

    def leaf(self) -> Number:
        return self.dice.choice(LITERALS) if self.dice.chance(0.35) else self.operand()

    def expression(self, depth: int | None = None) -> Number:
        depth = self.dice.randint(0, self.style.depth) if depth is None else depth
        if depth == 0:
            return self.operand()
        a = self.expression(depth - 1)
        b = self.leaf() if self.dice.chance(0.6) else self.expression(depth - 1)
        form = self.dice.weighted({"sum": 4, "choice": 3 if self.style.mixed else 1, "call": 1.5})
        if form == "call":
            return self._call(a, b)
        if form == "choice" and self.dice.chance(0.1):
            b = number("NAN", F32)
        if self.dice.chance(0.4):
            a, b = b, a
        if form == "choice":
            return self.choice(a, b)
        return arithmetic(a, self.dice.choice("++--**/"), b)

    def choice(self, a: Number, b: Number) -> Number:
        type = common(a.type, b.type)
        if not self.style.mixed:
            return ternary(self.condition(), cast(a, type), cast(b, type))
        operands = f"[&] {{ return {a}; }}, [&] {{ return {b}; }}"
        return number(f"choose<{type}>({self.condition()}, {operands})", type)

    def _call(self, a: Number, b: Number) -> Number:
        type = promoted(a.type)
        real = type if type.is_float else F64
        forms = [number(f"std::pow({a}, 3)", F64), number(f"std::floor(+{a})", real)]
        forms.append(number(f"std::max<{real}>({a}, 1)", real))
        both = F32 if a.type == b.type == F32 else F64
        forms += [number(f"std::{name}({a}, {b})", both) for name in ("fmod", "fdim")]
        if type.is_float or (type.is_signed and a.bound < type.bound):
            forms += [Number(f"{call}({a})", type, a.bound) for call in ("-", "std::abs")]
            forms.append(number(f"std::sqrt(std::abs({a}))", real))
        if not type.is_float:
            forms += [Number(f"({a} {rest})", type, a.bound) for rest in ("% 37", ">> 3", "/ 5")]
        chosen = self.dice.choice(forms)
        return Number(f"({chosen})", chosen.type, chosen.bound) if chosen.text[0] == "-" else chosen

    def draw(self) -> None:
        """Adds the body's statements."""
        chosen = [
            self.dice.weighted(self.style.statements)
            for _ in range(self.dice.randint(*self.style.length))
        ]
        for statement in self.style.required:
            chosen.insert(self.dice.randint(0, len(chosen)), statement)
        if self.style.opening and self.dice.chance(0.6):
            chosen.insert(0, self.style.opening)
        for statement in chosen:
            statement(self)
        if not self.values:
            self.keep(self.expression())

    def text(self) -> str:
        """The lambda, and the loop's arguments after it."""
        position = self.index[0]
        for name, extent in zip(self.index[1:], self.domain.shape[1:]):
            position = f"({position}) * {extent} + {name}"
        parameters = [f"Index {name}" for name in self.index] + [p for p, _ in self.arguments]
        opening = [f"[=]({', '.join(parameters)}) {{", f"const Index p = {position};"]
        opening += ["u64 h = p;"] * self.style.hashed
        closing = "".join(f", {value}" for _, value in self.arguments)
        return "\n".join([*opening, *self.lines, "}" + closing])
