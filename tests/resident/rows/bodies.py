"""Draws bodies that are full of arithmetic on their indices, with no undefined behaviour."""

import random

AXES = {1: ["x"], 2: ["y", "x"], 3: ["z", "y", "x"]}
IMPURE = [
    "counter += h;",
    "h += of_thread;",
    "*somewhere = h;",
    "h += errno;",
    "h += std::rand();",
    'if (h == 77) std::puts("");',
    'if (h == 77) throw std::runtime_error("no");',
    "if (h == 77) std::memset(somewhere, 0, 8);",
    "h += Word(std::lgamma(double(h % 9 + 1)));",
    "h += *static_cast<volatile Word*>(somewhere);",
    "const_cast<Numbers&>(p).a = h;",
    "{ Word big[9000]{}; big[h % 9000] = 1; h += big[x % 9000]; }",
]


class Body:
    def __init__(self, seed: int) -> None:
        self.dice = random.Random(seed)
        self.seed = seed
        self.axes = AXES[self.dice.choice([1, 2, 2, 3])]
        self.own = ", ".join(self.axes)
        self.far, self.far_way = self.one("far", "far", "real"), self.one("=", "+=")

    def one(self, *choices: str) -> str:
        return self.dice.choice(choices)

    def steady(self) -> str:
        """The same throughout a row."""
        constant = str(self.dice.choice([0, 1, 1, 2, 5, 17, 40, 64, 100]))
        outer = self.one(*self.axes[:-1], "p.b", f"(p.n {self.one('/', '%')} p.d)")
        return self.one(constant, constant, "p.a", "p.b", "p.n", "(p.n - 1)", "(p.n / 2)", outer)

    def line(self) -> str:
        s, k = self.steady(), self.one("2", "3", "-2", "7")
        forms = ["x", f"(x + {s})", f"(x - {s})", f"({s} - x)", f"(x * {k} + {s})", f"(-x + {s})"]
        return self.one(*forms, *forms[1:3], f"(x + {s} - {self.steady()})")

    def signed(self, depth: int = 2) -> str:
        if depth == 0 or self.dice.random() < 0.3:
            return self.line()
        e, s = self.signed(depth - 1), self.steady()
        by = self.one("p.d", "p.d", "p.n", "64", "100", "3", "128")
        return self.one(
            f"({e} % {by})",
            f"({e} / {by})",
            f"(({e} + p.n) % p.n)",
            f"{self.one('std::min<Index>', 'least')}({e}, {s})",
            f"{self.one('std::max<Index>', 'most')}({e}, {s})",
            f"({e} + {self.signed(depth - 1)})",
            f"({e} - x)",
            f"Index(int({e}) - p.narrow)",
            f"({e} & {self.one('63', '127', '1', '100')})",
            f"({e} >> {self.one('1', '6', '7')})",
            f"({self.test(depth - 1)} ? {e} : Index({s}))",
            f"std::abs({e})",
        )

    def unsigned(self) -> str:
        """It may wrap."""
        e = self.signed(1)
        return self.one(
            f"Word({e})",
            f"(Word({e}) + p.huge)",
            f"(p.huge - Word({e}))",
            f"(Word({e}) % {self.one('p.huge', 'Word(p.d)', '64')})",
            f"((Word({e}) + p.huge) / Word(p.d))",
            f"Word(unsigned({e}) - {self.one('1u', '30u', 'unsigned(p.huge)')})",
            f"Word(Index(int(Word({e}) + p.huge)))",
            f"Word(unsigned({e}) * 3u % 100u)",
            f"std::min(Word({e}), p.huge)",
            f"std::max(Word({e}) + p.huge, p.other)",
        )

    def test(self, depth: int = 2) -> str:
        order = self.one("<", "<=", ">", ">=", "==", "!=")
        kind = self.dice.random()
        if depth > 0 and kind < 0.3:
            a, b = self.test(depth - 1), self.test(depth - 1)
            return self.one(f"({a} {self.one('&&', '||', '&', '|')} {b})", f"(!{a} & {b})")
        if depth > 0 and kind < 0.5:
            other = self.one("p.other", f"Word({self.steady()})", self.unsigned())
            return f"({self.unsigned()} {order} {other})"
        if kind > 0.9:
            return self.one("p.flag", f"({self.steady()} {order} {self.steady()})", "(h % 3 == 0)")
        return (
            f"({self.signed(depth)} {order} {self.one(self.steady(), self.steady(), self.line())})"
        )

    def index(self) -> str:
        e = self.signed(1)
        last = self.one(
            "x",
            f"(({e} % p.n) + p.n) % p.n",
            f"std::clamp<Index>({e}, 0, p.n - 1)",
            f"({e} >= 0 && {e} < p.n ? {e} : x)",
            f"(Word({e}) < Word(p.n) ? {e} : 0)",
            "(x + 1) % p.n",
            "(x == 0 ? p.n - 1 : x - 1)",
            self.one("Index(h % p.n)", "Index(h % p.n)", "p.n - 1 - x", "x + (p.a > 0)"),
        )
        row = self.one("y", "y", "(y + 1) % p.m", "(y > 0 ? y - 1 : y)", "std::min(y + 1, p.m - 1)")
        return ", ".join([*self.axes[:-2], *[row] * (len(self.axes) > 1), last])

    def statement(self, depth: int = 1) -> str:
        kind = self.dice.random()
        if depth > 0 and kind < 0.3:
            other = self.one("", f" else {{ {self.statement(depth - 1)} }}")
            return f"if ({self.test()}) {{ {self.statement(depth - 1)} }}{other}"
        if depth > 0 and kind < 0.36:
            end = self.one("3", "p.narrow % 4", "x % 3")
            return f"for (Index k = 0; k < {end}; ++k) {{ h += k; {self.statement(0)} }}"
        read = f"h = h * 31 + Word(g.{self.one('in', 'in', 'own', 'far')}({self.index()}));"
        return self.one(
            read,
            read,
            f"h = h * 31 + Word({self.signed()});",
            f"h = h * 31 + Word({self.signed()});",
            f"h = h * 31 + {self.unsigned()};",
            f"h = h * 31 + {self.test()};",
            f"h += Word(double(g.real({self.index()})));",
            f"g.own({self.own}) {self.one('=', '=', '+=')} h;",
            f"g.{self.one('real', 'small')}({self.own}) {self.one('=', '+=')} std::uint8_t(h);",
            f"g.{self.far}({self.index()}) {self.far_way} std::uint8_t(h);",
            self.one("h ^= 5;", "{ Word t[4]{1, 2, 3, 4}; t[h % 4] = x; h += t[x & 3]; }")
            if depth > 0
            else "return h + 1;",
        )

    def source(self) -> str:
        lines = [self.statement() for _ in range(self.dice.randint(2, 5))]
        is_pure = self.dice.random() > 0.08
        if not is_pure:
            lines.insert(0, self.dice.choice(IMPURE))
        indices = ", ".join(f"Index {axis}" for axis in self.axes)
        head = f"check<{len(self.axes)}>({self.seed}, {str(is_pure).lower()},"
        head += f" [](const auto& g, {indices}) -> Word {{"
        start = f"const Numbers& p = g.p; Word h = Word(g.in({self.own}));"
        return "\n  ".join([head, start, *lines, "return h * (2 * x + 1);"]) + "\n});"
