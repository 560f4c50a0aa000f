"""NumPy's einsum, in the form that xarray's `dot` and `weighted` use."""

import math
import string
from collections.abc import Sequence
from typing import Any

import numpy as np

from tarn._lazy.array import NUMPY, LazyArray, broadcast_to, implements, lazy, widened
from tarn._lazy.einsum_order import Operand, Row, fastest_first, row_of
from tarn._lazy.reductions import reduce
from tarn._lazy.shapes import stack, transpose
from tarn._native import Adding, Between, Fold, most_ordered_terms


@implements(np.einsum)
def einsum(subscripts: str, *operands: Any, optimize: object = False) -> LazyArray:
    """No operand may repeat a letter."""
    given, result = subscripts.replace(" ", "").split("->")
    arrays = [lazy(operand) for operand in operands]
    terms = given.split(",")
    # Capitals take the place of the dots.
    spare = [array.ndim - len(term.replace("...", "")) for term, array in zip(terms, arrays)]
    capitals = string.ascii_uppercase[: max(spare)]
    terms = [term.replace("...", capitals[len(capitals) - n :]) for term, n in zip(terms, spare)]
    result = result.replace("...", capitals)
    letters = [*result, *sorted(set("".join(terms)) - set(result))]
    factors = [
        transpose(array, [term.index(letter) for letter in letters if letter in term])[
            tuple(slice(None) if letter in term else None for letter in letters)
        ]
        for term, array in zip(terms, arrays, strict=True)
    ]
    if len(factors) == 1 and len(letters) == len(result):  # As in NumPy, it is a view.
        return factors[0]
    common = widened(np.result_type(*(factor.dtype for factor in factors)))
    product = lazy(math.prod(factors[1:], start=factors[0].astype(common)))
    kept, shape = len(result), product.shape
    if product.dtype.kind != "f" or 0 in shape or math.prod(shape[kept:]) > most_ordered_terms:
        return reduce(Fold.sum, False, product, range(kept, len(shape)), widened(product.dtype))
    factors = [broadcast_to(factor, shape) for factor in factors]
    layouts = [_layout_of(given, factor) for given, factor in zip(operands, factors)]
    order = fastest_first(shape, layouts)[::-1]
    row = row_of(shape, kept, layouts, NUMPY < "2.3.0")
    inner = row.axes[::-1] if row else []
    outer = [axis for axis in order if axis >= kept and axis not in inner]
    single = [axis for axis in range(kept, len(shape)) if axis not in order]
    axes = [*range(kept), *single, *outer, *inner]
    factors = [transpose(factor.astype(float), axes) for factor in factors]
    parts: Any = _sums_of_pieces(factors, row) if row else math.prod(factors[1:], start=factors[0])
    total = _sum(parts, parts.ndim - kept, Adding.in_turn)
    return total.copied(sorted(range(kept), key=lambda a: order.index(a) if a in order else -1))


def _layout_of(given: Any, factor: LazyArray) -> Operand:
    """All floats count as float64."""
    is_double = factor.dtype.kind == "f"
    has_axes = np.ndim(given) > 0
    return Operand(
        factor.expression.strides, has_axes and not is_double, is_double and not has_axes
    )


def _sums_of_pieces(factors: Sequence[LazyArray], row: Row) -> LazyArray:
    """The row's axes are the last. One for the pieces may take their place."""
    depth = len(row.axes)
    length = math.prod(factors[0].shape[-depth:])
    if length > row.piece:
        flat = [factor.reshape(*factor.shape[:-depth], length) for factor in factors]
        pieces = [
            [one[..., k : k + row.piece] for one in flat] for k in range(0, length, row.piece)
        ]
        return stack([_sums_of_pieces(piece, row._replace(axes=[0])) for piece in pieces], -1)
    if row.steps in ([0, 1], [1, 0]):  # The constant factor is taken out of the sum.
        constant, varying = (factors[row.steps.index(step)] for step in (0, 1))
        return lazy(_sum(varying, depth, Adding.paired_terms) * constant[(..., *[0] * depth)])
    ways = {(1,): Adding.paired_terms, (1, 1): Adding.paired_products}
    adding = next((way for steps, way in ways.items() if list(steps) == row.steps), Adding.in_turn)
    return _sum(math.prod(factors[1:], start=factors[0]), depth, adding)


def _sum(terms: Any, depth: int, adding: Adding) -> LazyArray:
    """Along the last `depth` axes, in row-major order."""
    axes = range(terms.ndim - depth, terms.ndim)
    total = terms.expression.reduce(
        axes, Fold.sum, False, 0, Between.linear, "float64", False, adding
    )
    return LazyArray(total, float)
