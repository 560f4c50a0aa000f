"""The loops that a body is run in."""

from dataclasses import replace

from . import access
from .body import Body, Style
from .case import Array, Case, Layout, listed
from .numbers import F32, F64, I64, U64, Number, Type, assignable, ternary

LONG = (100_000, 260_000)
MEDIUM = (8_000, 40_000)
SHORT = (1, 3000)
SERIAL = (4000, 9000)  # For a loop that may have to wait for each read in turn.
Sizes = tuple[int, int]

TOTALS = ["sum", "sum", "sum", "nansum", "nansum", "mean", "nanmean", "nancount"]
EXTREMES = ["min", "max", "nanmin", "nanmax"]
LOCATED = [f"{name}loc" for name in EXTREMES]


def domain(case: Case, sizes: Sizes, least_rank: int = 1, cyclic: bool = True) -> Layout:
    rank = max(least_rank, case.dice.weighted({1: 5, 2: 3, 3: 1.5, 4: 0.5}))
    return case.layout(case.dice.shape(case.dice.randint(*sizes), rank), cyclic)


def drawn(case: Case, style: Style, layout: Layout) -> Body:
    body = Body(case, style, layout)
    body.draw()
    return body


def attempt(case: Case, statement: str) -> None:
    case.statements.append(f"attempt([&] {{\n{statement}\n}});")


def forall_text(case: Case, style: Style, layout: Layout) -> str:
    body = drawn(case, style, layout)
    if style.hashed and case.dice.chance(0.2):
        array = case.output(case.layout((case.dice.choice([50, 200_000]),)), U64, zeros=1)
        body.add(f"{array.written_at([f'{body.word()} % {array.shape[0]}'])} += h;")
    else:
        array = case.output(access.like_domain(body), body.result().type, zeros=0.9)
        body.add(f"{array.written_at(body.index)} = {body.result()};")
    return f"tarn::forall({layout}, {body.text()});"


def forall(case: Case, style: Style, layout: Layout) -> None:
    attempt(case, forall_text(case, style, layout))


def returned(body: Body, types: list[Type]) -> Type:
    type = body.dice.choice(types)
    body.add(f"return {body.value(type)};")
    return type


def reduce(case: Case, style: Style, layout: Layout, types: list[Type] | None = None) -> None:
    dice, body = case.dice, drawn(case, style, layout)
    if not types and dice.chance(0.2):
        operator = "kCompose"
        body.add(f"return Affine{{mix(p, 1) | 1, bits({body.result()})}};")
    else:
        returned(body, types or [F32, F64, F64, I64, U64])
        # Only a total shows every iteration's value.
        more = dice.sample([*EXTREMES, "minloc", "nanmaxloc", "nancount"], dice.choice([0, 0, 2]))
        names = [f"tarn::{name}" for name in ["sum" if types else dice.choice(TOTALS[:-1]), *more]]
        operator = f"std::tuple({listed(names)})" if more else names[0]
    attempt(case, f'record("reduce", tarn::reduce({layout}, {operator}, {body.text()}));')


def along(case: Case, style: Style, layout: Layout, types: list[Type] | None = None) -> None:
    dice, body, rank = case.dice, drawn(case, style, layout), len(layout.shape)
    axes = sorted(dice.sample(range(rank), dice.randint(1, rank - 1)))
    type = returned(body, types or [F32, F64, F64, I64])
    operator = "sum" if types else dice.choice([*TOTALS, *EXTREMES])
    type = dice.choice([F64, I64]) if types else F64 if "mean" in operator else type
    kept = tuple(n for axis, n in enumerate(layout.shape) if axis not in axes)
    into = f"tarn::along({case.output(case.layout(kept), type).name}, {listed(axes)})"
    attempt(case, f"tarn::reduce({layout}, {into}, tarn::{operator}, {body.text()});")


def loop_over(case: Case, style: Style, layout: Layout) -> None:
    if case.dice.chance(0.67):
        forall(case, style, layout)
    else:
        reduce(case, style, layout)


def loop(case: Case, style: Style, sizes: Sizes) -> None:
    loop_over(case, style, domain(case, sizes))


def repeated(case: Case, style: Style, sizes: Sizes, loops: int = 1, times: int = 31) -> None:
    """Often enough to get a plan. Then a capture changes, and then a global."""
    case.declarations.append("Index moving = 1;")
    case.statements.append("attempt([&] { tarn::step([&] {")
    case.statements.append(f"for (int count = 0; count < {times}; ++count) {{")
    case.statements.append(f"const int turn = count % 29;\nmoving = count < {times - 1} ? 1 : 3;")
    layout = domain(case, sizes, cyclic=False)
    for _ in range(loops):
        loop_over(case, style, layout)
    case.statements.append("}\n}); });")


