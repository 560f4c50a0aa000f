"""Statements with so few reads, and so little else, that their body can be run in stages."""

from . import access
from .body import Body
from .numbers import F32, F64, U64, number


def lookup(body: Body) -> None:
    """Its index is used again after the read."""
    array = access.table(body)
    index = access.named_index(body, array)
    body.keep(array.at(index))
    body.add(f"{body.hash} += {' * 3 + '.join(index)};")


def neighbour(body: Body) -> None:
    """Two reads, of which the second is mostly in the block of the first."""
    array = access.table(body)
    index = access.named_index(body, array)
    body.keep(array.at(index))
    body.keep(array.at([f"({i} + {body.word(1)} % 3) % {n}" for i, n in zip(index, array.shape)]))


def write(body: Body) -> None:
    is_own = body.dice.chance(0.4)
    array = access.own_output(body) if is_own else access.target(body)
    index = body.index if is_own else [f"{body.word()} % {n}" for n in array.shape]
    operator = body.dice.choice(["=", "+=", "+=", "-="])
    is_wide = array.type.is_float and body.dice.chance(0.5)
    body.add(f"{array.written_at(index)} {operator} {body.value(F64 if is_wide else array.type)};")
    if body.dice.chance(0.2):
        with body.scope(f"if ({body.word()} % 50 == 0)"):
            body.keep(array.at(index))


def sometimes(body: Body) -> None:
    """Iterations part ways."""
    with body.scope(f"if ({body.word()} % {body.dice.choice([2, 3, 40])} == 0)"):
        body.dice.choice([lookup, write])(body)


def out_of_bounds(body: Body) -> None:
    array = access.table(body)
    rare = f"({body.word()} % {body.domain.size // 5} == 0)"
    first, *rest = [f"{body.word()} % {n}" for n in array.shape]
    body.keep(array.at([f"{first} + {rare} * {array.shape[0]}", *rest]))


def lanes(body: Body) -> None:
    type = body.dice.choice([F32, F64])
    function = "[](auto x) { return x * x / (x + 3); }"
    body.keep(number(f"tarn::lanes({function}, {body.value(type)})", type))


def call(body: Body) -> None:
    array, result = access.table(body), body.case.new_name("called")
    index, outer = access.named_index(body, array), body.hash
    with body.scope(f"const u64 {result} = tarn::on({array.at(index)}, [=]", ");", True):
        body.hash = body.case.new_name("h")
        body.add(f"u64 {body.hash} = {outer};")
        access.column(body, array, index)
        if body.dice.chance(0.5):
            body.dice.choice([lanes, write])(body)
        body.add(f"return {body.hash};")
    body.keep(number(result, U64))
