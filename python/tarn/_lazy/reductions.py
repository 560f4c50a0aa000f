"""NumPy's reductions."""

import functools
import math
from typing import Any

import numpy as np

from tarn._lazy.array import (
    INTEGER_LIMIT,
    NUMPY,
    LazyArray,
    apply,
    implements,
    lazy,
    stored_type,
    widened,
)
from tarn._lazy.shapes import axes_of, expand_dims, stack
from tarn._native import Adding, Between, Fold


def reduce(
    fold: Fold,
    skips_nan: bool,
    array: Any,
    axis: Any = None,
    dtype: Any = None,
    *,
    keepdims: bool = False,
    ddof: float = 0,
    between: Between = Between.linear,
) -> LazyArray:
    """For a quantile, `ddof` is the quantile."""
    array = lazy(array)
    axes = sorted(axes_of(axis, array.ndim))
    terms = math.prod(array.shape[one] for one in axes)
    may_lose_digits = array.dtype.kind == "i" and np.iinfo(array.dtype).max * terms >= INTEGER_LIMIT
    if fold in (Fold.min, Fold.max, Fold.argmin, Fold.argmax):
        if dtype is not None:  # In NumPy, these take `out` in its place.
            raise TypeError("a result on the cluster can't go into an array")
        if 0 in (array.shape[one] for one in axes):
            raise ValueError(f"there is no {fold.name} of no values")
        dtype = array.dtype if fold in (Fold.min, Fold.max) else np.int64
    elif dtype is None:
        is_total = fold in (Fold.sum, Fold.prod)
        dtype = widened(np.empty(0, array.dtype).sum().dtype) if is_total else np.float64
    elif np.dtype(dtype).kind != "f":
        array = array.astype(dtype)
    if np.dtype(dtype).kind == "b" and fold == Fold.sum:
        fold = Fold.max
    stored = stored_type(np.dtype(dtype))
    reduced = array.expression.reduce(
        axes, fold, skips_nan, ddof, between, stored, NUMPY < "2.3.0", Adding.as_sum
    )
    result = LazyArray(reduced, dtype)
    if may_lose_digits and fold == Fold.sum and result.dtype.kind != "f":
        # Digits may be lost on the way to a small sum. The sum of the sizes then fails.
        sizes = apply("absolute", np.uint64, array)
        result = apply("where", dtype, reduce(fold, False, sizes, axes), result, 0)
    return expand_dims(result, axes) if keepdims else result


def std(skips_nan: bool, array: Any, axis: Any = None, dtype: Any = None, **options: Any) -> Any:
    return np.sqrt(reduce(Fold.var, skips_nan, array, axis, **options)).astype(dtype or float)


def quantile(
    skips_nan: bool, array: Any, q: Any, axis: Any = None, method: str = "linear", **options: Any
) -> LazyArray:
    methods = [name for name in Between.__members__ if name != "median"]
    if method not in methods:
        raise ValueError(f"the cluster has only the methods {', '.join(methods)}")
    # NumPy doesn't interpolate for the integers 0 and 1.
    is_at_ends = method == "linear" and np.asarray(q).dtype.kind in "iu"
    between = Between.lower if is_at_ends else Between.__members__[method]
    dtype = np.dtype(float) if between in (Between.linear, Between.midpoint) else lazy(array).dtype
    results = [
        reduce(Fold.quantile, skips_nan, array, axis, ddof=one, between=between, **options)
        for one in np.ravel(q).tolist()
    ]
    return stack(results).astype(dtype).reshape(np.shape(q) + results[0].shape)


def median(skips_nan: bool, array: Any, axis: Any = None, **options: Any) -> LazyArray:
    return reduce(
        Fold.quantile, skips_nan, array, axis, ddof=0.5, between=Between.median, **options
    )


def percentile(skips_nan: bool, array: Any, q: Any, axis: Any = None, **options: Any) -> LazyArray:
    return quantile(skips_nan, array, np.divide(q, 100), axis, **options)


_BY_NAME: dict[str, Any] = {
    **{name: functools.partial(reduce, fold) for name, fold in Fold.__members__.items()},
    **{function.__name__: function for function in (std, quantile, median, percentile)},
}
for _name, _function in _BY_NAME.items():
    implements(getattr(np, _name))(functools.partial(_function, False))
    implements(getattr(np, "nan" + _name))(functools.partial(_function, True))
implements(np.amin)(functools.partial(reduce, Fold.min, False))
implements(np.amax)(functools.partial(reduce, Fold.max, False))


@implements(np.count_nonzero)
def count_nonzero(array: Any, axis: Any = None, **options: Any) -> Any:
    return np.sum(array.astype(bool), axis, **options)


implements(np.any)(lambda array, axis=None, **options: count_nonzero(array, axis, **options) > 0)
implements(np.all)(lambda array, axis=None, **more: count_nonzero(array == 0, axis, **more) == 0)
