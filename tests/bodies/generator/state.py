"""Statements that use globals, statics, and the state of the thread and the process."""

from . import access, numerics
from .body import Body
from .numbers import F64, FLOATS, I32, I64, U64, Type, cast, number

MODES = ["FE_UPWARD", "FE_DOWNWARD", "FE_TOWARDZERO"]


def use(body: Body, declaration: str, setting: str, expression: str, type: Type = U64) -> None:
    """In each text, "$" stands for a new name, "#" for a random word, and "§" for a salt."""
    name, word, salt = body.case.new_name("g"), body.word(), str(body.dice.salt())
    declaration, setting, expression = (
        text.replace("$", name).replace("#", word).replace("§", salt)
        for text in (declaration, setting, expression)
    )
    body.case.declarations.append(declaration)
    body.case.preparations.append(setting)
    body.keep(number(f"{type}({expression})", type))


# Something in the executable, on the heap, on the stack and in a library.
ADDRESSES = "std::array<const void*, 4>{&$, $_block.get(), &$_block, stdout}"
GLOBALS = [
    ("f64 $ = 1;", "$ = quotient(§, 7);", "bits($)"),
    ("u64 $[3000];", "for (u64 n = 0; n < 3000; ++n) $[n] = mix(n, §) >> 17;", "$[# % 3000]"),
    ("std::vector<u64> $;", "for (u64 n = 0; n < 500; ++n) $.push_back(n * §);", "$[# % 500]"),
    ("std::map<u64, u64> $;", "for (u64 n = 0; n < 50; ++n) $[n] = mix(n, §);", "$.at(# % 50)"),
    ('std::string $ = "short";', "$.append(40, char(§ % 100 + 1));", "$[# % $.size()]"),
    ("const u64 $_table[] = {3, 5, 8, 13};\nconst u64* $;", "$ = $_table + § % 3;", "$[# % 2]"),
    ("u64 (*$)(u64, u64);", "$ = mix;", "$(#, §)"),
    (
        "struct $_Base {\nvirtual u64 at(u64) const = 0;\nvirtual ~$_Base() = default;\n};\n"
        "struct $_Kind : $_Base {\nu64 at(u64 x) const override { return x * §; }\n};\n"
        "std::unique_ptr<$_Base> $;",
        "$ = std::make_unique<$_Kind>();",
        "$->at(#)",
    ),
]
# The loop captures the same integers, so their difference is 0 in every process.
LIKE_POINTERS = [
    (
        "u64 $[4];",
        "const auto $_block = std::make_unique<u64>();\n"
        f"const auto $_seen = std::bit_cast<std::array<u64, 4>>({ADDRESSES});\n"
        "std::ranges::copy($_seen, $);",
        "$[p % 4] - $_seen[p % 4]",
    ),
    (
        "union { const char* text; i16 year; } $;",
        '$.text = "surface";\nasm volatile("" ::: "memory");\n$.year = §;',
        "$.year",
    ),
    (
        'std::variant<const char*, i16> $ = "surface";',
        "$ = i16(§);",
        "std::get<i16>($)",
    ),
    (
        "u64 $_keys[8];\nstd::unordered_map<const u64*, u64> $;",
        "for (u64 n = 0; n < 8; ++n) $[&$_keys[n]] = n * §;",
        "$.at(&$_keys[# % 8])",
    ),
]
CONSTANT_STATICS = [
    (
        "u64 $(u64 x) {\nstatic const u64 kSalt = whole(quotient(§, 1));\nreturn x + kSalt;\n}",
        "$(#)",
    ),
    (
        "u64 $(u64 x) {\nstatic const std::vector<u64> kTable(5000, §);\nreturn kTable[x % 5000];\n}",
        "$(#)",
    ),
]
# A body writes these, but its result doesn't depend on which iterations came before.
WRITTEN_STATICS = [
    (
        "u64 $(u64 n) {\nstatic std::mutex lock;\nstatic std::vector<u64> known{§};\n"
        "const std::lock_guard held(lock);\n"
        "while (known.size() <= n) known.push_back(mix(known.back(), 1));\nreturn known[n];\n}",
        "$(# % 300)",
    ),
    (
        "u64 $(u64 n) {\nstatic std::map<u64, u64> known;\n"
        "if (!known.contains(n)) known[n] = mix(n, §);\nreturn known[n];\n}",
        "$(# % 100)",
    ),
    (
        "[[gnu::noinline]] u64 $(u64 x) {\nstatic volatile u64 work[20];\n"
        "for (int n = 0; n < 20; ++n) work[n] = mix(x, n);\nreturn work[x % 20];\n}",
        "$(#)",
    ),
]


def global_value(body: Body) -> None:
    use(body, *body.dice.choice(GLOBALS))


def global_like_pointer(body: Body) -> None:
    use(body, *body.dice.choice(LIKE_POINTERS))


def constant_static(body: Body) -> None:
    declaration, expression = body.dice.choice(CONSTANT_STATICS)
    use(body, declaration, "", expression)


def written_static(body: Body) -> None:
    declaration, expression = body.dice.choice(WRITTEN_STATICS)
    use(body, declaration, "", expression)


def declared(body: Body, declaration: str) -> str:
    name = body.case.new_name("g")
    body.case.declarations.append(declaration.replace("$", name))
    return name


