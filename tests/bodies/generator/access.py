"""The ways in which a body reads and writes arrays."""

from .body import Body
from .case import Array, Layout
from .numbers import F64, I32, I64, U32, U64, Number, assignable, cast, number

MARGIN = 3


def table(body: Body) -> Array:
    """A read-only array, often so large that iterations go to it rather than it to them."""
    case, dice = body.case, body.dice

    def make() -> Array:
        size = dice.weighted(body.style.tables)
        shape = dice.shape(size, dice.weighted({1: 4, 2: 2, 3: 1, 4: 0.3}))
        return case.input(case.layout(shape), F64 if dice.chance(0.5) else dice.type())

    return case.array_for("table", make, most=min(2, len(body.style.tables)))


def target(body: Body) -> Array:
    """An array that is written anywhere. In a small one, many iterations meet."""
    case, dice = body.case, body.dice

    def make() -> Array:
        size = dice.weighted(body.style.targets)
        return case.output(case.layout(dice.shape(size, dice.weighted({1: 3, 2: 1, 3: 0.5}))))

    return case.array_for("target", make)


def like_domain(body: Body) -> Layout:
    return body.domain if body.dice.chance(0.85) else body.case.layout(body.domain.shape)


def own_output(body: Body) -> Array:
    return body.case.array_for(("own", body.domain), lambda: body.case.output(like_domain(body)))


def links(body: Body, layout: Layout, limit: int) -> Array:
    """An array of positions below `limit`."""
    case, dice = body.case, body.dice

    def make() -> Array:
        type = dice.choice([I32, U32, I64])
        skewed = str(dice.chance(0.3)).lower()
        return case.input(layout, type, f"Positions<{type}>{{{dice.salt()}, {limit}, {skewed}}}")

    return case.array_for(("links", layout, limit), make, most=1)


def anywhere(body: Body, array: Array) -> list[str]:
    """A scattered index."""
    dice = body.dice
    way = dice.weighted({"hash": 5, "stride": 1.5, "linked": 2, "hot": 1, "reversed": 0.3})
    if way == "linked":
        return [str(links(body, body.domain, n).at(body.index)) for n in array.shape]
    if way == "stride":
        return [f"p * {dice.choice([7919, 104729, 300007])} % {n}" for n in array.shape]
    if way == "reversed":
        return [f"{n - 1} - p % {n}" for n in array.shape]
    if way == "hot":
        return [f"mix({body.word()} % {dice.choice([3, 50])}, 1) % {n}" for n in array.shape]
    return [f"{body.word()} % {n}" for n in array.shape]


def named_index(body: Body, array: Array) -> list[str]:
    """A scattered index that keeps its value."""
    names = [body.case.new_name("q") for _ in array.shape]
    for name, place in zip(names, anywhere(body, array)):
        body.add(f"const Index {name} = {place};")
    return names


def own_read(body: Body) -> Number:
    case = body.case
    array = case.array_for(("beside", body.domain), lambda: case.input(like_domain(body)), most=3)
    return array.at(body.index)


def near_read(body: Body) -> Number:
    """At a constant distance, in an array with a margin."""
    case, shape = body.case, tuple(n + MARGIN for n in body.domain.shape)
    padded = Layout(shape, body.domain.distribution, body.domain.block)
    array = case.array_for(("padded", body.domain), lambda: case.input(padded))
    return array.at([f"{name} + {body.dice.randint(0, MARGIN)}" for name in body.index])


def edge_read(body: Body) -> Number:
    """Of a neighbour, with one of the usual rules at the edges. `turn` moves it now and then."""
    case, dice = body.case, body.dice
    array = case.array_for(("beside", body.domain), lambda: case.input(like_domain(body)), most=3)

    def moved(i: str, n: int) -> str:
        by = dice.weighted({"1": 5, "2": 2, "70": 1, "turn / 28": 2, "moving": 1})
        forms = {i: 4, f"({i} + {by}) % {n}": 2, f"({i} + {100 * n} - {by}) % {n}": 2}
        forms |= {f"std::min<Index>({i} + {by}, {n - 1})": 1, f"std::max<Index>({i} - {by}, 0)": 1}
        return dice.weighted({**forms, f"{n // 2}": 0.5, f"{n - 1} - {i}": 0.3, f"{i} / 2": 0.3})

    array = own_output(body) if dice.chance(0.4) else array
    return array.at([moved(i, n) for i, n in zip(body.index, body.domain.shape)])


def at_some_indices(body: Body) -> None:
    axis = body.dice.randrange(len(body.index))
    i, n = body.index[axis], body.domain.shape[axis]
    test = body.dice.choice([f"{i} > 0", f"{i} < {n - 1}", f"{i} % 50 < 30", f"{i} > turn / 28"])
    value = body.expression()
    body.keep(number(f"({test} ? {cast(value, value.type)} : {value.type}(0))", value.type))
    if body.dice.chance(0.4):
        with body.scope(f"if ({test})"):
            change(body, body.case.output(body.domain), body.index, CHANGES)


def row_read(body: Body) -> Number:
    """Of a coefficient for one axis."""
    case, axis = body.case, body.dice.randrange(len(body.index))
    shape = (body.domain.shape[axis],)
    return case.array_for(shape, lambda: case.input(case.layout(shape)), 1).at([body.index[axis]])


def output_read(body: Body) -> Number:
    """Of what this iteration or a neighbour writes."""
    shifts = [body.dice.choice([0, 0, 1, n - 1]) for n in body.domain.shape]
    return own_output(body).at(
        [f"({i} + {s}) % {n}" if s else i for i, s, n in zip(body.index, shifts, body.domain.shape)]
    )


def scattered_read(body: Body) -> Number:
    array = table(body)
    return array.at(anywhere(body, array))


