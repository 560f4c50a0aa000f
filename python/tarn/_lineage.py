"""Remembers which arrays the values in the program's memory came from, for as long as they last.

A save of them passes on those arrays' named steps. See docs/internals/named-steps.md.
"""

import weakref
from collections.abc import Iterable
from typing import Any

import numpy as np

from tarn import _native

_by_owner: dict[int, _native.Lineage] = {}


def is_any_known() -> bool:
    return bool(_by_owner)


def _owner_of(values: Any) -> object:
    """The first of NumPy's arrays to have had the memory."""
    owner = values
    while values is not None:
        if isinstance(values, np.ndarray):
            owner = values
        values = values.obj if isinstance(values, memoryview) else getattr(values, "base", None)
    return owner


def lineages_of(holders: Iterable[object]) -> list[_native.Lineage]:
    found = (_by_owner.get(id(_owner_of(one))) for one in holders)
    return [one for one in found if one is not None]


def _forget(key: int) -> None:
    _by_owner.pop(key, None)


def add_lineages(holder: object, lineages: list[_native.Lineage]) -> None:
    owner = _owner_of(holder)
    if not lineages or not isinstance(owner, np.ndarray):
        return
    if id(owner) not in _by_owner:
        weakref.finalize(owner, _forget, id(owner))
    _by_owner[id(owner)] = _native.Lineage([*lineages_of([owner]), *lineages])


def pass_lineages(
    lineages: list[_native.Lineage], results: Iterable[object], operands: list[object]
) -> None:
    """What a result shares with an operand stays as it was."""
    shared = {id(_owner_of(one)) for one in operands}
    for result in results if lineages else ():
        if id(_owner_of(result)) not in shared:
            add_lineages(result, lineages)
