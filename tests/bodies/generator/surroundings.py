"""Statements that use what main has hidden or opened, or leave something for main to find."""

from . import access
from .body import Body
from .numbers import F64, FLOATS, I32, U64, cast, number
from .state import MODES, declared, use

WORD = "reinterpret_cast<std::uintptr_t>"
# No word points into the table. main changes it after its initialiser has run.
DISGUISED = [
    ("u64* const $ = new u64[300]() - 5000;", "$[5000 + n]"),
    (f"const std::uintptr_t $ = ~{WORD}(new u64[300]());", "reinterpret_cast<u64*>(~$)[n]"),
    (
        f"const std::uintptr_t $ = {WORD}(new u64[300]()) << 8 | 5;",
        "reinterpret_cast<u64*>($ >> 8)[n]",
    ),
]
FILE = 'const int $ = fileno(std::tmpfile());\nwrite($, "a line of text §", 16);'
READ = "[=] { u64 got = 0; %s; return got; }()"
PROCESS_STATE = [
    ("", FILE, READ % "pread($, &got, 8, p % 8)"),
    ("", FILE, READ % "syscall(SYS_pread64, $, &got, 8, p % 8)"),
    ("", FILE, READ % "std::thread([&] { pread($, &got, 8, 0); }).join()"),
    ("", 'setenv("DRAWN_$", "§", 1);', 'walked_variable("DRAWN_$=")'),
    ("", "", "first_digit(quotient(1 + # % 1000, 7))"),
    ("struct $_Count { u64 n; };", "$_Count $ = {§};", "const_cast<$_Count&>($).n++"),
]


def disguised_global(body: Body) -> None:
    declaration, element = body.dice.choice(DISGUISED)
    setting = f"for (u64 n = 0; n < 300; ++n) {element} = mix(n, §);"
    use(body, declaration, setting, element.replace("n]", "# % 300]"))


def disguised_static(body: Body) -> None:
    """The first iteration makes the table, and main reads it afterwards."""
    name = declared(body, "u64* $;")
    body.add(f"if (!{name}) {name} = new u64[40]() - 700;")
    body.add(f"{name}[700 + p % 40] += {body.hash};")
    body.case.findings.append(f"std::vector({name} + 700, {name} + 740)")


def tally(body: Body) -> None:
    """It counts every call of the body, in order."""
    name = declared(body, "u64 $ = 1;")
    body.add(f"{name} = mix({name}, bits(+{body.read()}));")
    body.case.findings.append(name)


def stream_format(body: Body) -> None:
    body.add(f"if ({body.word()} % 500 == 0) std::clog.precision(1 + p % 15);")
    body.case.preparations.append("std::clog.precision(6);")
    body.case.findings.append("std::clog.precision()")


def process_state(body: Body) -> None:
    use(body, *body.dice.choice(PROCESS_STATE))


def pointer_into_argument(body: Body) -> None:
    name = declared(body, "const u64* $;")
    body.case.preparations.append(f"const std::vector<u64> {name}_list(9, {body.dice.salt()});")
    body.arguments.append((f"const std::vector<u64>& {name}_list", f"{name}_list"))
    body.add(f"{name} = &{name}_list[p % 9];")
    body.case.findings.append(f"{name} ? *{name} : 0")


def math_errors(body: Body) -> None:
    """A few iterations raise EDOM, and a few ERANGE with FE_DIVBYZERO."""
    rarity = body.dice.choice([body.domain.size // 5, body.domain.size * 2])
    raising = f"logarithm(f64({body.word(0)} % {rarity}) - 1)"
    if body.dice.chance(0.5):
        array = access.table(body)
        raising = (
            f"tarn::on({array.at(access.named_index(body, array))}, [=] {{ return {raising}; }})"
        )
    body.keep(number(raising, F64))


def math_errors_by_value(body: Body) -> None:
    """Likewise for a stencil, whose neighbours decide."""
    word = f"mix(bits({cast(body.read(), F64)}), {body.dice.salt()})"
    body.keep(number(f"logarithm(f64({word} % {body.domain.size // 5}) - 1)", F64))


def team(body: Body) -> None:
    name = body.case.new_name("members")
    size = body.dice.randint(2, 4)
    body.add(f"int {name} = 0;\n#pragma omp parallel num_threads({size}) reduction(+ : {name})")
    body.add(f"{name} += 1 << omp_get_thread_num();")
    body.keep(number(name, I32))


def shared_loop(body: Body) -> None:
    name, form = body.case.new_name("total"), body.dice.choice(["parallel for", "simd"])
    body.add(f"u64 {name} = 0;\n#pragma omp {form} reduction(+ : {name})")
    body.add(f"for (int n = 0; n < 37; ++n) {name} += mix({body.hash}, n);")
    body.keep(number(name, U64))


def wide_increment(body: Body) -> None:
    """In any rounding mode. The large terms cancel, and leave the small ones."""
    case, dice = body.case, body.dice
    array = case.output(case.layout((dice.choice([7, 900]),)), dice.choice(FLOATS), zeros=1)
    element = array.written_at([f"{body.word()} % {array.shape[0]}"])
    large, small = case.new_name("large"), case.new_name("small")
    least = dice.choice([-1074, -160, -40])
    body.add(f"const f64 {large} = scaled({body.word()}, {dice.choice([0, 100, 960])});")
    body.add(f"const f64 {small} = scaled({body.word()}, {least});")
    body.add(f"std::fesetround({dice.choice(MODES)});")
    body.add(f"{element} += {large};\n{element} += {small};\n{element} -= {large};")
    body.add("std::fesetround(FE_TONEAREST);")
