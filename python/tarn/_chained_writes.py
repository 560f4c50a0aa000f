"""Finds statements such as `a[i][j] = x`, which would write only to the copy that `a[i]` gives."""

import dis
import functools
import sys
from types import CodeType, FrameType

MEMBERS = "LOAD_ATTR", "LOAD_METHOD"
# Of NumPy's arrays.
VIEWS = frozenset("T mT flat real imag ravel reshape squeeze swapaxes transpose view".split())
WRITES = frozenset("fill itemset partition put setfield sort __setitem__".split())
WRITING_TO_FIRST = "copyto", "fill_diagonal", "putmask"  # Of NumPy's functions.
SEEING_ALL_NAMES = {"locals", "globals", "vars", "eval", "exec", "breakpoint"}


def _chained_in(code: CodeType) -> frozenset[int]:
    """The offsets of the instructions whose result the same expression goes on to write to.

    The links of a chain begin at one place in the source, and each ends after the one before.
    """
    chains: dict[tuple[int, int], list[tuple[tuple[int, int], dis.Instruction]]] = {}
    instructions = list(dis.get_instructions(code))
    start, targets = (0, 0), set()
    steps = [one for one in instructions if one.opname != "PUSH_NULL"]
    for before, one in zip([None, *steps], steps):
        line, last_line, column, last_column = (place or 0 for place in one.positions or [0] * 4)
        if one.opname not in (*MEMBERS, "STORE_ATTR"):  # On a later line, these begin there.
            start = line, column
        if before and before.opname in MEMBERS and before.argval in WRITING_TO_FIRST:
            targets.add(start)
        if last_column:
            chains.setdefault(start, []).append(((last_line, last_column), one))
    ends = {one.offset: later.offset for one, later in zip(instructions, instructions[1:])}
    # An argument may be given by its name, or be kept with `:=`.
    kept = {_span_of(one)[0][0] for one in instructions if one.opname == "COPY"}
    has_names = any(type(one) is tuple and "src" in one for one in code.co_consts)
    targets = {one for one in targets if one[0] not in kept and not has_names}
    found: set[int] = set()
    for start, chain in chains.items():
        written = sys.maxsize * (start in targets), 0  # Links that end before this are written to.
        for end, one in sorted(chain, key=lambda link: link[0], reverse=True):
            if end < written:
                found.update(range(one.offset, ends.get(one.offset, one.offset)))
            is_member = one.opname in MEMBERS
            if one.opname in ("STORE_SUBSCR", "STORE_SLICE") or (
                is_member and one.argval in WRITES
            ):
                written = end
            elif one.opname == "STORE_ATTR" and one.argval in VIEWS:
                written = end
            elif is_member and one.argval not in VIEWS:
                written = 0, 0
    return frozenset(found)


def _span_of(one: dis.Instruction) -> tuple[tuple[int, int], tuple[int, int]]:
    line, last_line, column, last_column = (place or 0 for place in one.positions or [0] * 4)
    return (line, column), (last_line, last_column)


def _first_name(one: dis.Instruction) -> object:
    return one.argval[0] if isinstance(one.argval, tuple) else one.argval


def _names_within(code: CodeType) -> set[str]:
    inner = [one for one in code.co_consts if isinstance(one, CodeType)]
    return set().union(*({*one.co_names, *_names_within(one)} for one in inner))


@functools.lru_cache(maxsize=256)
def _lost_in(code: CodeType, is_script: bool) -> frozenset[int]:
    """Those, and the ones whose result gets a name under which it is written to and never read."""
    instructions, chained = list(dis.get_instructions(code)), _chained_in(code)
    targets = [
        _span_of(one) for one in instructions if one.opname in ("STORE_SUBSCR", "STORE_SLICE")
    ]
    shared = _names_within(code)
    if not SEEING_ALL_NAMES.isdisjoint({*code.co_names, *shared}):
        return chained
    uses: dict[object, list[dis.Instruction]] = {}
    for one in instructions:
        if "_FAST" in one.opname or one.opname.endswith(("_NAME", "_GLOBAL")):
            for name in one.argval if isinstance(one.argval, tuple) else [one.argval]:
                uses.setdefault(name, []).append(one)
    found: set[int] = set()
    for read, store in zip(instructions, instructions[1:]):
        is_own = store.opname == "STORE_FAST" or (store.opname == "STORE_NAME" and is_script)
        if not is_own or store.argval in shared or not read.opname.startswith("BINARY_"):
            continue
        others = [one for one in uses[store.argval] if one is not store]
        # One instruction may load two names, and has the place of the first.
        written = [
            one for one in others if one.offset in chained and _first_name(one) == store.argval
        ]
        starts = {_span_of(one)[0] for one in written}
        own = [span for span in targets if span[0] in starts]  # As in `x[x < 0] = 0`.
        if starts and all(
            one in written or any(a <= _span_of(one)[0] < b for a, b in own) for one in others
        ):
            found.update(range(read.offset, store.offset))
    return chained | found


def refuse_chained_write(frame: FrameType) -> None:
    """The frame is indexing an array."""
    code, space = frame.f_code, frame.f_globals
    # Other code may read the names of a module, a class or a notebook's cell.
    is_script = code.co_name == "<module>" and space.get("__name__") == "__main__"
    is_script = is_script and code.co_filename == space.get("__file__") and not sys.flags.inspect
    if frame.f_lasti in _lost_in(code, is_script):
        raise TypeError(
            "a[i] gives a copy, so this would not change the array. For a[i][j] = x, write "
            "a[i, j] = x. Or change the copy, and then assign it to a[i]"
        )