def held(body: Body, storage: str) -> None:
    """Each iteration sets it before it reads it, with reads that may wait in between."""
    name = declared(body, f"{storage} u64 $[4];")
    body.add(f"{name}[p % 4] = {body.hash};")
    with body.scope():
        access.let(body)
        body.fill()
        body.keep(number(f"{name}[p % 4]", U64))


def static_held(body: Body) -> None:
    held(body, "static")


def thread_local_held(body: Body) -> None:
    held(body, "thread_local")


def thread_local_scratch(body: Body) -> None:
    type = body.dice.choice(FLOATS)
    numerics.use_scratch(body, declared(body, f"thread_local {type} $[2];"), type)


def thread_local_cleared(body: Body) -> None:
    """Each iteration finds it all zeros, and leaves it so."""
    name = declared(body, "thread_local int $[8];")
    for _ in range(body.dice.randint(2, 4)):
        body.keep(number(f"++{name}[bits({cast(body.read(), F64)}) % 7]", I32))
    body.add(f"for (int& each : {name}) each = 0;")


def thread_local_table(body: Body) -> None:
    """It is filled from an array on first use."""
    name, array = declared(
        body, "thread_local bool $_ready;\nthread_local f64 $[6];"
    ), access.table(body)
    element = array.at([f"mix(n, 3) % {extent}" for extent in array.shape])
    with body.scope(f"if (!{name}_ready)"):
        body.add(f"{name}_ready = true;\nfor (int n = 0; n < 6; ++n) {name}[n] = {element};")
    body.keep(number(f"{name}[p % 6]", F64))


def thread_local_vector(body: Body) -> None:
    """A buffer that is kept to save allocations."""
    name = declared(body, "thread_local std::vector<u64> $;")
    body.add(f"{name}.assign(1 + p % 5, {body.hash});")
    access.let(body)
    body.keep(number(f"{name}.back() + {name}.size()", U64))


def called(body: Body, expression: str, type: Type) -> None:
    """Works it out inside `on`, where "$" is the element."""
    array = access.table(body)
    element = array.at(access.named_index(body, array))
    text = expression.replace("$", str(cast(element, F64)))
    body.keep(number(f"tarn::on({element}, [=] {{ return {type}({text}); }})", type))


def thread_local_in_call(body: Body) -> None:
    name = declared(body, "thread_local u64 $;")
    body.add(f"{name} = {body.hash};")
    called(body, body.dice.choice([f"{name} + bits($)", f"{name} += bits($)"]), U64)
    body.keep(number(name, U64))


def carried(body: Body) -> None:
    """Its value depends on every iteration before."""
    name = declared(body, f"{body.dice.choice(['', 'static', 'thread_local'])} u64 $ = 7;")
    if body.dice.chance(0.5):
        body.case.preparations.append(f"{name} = {body.dice.salt()};")
    rarity = body.dice.choice([1, 1, 1000, max(1, body.domain.size // 3)])
    body.add(f"if ({body.word()} % {rarity} == 0) {name} = mix({name}, p);")
    body.keep(number(name, U64))


def error_number(body: Body, in_call: bool = False) -> None:
    body.add("errno = 0;")
    if in_call:
        called(body, "logarithm($)", F64)
    else:
        body.keep(number(f"logarithm({body.read()})", F64))
    body.keep(body.read())
    body.keep(number("errno", I32))


def rounded_call(body: Body) -> None:
    array = access.table(body)
    element = array.at(access.named_index(body, array))
    call = f"[=] {{ return quotient(i32(bits({cast(element, array.type)})), 3); }}"
    body.keep(number(f"tarn::on({element}, {call})", F64))


def rounding(body: Body, in_call: bool = False) -> None:
    """While the mode is changed, only `quotient` rounds."""
    body.add(f"std::fesetround(p % 2 == 0 ? {body.dice.choice(MODES)} : FE_UPWARD);")
    if in_call:
        rounded_call(body)
    else:
        access.lookup(body)
    body.keep(number(f"quotient(i32({body.hash}), 7)", F64))
    body.add("std::fesetround(FE_TONEAREST);")


def exception_flags(body: Body) -> None:
    body.add("std::feclearexcept(FE_ALL_EXCEPT);")
    body.keep(number(f"quotient(1, i32({body.word()} % 3))", F64))
    access.lookup(body)
    body.keep(number("std::fetestexcept(FE_DIVBYZERO)", I32))


def error_number_in_call(body: Body) -> None:
    error_number(body, in_call=True)


def rounding_in_call(body: Body) -> None:
    rounding(body, in_call=True)


def set_by_main(body: Body) -> None:
    """State that isn't a plain global."""
    declaration, setting, expression = body.dice.choice(
        [
            ("thread_local u64 $ = 1;", "$ = §;", "$"),
            ("", 'setenv("DRAWN_$", "§", 1);', 'std::atoi(std::getenv("DRAWN_$") ?: "-1")'),
            ("", 'setenv("TZ", § % 2 ? "JST-9" : "EST5", 1);\ntzset();', "local_hour(p * 600)"),
            ("", "std::srand(§);", "std::rand()"),
            ("", "srand48(§);", "lrand48()"),
        ]
    )
    use(body, declaration, setting, expression, I64)
