"""The order in which NumPy's einsum adds its products, in the usual builds for x86-64."""

import itertools
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

BUFFER_TERMS = 8192


class Operand(NamedTuple):
    strides: Sequence[int]  # In elements, and 0 along an axis that it lacks.
    is_cast: bool
    is_scalar: bool  # It has no axes, and needs no cast.


class Run(NamedTuple):
    """Neighbouring axes that NumPy goes through as one."""

    axes: list[int]  # From the fastest.
    length: int
    is_summed: bool
    steps: list[int]  # Of each operand.


class Row(NamedTuple):
    """The innermost terms. Each piece of them is summed, and then added to the result."""

    axes: list[int]  # From the fastest.
    piece: int
    steps: list[int | None]  # Of each operand, as the inner loop is told them, if it is.


def fastest_first(shape: Sequence[int], operands: Sequence[Operand]) -> list[int]:
    """The axes of over one index. NumPy lays out a result for them, and reads no operand."""
    small = [min(extent, 2) for extent in shape]
    fakes: list[Any] = [
        np.lib.stride_tricks.as_strided(np.zeros(1, "u1"), small, one.strides) for one in operands
    ]
    strides = np.nditer([*fakes, None]).operands[-1].strides
    return sorted(
        (axis for axis, extent in enumerate(shape) if extent > 1), key=strides.__getitem__
    )


def row_of(
    shape: Sequence[int], kept: int, operands: Sequence[Operand], is_before_2_3: bool
) -> Row | None:
    """The first `kept` axes are the result's. None if each term is added to the result by itself."""
    runs: list[Run] = []
    for axis in fastest_first(shape, operands):
        run = Run([axis], shape[axis], axis >= kept, [one.strides[axis] for one in operands])
        last = runs[-1] if runs else None
        if last and last.is_summed == run.is_summed and all(_follow(last, run)):
            runs[-1] = last._replace(axes=last.axes + [axis], length=last.length * run.length)
        else:
            runs.append(run)
    if not runs or not runs[0].is_summed:
        return None
    if len(operands) <= 2 and len(runs) in (2, 3) and not any(one.is_cast for one in operands):
        return Row(runs[0].axes, runs[0].length, list(runs[0].steps))
    return (_buffered_before_2_3 if is_before_2_3 else _buffered)(runs, operands)


def _follow(inner: Run, outer: Run) -> list[bool]:
    return [step * inner.length == next for step, next in zip(inner.steps, outer.steps)]


def _even_runs(runs: Sequence[Run], operand: int) -> int:
    """How many of them the operand goes through with one step."""
    follows = (_follow(inner, outer)[operand] for inner, outer in itertools.pairwise(runs))
    return 1 + len(list(itertools.takewhile(bool, follows)))


def _axes_in(runs: Sequence[Run]) -> list[int]:
    return [axis for run in runs for axis in run.axes]


def _buffered_before_2_3(runs: Sequence[Run], operands: Sequence[Operand]) -> Row:
    summed = list(itertools.takewhile(lambda run: run.is_summed, runs))
    steps: list[int | None] = []
    for k, (one, step) in enumerate(zip(operands, runs[0].steps)):
        is_even = _even_runs(runs, k) == len(runs) and not (one.is_scalar and len(summed) > 1)
        steps.append(1 if one.is_cast else step if step == 1 or is_even else None)
    return Row(_axes_in(summed), BUFFER_TERMS, steps)


def _buffered(runs: Sequence[Run], operands: Sequence[Operand]) -> Row:
    """NumPy takes as many runs at once as give it the most elements for each buffer that it fills.
    The last may be the first that is not summed.
    """
    even = [_even_runs(runs, k) for k in range(len(operands))]
    summed = len(list(itertools.takewhile(lambda run: run.is_summed, runs)))

    def size(count: int) -> int:
        return math.prod(run.length for run in runs[:count])

    def cost(count: int) -> int:
        return (
            1 + sum(one.is_cast or n < count for one, n in zip(operands, even)) + (count > summed)
        )

    best = 1
    for count in range(2, min(summed + 1, len(runs)) + 1):
        if size(count - 1) >= BUFFER_TERMS:
            break
        if cost(count) * size(best) <= cost(best) * min(size(count), BUFFER_TERMS):
            best = count
    inner = min(best, summed)
    are_copied = [one.is_cast or n < inner for one, n in zip(operands, even)]
    steps: list[int | None] = [
        step if not copied or (step == 0 and n >= best) else 1
        for copied, step, n in zip(are_copied, runs[0].steps, even)
    ]
    core = size(best - 1)
    is_cut = best <= summed and size(best) > BUFFER_TERMS
    return Row(
        _axes_in(runs[:inner]), BUFFER_TERMS // core * core if is_cut else size(inner), steps
    )
