"""Finds statements such as `a[i][j] = x`, which would write only to the copy that `a[i]` gives."""

import dis
import functools
from types import CodeType, FrameType

MEMBERS = "LOAD_ATTR", "LOAD_METHOD"
# Of NumPy's arrays.
VIEWS = frozenset("T mT flat real imag ravel reshape squeeze swapaxes transpose view".split())
WRITES = frozenset("fill itemset partition put setfield sort __setitem__".split())


@functools.lru_cache(maxsize=256)
def _chained_in(code: CodeType) -> frozenset[int]:
    """The offsets of the instructions whose result the same expression goes on to write to.

    The links of a chain begin at one place in the source, and each ends after the one before.
    """
    chains: dict[tuple[int, int], list[tuple[tuple[int, int], dis.Instruction]]] = {}
    instructions = list(dis.get_instructions(code))
    start = 0, 0
    for one in instructions:
        line, last_line, column, last_column = (place or 0 for place in one.positions or [0] * 4)
        if one.opname not in (*MEMBERS, "STORE_ATTR"):  # On a later line, these begin there.
            start = line, column
        if last_column:
            chains.setdefault(start, []).append(((last_line, last_column), one))
    ends = {one.offset: later.offset for one, later in zip(instructions, instructions[1:])}
    found: set[int] = set()
    for chain in chains.values():
        written = 0, 0  # Links that end before this are written to.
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


def refuse_chained_write(frame: FrameType) -> None:
    """The frame is indexing an array."""
    if frame.f_lasti in _chained_in(frame.f_code):
        raise TypeError(
            "a[i] gives a copy, so this would not change the array. For a[i][j] = x, write "
            "a[i, j] = x. Or change the copy, and then assign it to a[i]"
        )