def target_read(body: Body) -> Number:
    array = target(body) if body.dice.chance(0.7) else own_output(body)
    return array.at(anywhere(body, array))


def let(body: Body) -> None:
    body.keep(body.expression())


def lookup(body: Body) -> None:
    """A loop that begins with this may send its iterations to their data."""
    body.keep(scattered_read(body))


def chain(body: Body) -> None:
    """Each read says where the next is."""
    size = min(body.dice.choice([50_000, 700_000]), max(body.style.tables))
    array = links(body, Layout((size,), "block", (size // 23,)), size)
    at = body.case.new_name("at")
    body.add(f"Index {at} = {anywhere(body, array)[0]};")
    hops = body.dice.choice(["2", "3", "5", "9", "25", f"{body.word(0)} % 7"])
    stop = body.dice.choice(["", f" && {at} % 5 != 0"])
    body.add(f"for (u64 hop = 0; hop < {hops}{stop}; ++hop) {at} = {array.at([at])};")
    body.keep(Number(at, I64, size))


def gather(body: Body) -> None:
    """Several reads that don't depend on one another: scattered, or a run of neighbours."""
    array, total = table(body), body.case.new_name("total")
    index, axis = named_index(body, array), body.dice.randrange(len(array.shape))
    index[axis] = f"({index[axis]} + n * {body.dice.choice([1, 1, 30011])}) % {array.shape[axis]}"
    body.add(f"u64 {total} = 0;")
    count = body.dice.choice([2, 4, 8, 20])
    term = f"bits({cast(array.at(index), array.type)})"
    body.add(f"for (Index n = 0; n < {count}; ++n) {total} = {total} * 3 + {term};")
    body.keep(number(total, U64))


def assign(body: Body, array: Array, index: list[str]) -> None:
    use_result = (body.style.hashed or body.values) and body.dice.chance(0.5)
    value = body.value(array.type) if use_result else assignable(body.expression(), array.type)
    body.add(f"{array.written_at(index)} = {value};")


def change(body: Body, array: Array, index: list[str], operators: dict[str, float]) -> None:
    operator, element = body.dice.weighted(operators), array.written_at(index)
    if operator == "=":
        assign(body, array, index)
    elif operator in ("++", "--"):
        body.add(f"{element}{operator};")
    elif operator in ("+=", "-="):
        increment = body.expression()
        # A float takes a double unrounded. Other mixtures are converted first, as in plain C++.
        if not (array.type.is_float and increment.type.is_float):
            increment = cast(increment, array.type)
        body.add(f"{element} {operator} {increment};")
    else:
        body.add(f"{element} {operator} {'0.3' if array.type.is_float else '3UL'};")


INCREMENTS = {"+=": 4, "-=": 1, "++": 1, "--": 0.5}
CHANGES = {"=": 7, **INCREMENTS, "*=": 0.7, "/=": 0.3}


def own_assignment(body: Body) -> None:
    assign(body, own_output(body), body.index)


def own_write(body: Body) -> None:
    change(body, own_output(body), body.index, {**CHANGES, "=": 15})


def own_increment(body: Body) -> None:
    change(body, own_output(body), body.index, INCREMENTS)


def scattered_write(body: Body) -> None:
    array = target(body) if body.dice.chance(0.85) else own_output(body)
    change(body, array, anywhere(body, array), CHANGES)


def increment(body: Body) -> None:
    array = target(body)
    change(body, array, anywhere(body, array), INCREMENTS)


def write_then_read(body: Body) -> None:
    """The iteration must see its own write, whatever comes between."""
    own = body.dice.chance(0.4)
    array = own_output(body) if own else target(body)
    index = body.index if own else named_index(body, array)
    change(body, array, index, CHANGES)
    with body.scope():
        body.fill()
        if body.dice.chance(0.4):
            change(body, array, index, CHANGES)
        body.keep(array.at(index))


def on(body: Body) -> None:
    case, dice = body.case, body.dice
    array = table(body) if dice.chance(0.75) else target(body)
    index = named_index(body, array)
    result, inner = case.new_name("called"), case.new_name("h")
    is_void = dice.chance(0.15)
    parameter, seed, argument = dice.weighted(
        {
            ("", body.hash, ""): 5,
            ("u64 given", "given", f", {body.hash}"): 2,
            (
                "const std::vector<u64>& given",
                "given.back() + given.size()",
                f", std::vector<u64>(1 + p % 3, {body.hash})",
            ): 0.5,
        }
    )
    call = f"tarn::on({array.at(index)}, [=]({parameter})"
    with body.scope(call if is_void else f"const u64 {result} = {call}", f"{argument});", True):
        body.add(f"u64 {inner} = {seed};")
        body.hash = inner
        if dice.chance(0.5):
            column(body, array, index)
        else:
            body.keep(array.at(index))
        if dice.chance(0.5):
            body.fill()
        if array in case.outputs and dice.chance(0.7):
            change(body, array, index, CHANGES)
        if is_void:
            scattered_write(body)
        else:
            body.add(f"return {inner};")
    if not is_void:
        body.keep(number(result, U64))


def column(body: Body, array: Array, index: list[str]) -> None:
    """Sums a run of elements, which mostly lie in the block of the first."""
    axis, total = body.dice.randrange(len(index)), body.case.new_name("total")
    count = min(array.shape[axis], body.dice.choice([4, 16, 40]))
    first = f"std::min<Index>({index[axis]}, {array.shape[axis] - count})"
    element = array.at([*index[:axis], f"{first} + n", *index[axis + 1 :]])
    type = array.type if array.type.is_float else U64
    body.add(f"{type} {total} = 0;")
    body.add(f"for (Index n = 0; n < {count}; ++n) {total} += {element};")
    body.keep(number(total, type))
