"""The kinds of case. Each leans towards one way of going wrong."""

from collections.abc import Callable
from dataclasses import replace

from . import access, control, lines, loops, numerics, stages, state, surroundings
from .body import Body, Read, Statement, Style
from .case import Case
from .loops import LONG, MEDIUM, SERIAL, SHORT
from .numbers import F64, I32, NARROW, U32, number

NEAR: dict[Read, float] = {access.own_read: 4, access.near_read: 3, access.row_read: 1}
FAR: dict[Read, float] = {access.scattered_read: 6, access.own_read: 1}
ANYWHERE: dict[Read, float] = {**FAR, access.target_read: 2, access.output_read: 1}

READING: dict[Statement, float] = {
    access.let: 5,
    access.chain: 2,
    access.gather: 1.5,
    control.branch: 2,
    control.repeat: 1,
}
WRITING: dict[Statement, float] = {
    access.own_write: 3,
    access.scattered_write: 2,
    access.increment: 2,
    access.write_then_read: 2,
}
UNWINDING: dict[Statement, float] = {
    control.destructor: 2,
    control.try_and_catch: 2,
    control.helper: 2,
    control.allocation: 3,
    control.argument: 1,
}
SMALL: dict[int, float] = {1000: 1, 20_000: 3}

DENSE = Style(NEAR, {access.let: 5, control.capture: 0.5}, depth=3, hashed=False)
READS = Style(FAR, READING, length=(1, 3), opening=access.lookup)
WRITES = Style(ANYWHERE, {**READING, **WRITING}, length=(2, 5), opening=access.lookup)

Kind = Callable[[Case], None]
KINDS: dict[str, Kind] = {}
# How many cases of each kind one seed of a run draws.
SHARES: dict[str, int] = {}


def kind(share: int = 1) -> Callable[[Kind], Kind]:
    def register(function: Kind) -> Kind:
        KINDS[function.__name__] = function
        SHARES[function.__name__] = share
        return function

    return register


def draw(name: str, seed: int) -> Case:
    case = Case(name, seed)
    KINDS[name](case)
    return case


def having(style: Style, *required: Statement) -> Style:
    return replace(style, required=(*style.required, *required))


def also(style: Style, more: dict[Statement, float]) -> Style:
    return replace(style, statements={**style.statements, **more})


@kind()
def dense(case: Case) -> None:
    """Straight-line arithmetic on neighbours, which is vectorised."""
    if case.dice.chance(0.5):
        loops.loop(case, DENSE, case.dice.choice([SHORT, MEDIUM, LONG]))
        return
    style = replace(DENSE, reads={**NEAR, access.output_read: 1.5})
    loops.loop(case, also(style, {access.own_assignment: 3, access.own_write: 1}), MEDIUM)


@kind(2)
def own_increments(case: Case) -> None:
    """`+=` on an iteration's own element, among what makes it leave a dense row."""
    others: dict[Statement, float] = {access.let: 3, access.own_increment: 2, access.own_write: 1}
    style = Style({**NEAR, access.output_read: 1}, others, length=(0, 2), hashed=False)
    loops.loop(case, having(style, access.own_increment), MEDIUM)


