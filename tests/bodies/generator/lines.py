"""Bodies that write lines, and those that lower and raise elements."""

from . import access, loops
from .body import Body, Style
from .case import Array, Case, Layout, listed
from .numbers import assignable, cast

LIMITS = ["lower_to", "raise_to"]


def limit_at(body: Body, array: Array, index: list[str]) -> None:
    value = cast(body.expression(), array.type)
    body.add(f"{array.written_at(index)}.{body.dice.choice(LIMITS)}({value});")


def limit(body: Body) -> None:
    array = access.target(body)
    limit_at(body, array, access.anywhere(body, array))


def limits_among_writes(body: Body) -> None:
    """Of one element, which the iteration may then read."""
    own = body.dice.chance(0.4)
    array = access.own_output(body) if own else access.target(body)
    index = body.index if own else access.named_index(body, array)
    for _ in range(body.dice.randint(1, 4)):
        if body.dice.chance(0.6):
            limit_at(body, array, index)
        else:
            access.change(body, array, index, access.CHANGES)
        with body.scope():
            body.statements(body.dice.chance(0.3) and body.nesting < 3)
    if body.dice.chance(0.6):
        body.keep(array.at(index))


def line(body: Body) -> None:
    """Assigns neighbouring elements, and meanwhile reads behind, ahead of and beside them."""
    dice, array = body.dice, access.target(body)
    index, axis = access.named_index(body, array), dice.randrange(len(array.shape))
    turn, step = body.case.new_name("n"), dice.choice([1, 1, -1])

    def moved(along: int, aside: int = 0) -> list[str]:
        shifts = [f"{turn} * {step} + {along}" if a == axis else aside for a in range(len(index))]
        return [f"({i} + {50 * n} + {by}) % {n}" for i, n, by in zip(index, array.shape, shifts)]

    with body.scope(f"for (Index {turn} = 0; {turn} < {dice.choice([3, 12, 30])}; ++{turn})"):
        for _ in range(dice.randint(1, 3)):
            body.keep(array.at(moved(dice.randint(-2, 2), dice.choice([0, 0, 1]))))
        access.assign(body, array, moved(0))
        with body.scope(f"if ({body.word()} % 16 == 0)"):
            if dice.chance(0.6):
                access.change(body, array, moved(dice.randint(1, 2)), access.CHANGES)
            body.statements(body.nesting < 3)


def for_lines(case: Case, style: Style, layout: Layout) -> None:
    body, axis = loops.drawn(case, style, layout), case.dice.randint(0, len(layout.shape))
    shape = (*layout.shape[:axis], case.dice.choice([1, 5, 20]), *layout.shape[axis:])
    array = case.output(case.layout(shape))
    with body.scope(f"for ({array.type}& element : line)"):
        body.add("h = mix(h, bits(element));")
        body.add(f"element = {assignable(body.value(array.type), array.type)};")
    indices = listed([f"Index {name}" for name in body.index])
    text = body.text().replace(indices, f"{indices}, std::span<{array.type}> line", 1)
    loops.attempt(case, f"tarn::for_lines(tarn::axis({axis}), tarn::inout({array.name}), {text});")
