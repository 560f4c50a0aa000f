"""Statements that branch, loop, fail, unwind or allocate."""

from . import access
from .body import Body
from .numbers import F64, I32, U64, cast, number


def branch(body: Body) -> None:
    with body.scope(f"if ({body.condition()})"):
        access.let(body)
        body.fill()
    if body.dice.chance(0.4):
        with body.scope("else"):
            body.fill()


def repeat(body: Body) -> None:
    turn = body.case.new_name("turn")
    count = body.dice.choice(["2", "3", f"{body.word(0)} % 4"])
    with body.scope(f"for (u64 {turn} = 0; {turn} < {count}; ++{turn})"):
        body.add(f"{body.hash} += {turn};")
        body.fill()


def failure(body: Body) -> None:
    """Fails in a few iterations, or in thousands. The lowest must be the one reported."""
    dice, array = body.dice, access.table(body)
    beyond = [*access.anywhere(body, array)[1:], dice.choice([-1, max(array.shape)])]
    rarity = max(2, body.domain.size // dice.choice([2, 6, 30, 3000]))
    late = dice.choice(["", f"p > {body.domain.size // 2} && "])
    with body.scope(f"if ({late}{body.word(0.8)} % {rarity} == 0)"):
        way = dice.weighted({"throw": 4, "read": 4, "write": 2, "crash": 1})
        if way == "read":
            body.keep(array.at(beyond))
        elif way == "write":
            written = access.target(body)
            access.change(body, written, [str(n) for n in written.shape], access.CHANGES)
        else:
            body.add("fail(p);" if way == "throw" else "crash();")


def late_failure(body: Body) -> None:
    """Fails inside a call, or after a read that has had to wait."""
    array = access.table(body)
    element = array.at(access.named_index(body, array))
    if body.dice.chance(0.7):
        body.keep(element)
        failure(body)
        return
    inner = body.case.new_name("h")
    with body.scope(f"{body.hash} = tarn::on({element}, [=]", ");", True):
        body.add(f"u64 {inner} = {body.hash};")
        body.hash = inner
        body.keep(element)
        failure(body)
        body.add(f"return {inner};")


def destructor(body: Body) -> None:
    """It must run once, however often the iteration is begun."""
    with body.scope():
        with body.scope(f"const AtExit {body.case.new_name('guard')}{{[&]", "};", True):
            body.add(f"{body.hash} = mix({body.hash}, 5);")
            body.dice.choice([access.let, access.increment, access.own_write])(body)
        access.let(body)
        body.fill()


def try_and_catch(body: Body) -> None:
    with body.scope("try"):
        access.let(body)
        body.add(f"if ({body.word()} % {body.dice.choice([50, 400])} == 0) throw {body.hash};")
        body.fill()
    with body.scope("catch (const u64& thrown)"):
        body.fill()
        access.let(body)
        body.add(f"{body.hash} = mix({body.hash}, thrown);")


def helper(body: Body) -> None:
    """A function that the compiler doesn't inline, or that promises not to throw."""
    promise = body.dice.choice(["noexcept", "__attribute__((noinline))"])
    with body.scope(f"[&]() {promise}", "();", True):
        access.let(body)
        body.fill()


def allocation(body: Body) -> None:
    """Memory that is held across reads."""
    name, first = body.case.new_name("held"), body.word()
    making, growing, using, freeing = body.dice.choice(
        [
            (
                "std::vector<u64> {0}(1 + p % 9, {1})",
                "{0}.push_back({1})",
                "{0}[0] + {0}.back()",
                "",
            ),
            ("std::string {0}(p % 40, 'x')", "{0} += char({1})", "{0}.size() + {0}.back()", ""),
            ("std::map<u64, u64> {0}{{{{0, {1}}}}}", "{0}[{1} % 2] += 9", "{0}[0]", ""),
            ("const auto {0} = std::make_unique<u64>({1})", "*{0} += {1}", "*{0}", ""),
            ("u64* const {0} = new u64({1})", "*{0} += {1}", "*{0}", "delete {0};"),
            ("auto* {0} = (u64*)std::calloc(2, 8)", "{0}[1] += {1}", "{0}[1]", "std::free({0});"),
        ]
    )
    with body.scope():
        body.add(making.format(name, first) + ";")
        access.let(body)
        body.add(growing.format(name, body.hash) + ";")
        body.fill()
        body.keep(number(using.format(name), U64))
        body.add(freeing.format(name))


def argument(body: Body) -> None:
    """Uses a vector that is passed to the loop."""
    if body.in_lambda:
        return
    name, count = body.case.new_name("weights"), body.dice.choice([5, 3000])
    body.case.preparations.append(f"std::vector<f64> {name}({count});")
    body.case.preparations.append(f"std::iota({name}.begin(), {name}.end(), 0.25);")
    body.arguments.append((f"const std::vector<f64>& {name}", name))
    body.keep(number(f"{name}[{body.word()} % {count}] * {body.operand()}", F64))


def early_return(body: Body) -> None:
    """Only for the outermost scope of a forall."""
    if body.nesting == 0:
        body.add(f"if ({body.condition()}) return;")


def capture(body: Body) -> None:
    name = body.case.new_name("captured")
    body.case.preparations.append(f"const i32 {name} = whole(quotient({body.dice.salt()}, 3));")
    body.keep(cast(number(name, I32), F64))
