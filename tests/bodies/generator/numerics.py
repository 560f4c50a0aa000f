"""Arithmetic that a vectorising compiler could get wrong."""

from .body import LITERALS, Body
from .numbers import F32, FLOATS, I32, Number, Type, cast, number


def operands(body: Body, type: Type, count: int) -> list[Number]:
    named = [number(body.case.new_name("x"), type) for _ in range(count)]
    for name in named:
        body.add(f"const {type} {name} = {cast(body.read(), type)};")
    return named


def element_or_number(body: Body) -> None:
    """As in `i > 0 ? a(i - 1) : 0`."""
    operands = [body.read(), body.dice.choice([*LITERALS, *body.values, number("NAN", F32)])]
    body.keep(body.choice(*body.dice.sample(operands, 2)))


def use_scratch(body: Body, name: str, type: Type) -> None:
    """Sets two elements of an array, at places that depend on the data, and then reads them."""
    x, y = operands(body, type, 2)
    if body.dice.chance(0.6):
        body.add(f"{name}[{x} > {y}] = {x};\n{name}[!({x} > {y})] = {y};")
    else:
        body.add(f"{name}[0] = {name}[1] = {x};\n{name}[{x} > {y}] = {y};")
    body.keep(number(f"f64({name}[1]) - 2 * f64({name}[0])", FLOATS[1]))


def scratch_array(body: Body) -> None:
    name, type = body.case.new_name("scratch"), body.dice.choice([*FLOATS, *FLOATS, I32])
    body.add(f"{type} {name}[{body.dice.choice([2, 2, 4])}];")
    use_scratch(body, name, type)


def multiply_add(body: Body) -> None:
    """Products that are added and subtracted in turn, which a compiler likes to fuse."""
    case, type = body.case, body.dice.choice(FLOATS)
    a, b = operands(body, type, 2)
    z, total, count, c, s = map(case.new_name, ["z", "total", "count", "c", "s"])
    case.preparations.append(f"const int {count} = quotient({body.dice.randint(4, 16)}, 1);")
    case.preparations.append(f"const {type} {c} = quotient(4, 5), {s} = quotient(4, 7);")
    each = f"for (int n = 0; n < {count}; ++n)"
    if body.dice.chance(0.3):
        body.add(f"std::complex<{type}> {z}[16];")
        u, v, turned = f"{z}[n].real()", f"{z}[n].imag()", f"*= std::complex<{type}>({c}, {s})"
    else:
        body.add(f"struct {{ {type} u, v; }} {z}[16];")
        u, v = f"{z}[n].u", f"{z}[n].v"
        turned = f"= {{{u} * {c} - {v} * {s}, {v} * {c} + {u} * {s}}}"
    body.add(f"{each} {z}[n] = {{{a} + n, {b} - n}};\n{each} {z}[n] {turned};")
    body.add(f"{type} {total} = {a} * {b} + {c};\n{each} {total} += {u} * {v};")
    body.keep(number(total, type))


def lanes(body: Body) -> None:
    dice, type = body.dice, body.dice.choice(FLOATS)
    a, b = operands(body, type, 2)
    steps = [
        "x = x * y + 0.25F;",
        "y = (y - x * 0.5F) / (1 + x * x);",
        "x = where(x > y && !(y < 0), x - y, sqrt(abs(x)));",
        "y = min(y, x) * 0.75F - max(x, y) / 3;",
        "x = -x / (abs(y) + 1);",
    ]
    function = [
        "[](auto x, auto y) {",
        "using std::abs, std::max, std::min, std::sqrt, tarn::where;",
        f"for (int n = 0; n < {dice.choice([1, 3, 6])}; ++n) {{",
        *dice.choices(steps, k=3),
        "}\nreturn x + y;\n}",
    ]
    body.keep(number("tarn::lanes(" + "\n".join(function) + f", {a}, {b})", type))


def generic_helper(body: Body) -> None:
    body.keep(number(f"described({body.read()})", FLOATS[1]))


def limits_in_lanes(body: Body) -> None:
    type = body.dice.choice(FLOATS)
    limit = body.dice.choice(["epsilon()", "min()", "digits"])
    function = f"[](auto x) {{ return x * std::numeric_limits<decltype(x)>::{limit}; }}"
    body.keep(number(f"tarn::lanes({function}, {operands(body, type, 1)[0]})", type))


def zeros_of_both_signs(body: Body) -> None:
    a, b = operands(body, FLOATS[1], 2)
    function = body.dice.choice(["least", "greatest"])
    zeros = f"{function}(std::copysign(0.0, whole({a})), std::copysign(0.0, whole({b})))"
    body.keep(number(f"std::copysign(1.0, {zeros})", FLOATS[1]))


def power(body: Body) -> None:
    (x,) = operands(body, FLOATS[1], 1)
    body.keep(number(f"square({x} / 7)", FLOATS[1]))