def plannable(case: Case) -> Style:
    """Of bodies whose accesses depend on their indices alone."""
    reads: dict[Read, float] = {**NEAR, access.edge_read: 12}
    statements: dict[Statement, float] = {access.let: 3, access.at_some_indices: 1}
    style = Style(reads, statements, length=(1, 5), depth=case.seed % 3 // 2, hashed=False)

    def whole(body: Body) -> None:
        body.statements(body.dice.randint(*style.length))
        body.keep(number("(turn * 0.25)", F64))
        access.change(body, access.own_output(body), body.index, access.CHANGES)

    return replace(style, length=(0, 0), required=(whole,))


@kind(3)
def planned(case: Case) -> None:
    """A loop that is repeated until it has a plan."""
    loops.repeated(case, plannable(case), (5_000, 20_000))


@kind(2)
def time_loop(case: Case) -> None:
    """Several such loops in turn, which read what the others wrote."""
    loops.repeated(case, plannable(case), (5_000, 20_000), case.dice.choice([2, 3]), 60)


@kind(2)
def patchy(case: Case) -> None:
    """Plans, shipped iterations and seals meet in one loop."""
    tables = {20_000: 1, 200_000: 1}
    style = Style(FAR, {access.lookup: 1}, length=(1, 2), depth=0, hashed=False, tables=tables)
    loops.patchy(case, style)


@kind(3)
def scattered_reads(case: Case) -> None:
    """Long loops that can be abandoned at any read."""
    loops.loop(case, READS, LONG)


@kind(3)
def scattered_writes(case: Case) -> None:
    """Long loops that write before, between and after their scattered reads."""
    style = having(WRITES, case.dice.choice(list(WRITING)))
    if case.dice.chance(0.2):
        loops.forall(case, having(style, control.early_return), loops.domain(case, LONG))
    else:
        loops.loop(case, style, LONG)


@kind(2)
def calls(case: Case) -> None:
    """`on`, alone or among other things, and nested."""
    if case.dice.chance(0.5):
        loops.loop(case, replace(having(READS, access.on), length=(0, 1), opening=None), LONG)
    else:
        style = replace(also(WRITES, {access.on: 6}), length=(0, 3))
        loops.loop(case, having(style, access.on), case.dice.choice([MEDIUM, LONG]))


@kind(4)
def staged(case: Case) -> None:
    """Few reads and no other effects, so that batches of iterations are run in stages."""
    first = case.dice.choice([stages.lookup, stages.neighbour, stages.call, stages.call])
    others: dict[Statement, float] = {stages.write: 4, stages.sometimes: 4, stages.lookup: 1}
    others |= {stages.lanes: 0.5, stages.out_of_bounds: 0.5}
    loops.loop(case, Style(FAR, others, length=(0, 3), required=(first,)), LONG)


@kind(2)
def failures(case: Case) -> None:
    """Loops that must report their lowest failing iteration, and write nothing."""
    style = case.dice.choice([READS, READS, replace(WRITES, length=(1, 3))])
    ways = case.dice.choices([control.failure, control.late_failure], [1, 2], k=2)
    loops.loop(case, having(style, *ways[: case.dice.randint(1, 2)]), LONG)


@kind(2)
def unwinding(case: Case) -> None:
    """Destructors, handlers, noexcept and allocation, around reads that wait."""
    style = replace(also(WRITES, {**UNWINDING, access.on: 1}), length=(0, 2))
    loops.loop(case, having(style, case.dice.weighted(UNWINDING)), case.dice.choice([MEDIUM, LONG]))


@kind()
def beyond_memory(case: Case) -> None:
    """A table that the cramped cluster has to page."""
    style = case.dice.choice([READS, also(WRITES, {access.on: 3})])
    style = replace(having(style, access.lookup), length=(0, 2), tables={10_000_000: 1})
    loops.loop(case, style, LONG)


@kind(2)
def held_beyond_memory(case: Case) -> None:
    """Beyond memory, an iteration moves even if it has destructors, memory or calls behind it."""
    held = case.dice.choice([control.allocation, case.dice.weighted(UNWINDING), stages.call])
    style = Style(FAR, {**UNWINDING, stages.call: 3, stages.write: 2}, tables={10_000_000: 1})
    style = replace(having(style, held, access.lookup), length=(0, 1))
    loops.loop(case, style, MEDIUM)


@kind()
def lanes(case: Case) -> None:
    style = case.dice.choice([DENSE, also(WRITES, {access.on: 2, numerics.lanes: 2})])
    loops.loop(case, replace(having(style, numerics.lanes), length=(0, 2)), MEDIUM)


@kind()
def stencils(case: Case) -> None:
    loops.stencil(case, DENSE, case.dice.choice([SHORT, MEDIUM, MEDIUM]))


@kind()
def axes(case: Case) -> None:
    """Reductions along axes."""
    style = case.dice.choice([DENSE, DENSE, READS, having(READS, access.on)])
    loops.along(case, style, loops.domain(case, case.dice.choice([SHORT, MEDIUM, LONG]), 2))


@kind()
def steps(case: Case) -> None:
    style = replace(also(WRITES, {access.on: 1}), length=(1, 2), required=(access.scattered_write,))
    middle = having(style, control.late_failure) if case.dice.chance(0.5) else style
    loops.step(case, [style, middle, style], case.dice.choice([MEDIUM, LONG]))


def vectorised(case: Case, style: Style) -> None:
    if case.seed % 4 != 3:
        loops.stencil(case, style, MEDIUM, F64)  # A narrower array would hide the last bits.
    else:
        loops.loop(case, style, MEDIUM)


@kind(2)
def elements(case: Case) -> None:
    """Elements of any type meet other numbers, in ?: above all."""
    style = replace(DENSE, mixed=True, depth=2, length=(2, 4), hashed=True)
    loops.loop(case, having(style, *[numerics.element_or_number] * 5), SHORT)


@kind()
def narrow_sums(case: Case) -> None:
    """Totals that don't fit the type of their terms."""
    form = loops.along if case.dice.chance(0.5) else loops.reduce
    form(case, replace(DENSE, depth=0), loops.domain(case, MEDIUM, 2), [*NARROW, I32, U32])


@kind(2)
def scratch_arrays(case: Case) -> None:
    vectorised(case, replace(having(DENSE, numerics.scratch_array), length=(0, 1), depth=1))


@kind(2)
def multiply_adds(case: Case) -> None:
    vectorised(case, replace(having(DENSE, numerics.multiply_add), length=(0, 1), depth=1))


def stateful(case: Case, *choices: Statement, sizes: loops.Sizes = SERIAL, count: int = 1) -> None:
    """One or two loops, among whose statements are some of these."""
    base = case.dice.choice([READS, READS, WRITES, replace(DENSE, hashed=True, depth=1)])
    style = replace(having(base, *case.dice.choices(choices, k=count)), length=(0, 1))
    if sizes == SERIAL:
        case.may_run_serially = True
        style = replace(style, tables=SMALL, targets=SMALL)
    loops.loop(case, style, sizes)
    if case.dice.chance(0.5):
        case.statements.append(case.statements.pop().replace("attempt(", "attempt_twice(", 1))


@kind()
def globals(case: Case) -> None:
    stateful(case, state.global_value, state.constant_static, sizes=MEDIUM, count=4)


@kind()
def globals_like_pointers(case: Case) -> None:
    stateful(case, state.global_like_pointer, sizes=SHORT, count=4)


@kind(2)
def statics(case: Case) -> None:
    """Memo tables and scratch space."""
    stateful(case, state.written_static, state.written_static, state.static_held)


@kind(2)
def thread_locals(case: Case) -> None:
    """Those that an iteration leaves as it found them, or sets before it reads."""
    choices = [state.thread_local_held, state.thread_local_cleared, state.thread_local_table]
    choices += [state.thread_local_vector, state.thread_local_scratch]
    stateful(
        case,
        *choices,
    )


@kind()
def thread_state(case: Case) -> None:
    """errno and the floating-point environment, across reads that wait."""
    if case.dice.chance(0.3):
        stateful(case, state.error_number, state.rounding, count=2)
    else:
        stateful(case, state.rounding, state.exception_flags, sizes=MEDIUM, count=2)


@kind()
def rounding_in_main(case: Case) -> None:
    def divide(body: Body) -> None:
        access.lookup(body)
        body.keep(number(f"quotient(i32({body.hash}), 7)", F64))
        if body.dice.chance(0.5):
            state.rounded_call(body)

    layout = loops.domain(case, case.dice.choice([MEDIUM, LONG]))
    case.statements.append(f"std::fesetround({case.dice.choice(state.MODES)});")
    loops.forall(case, Style(FAR, {divide: 1}, length=(1, 2)), layout)
    case.statements.append("std::fesetround(FE_TONEAREST);")


@kind()
def state_in_calls(case: Case) -> None:
    case.may_be_refused = True
    stateful(case, state.thread_local_in_call, state.error_number_in_call, state.rounding_in_call)


@kind()
def carried_state(case: Case) -> None:
    """One iteration leaves something for the next."""
    case.may_be_refused = True
    stateful(case, state.carried)


@kind()
def process_state(case: Case) -> None:
    case.may_be_refused = True
    stateful(case, state.set_by_main)


@kind()
def inner_steps(case: Case) -> None:
    style = replace(WRITES, length=(0, 1), required=(access.scattered_write,))
    loops.step(case, [style] * 3, MEDIUM, inner_steps=True)


@kind()
def deferred_steps(case: Case) -> None:
    writes = replace(WRITES, length=(0, 1), required=(access.scattered_write,))
    choices = [READS, having(READS, access.on), replace(DENSE, hashed=True), writes, writes]
    styles = [case.dice.choice(choices) for _ in range(4)]
    if case.dice.chance(0.25):
        styles[2] = having(styles[2], control.late_failure)
    loops.deferred_step(case, styles, case.dice.choice([MEDIUM, LONG]))


@kind()
def axes_with_writes(case: Case) -> None:
    case.may_run_serially = True
    style = replace(WRITES, reads={**NEAR, access.output_read: 6}, length=(1, 2), opening=None)
    style = replace(style, tables=SMALL, targets=SMALL)
    loops.along(case, having(style, access.let, access.own_write), loops.domain(case, SERIAL, 2))


@kind()
def disguised_globals(case: Case) -> None:
    if case.seed % 2 == 0:
        stateful(case, surroundings.disguised_global, sizes=SHORT, count=3)
    else:
        stateful(case, surroundings.disguised_static)


@kind()
def statics_come_back(case: Case) -> None:
    """main reads what a stencil's sweeps, or a loop, have left."""
    if case.seed % 2 == 0:
        case.may_run_serially = True
        loops.stencil(case, having(DENSE, surroundings.tally), SHORT)
    else:
        stateful(case, surroundings.tally, surroundings.stream_format, count=2)


@kind()
def errors_after_loops(case: Case) -> None:
    """main reads errno, and an exception flag without a call."""
    style = Style(FAR, {access.lookup: 1}, length=(0, 1), required=(surroundings.math_errors,))
    loop = loops.forall_text(case, style, loops.domain(case, case.dice.choice([MEDIUM, LONG])))
    loops.attempt(case, f"clear_errors();\n{loop}\nrecord_errors();")


@kind()
def errors_after_stencils(case: Case) -> None:
    style = replace(having(DENSE, surroundings.math_errors_by_value), length=(0, 0))
    stencil = loops.stencil_text(case, style, MEDIUM, F64)
    loops.attempt(case, f"clear_errors();\n{stencil}\nrecord_errors();")


@kind(2)
def workers_process(case: Case) -> None:
    """Descriptors, the environment, shared buffers, and writes to what was handed in."""
    case.may_be_refused = True
    choices = [surroundings.process_state] * 6 + [surroundings.pointer_into_argument]
    stateful(case, *choices)


@kind()
def generic_code(case: Case) -> None:
    style = having(
        DENSE, numerics.generic_helper, numerics.generic_helper, numerics.limits_in_lanes
    )
    loops.loop(case, replace(style, length=(0, 1), hashed=True), MEDIUM)


@kind()
def zeros_and_powers(case: Case) -> None:
    if case.seed % 2 == 0:
        style = replace(having(DENSE, numerics.zeros_of_both_signs), length=(0, 0))
        loops.loop(case, style, MEDIUM)
    else:
        loops.loop(case, having(READS, numerics.zeros_of_both_signs, numerics.power), MEDIUM)


@kind()
def wide_increments(case: Case) -> None:
    style = replace(having(READS, surroundings.wide_increment), length=(0, 1))
    loops.forall(case, style, loops.domain(case, MEDIUM))


@kind()
def openmp(case: Case) -> None:
    case.flags.append("-fopenmp")
    case.may_run_serially = True
    style = Style(NEAR, {access.let: 1}, length=(1, 2))
    loops.loop(case, having(style, surroundings.team, surroundings.shared_loop), (1, 200))


@kind(2)
def limits(case: Case) -> None:
    """`lower_to` and `raise_to`, alone or among other writes and calls."""
    style = also(WRITES, {lines.limit: 4, lines.limits_among_writes: 3, access.on: 2})
    if case.seed % 2 == 0:
        loops.loop(case, replace(having(READS, lines.limit), length=(0, 1)), LONG)
    else:
        loops.loop(case, replace(having(style, lines.limits_among_writes), length=(1, 3)), MEDIUM)


@kind(2)
def written_lines(case: Case) -> None:
    """In a `forall`, or in a `for_lines`."""
    style = replace(also(WRITES, {lines.line: 2, lines.limit: 1, access.on: 1}), length=(0, 2))
    layout = loops.domain(case, SHORT)
    if case.seed % 2 == 0 or len(layout.shape) == 4:
        loops.forall(case, having(style, lines.line), layout)
    else:
        lines.for_lines(case, having(style, access.let), layout)