def patchy(case: Case, style: Style) -> None:
    """A repeated loop. Most rows read at fixed distances, and the rest wherever `style` says."""
    dice = case.dice
    rows, columns = dice.randint(100, 200), dice.randint(100, 300)
    block = (dice.choice([8, 12, 20]), dice.choice([50, 128, columns]))
    layout = Layout((rows, columns), "block", (block[0], min(block[1], columns)))
    band = dice.choice([8, 4 * block[0], 4 * block[0]])
    type = dice.choice([F32, F64, F64, I64])
    field, body = case.input(layout, type), Body(case, style, layout)
    result = case.output(layout, type) if dice.chance(0.25) else None

    def finish() -> None:
        value = body.value(type)
        body.add(f"{result.written_at(body.index)} += {value};" if result else f"return {value};")

    with body.scope(f"if (i % {band} < {band * dice.choice([5, 6, 6, 6, 8]) // 8})"):
        for _ in range(dice.randint(1, 3)):
            down, along = dice.choice([0, 1, rows // 2, rows // 3]), dice.choice([0, 1, 70])
            body.keep(field.at([f"(i + {down}) % {rows}", f"(j + {along}) % {columns}"]))
        finish()
    with body.scope("else"):
        body.draw()
        finish()

    # Cases go round the reducers, so that a few have them all.
    reducers = [*dict.fromkeys(TOTALS), *EXTREMES, *LOCATED]
    names = [f"tarn::{name}" for name in reducers[case.seed % 4 :: 4]]
    operator = dice.choice(names) if dice.chance(0.2) else f"std::tuple({listed(names)})"
    loop = f'record("reduce", tarn::reduce({layout}, {operator}, {body.text()}));'
    if result:
        loop = f"tarn::forall({layout}, {body.text()});"
    attempt(case, f"for (int count = 0; count < 16; ++count) {{\n{loop}\n}}")


def stencil_text(case: Case, style: Style, sizes: Sizes, type: Type | None) -> str:
    dice, layout = case.dice, domain(case, sizes, cyclic=False)
    rank, radius = len(layout.shape), dice.choice([1, 1, 2, 3])
    swept = case.output(layout, type or dice.choice([F32, F64, F64, dice.type()]), zeros=0)
    inputs = [
        case.input(case.layout(layout.shape, False)) for _ in range(dice.choice([0, 0, 1, 2]))
    ]
    around = [Array(name, array.type, layout) for name, array in zip("uvw", [swept, *inputs])]

    def neighbour(body: Body) -> Number:
        return dice.choice(around).at([dice.randint(-radius, radius) for _ in range(rank)])

    body = drawn(case, replace(style, reads={neighbour: 1}, hashed=False), layout)
    result = body.result()
    if dice.chance(0.3):
        result = ternary(f"std::isfinite({result})", result, neighbour(body))
    body.add(f"return {assignable(result, swept.type)};")
    edges = [
        f"tarn::Edge::{dice.choice(['wrap', 'clamp', 'reflect', 'fixed'])}" for _ in layout.shape
    ]
    shape = f"tarn::Stencil<{rank}>({radius}, {{{listed(edges)}}}, {dice.choice([1, 1, 2, 5])})"
    function = "\n".join(
        [f"[=]({listed([f'auto {a.name}' for a in around])}) {{", *body.lines, "}"]
    )
    arguments = listed([swept.name, shape, function, *(array.name for array in inputs)])
    return f"tarn::stencil({arguments});"


def stencil(case: Case, style: Style, sizes: Sizes, type: Type | None = None) -> None:
    attempt(case, stencil_text(case, style, sizes, type))


def deferred_step(case: Case, styles: list[Style], sizes: Sizes) -> None:
    """Loops that may read what the ones before wrote. The first to fail drops them all."""
    layout = domain(case, sizes)
    statements = [forall_text(case, style, layout) for style in styles]
    step = "tarn::step(tarn::deferred, [&] {\n" + "\n".join(statements) + "\n});"
    # The first time, which loops may run together is a guess.
    case.statements.append(f"attempt_twice([&] {{\n{step}\n}});")


def step(case: Case, styles: list[Style], sizes: Sizes, inner_steps: bool = False) -> None:
    """Loops that read what the ones before wrote. The step goes on after one that fails."""
    dice, layout = case.dice, domain(case, sizes)
    case.statements.append("attempt([&] { tarn::step([&] {")
    for style in styles:
        if inner_steps and dice.chance(0.7):
            written = access.target(Body(case, style, layout))
            write = f"{written.written_at([0] * len(written.shape))} = {dice.randint(1, 99)};"
            ending = dice.choice(["fail(0);", "fail(0);", ""])
            inner = [write, forall_text(case, style, layout), ending]
            attempt(case, "tarn::step([&] {\n" + "\n".join(inner) + "\n});")
        else:
            loop_over(case, style, layout)
    case.statements.append("}); });")
