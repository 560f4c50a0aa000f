"""LazyArray, and the protocols through which NumPy and xarray reach it."""

import math
import operator
import uuid
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar, cast

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import DTypeLike, NDArray

from tarn import _native
from tarn._array import Array
from tarn._description import Shaped
from tarn._lazy import times, views
from tarn._lazy.tracing import traced
from tarn._lazy.aliases import Aliased, Step
from tarn._lent_copies import check_lent_copies, lend
from tarn._native import Expression
from tarn._origins import natives, origins_of, owner_of
from tarn._selection import BY_ARRAYS, Selection
from tarn._sources import unmasked
from tarn._transactions import as_programs_own, at_one_instant, unremembered

MOST_IMPLICIT_BYTES = 128 << 20
INTEGER_LIMIT = 2**53  # Every value is computed as a double.
NUMPY = np.lib.NumpyVersion(np.__version__)
HOW_TO_READ = "Call .chunk() first, to have Python compute on the cluster, or read the values with tarn.load()"
# Their results are float32 if their operands are, so they compare with a number as those do.
NEVER_ROUNDING = (
    "maximum minimum fmax fmin absolute fabs negative positive copysign sign floor ceil trunc rint"
).split()
BITWISE = "bitwise_and", "bitwise_or", "bitwise_xor", "invert"

Function = TypeVar("Function", bound=Callable[..., Any])
_FUNCTIONS: dict[Any, Callable[..., Any]] = {}


def implements(*functions: Any) -> Callable[[Function], Function]:
    """Has these functions of NumPy's call the decorated one, when they are given a LazyArray."""

    def register(implementation: Function) -> Function:
        _FUNCTIONS.update(dict.fromkeys(functions, implementation))
        return implementation

    return register


def is_implemented(function: Any) -> bool:
    return any(function is one for one in _FUNCTIONS)


def stored_type(dtype: np.dtype[Any]) -> str:
    if dtype.kind in "mM":
        return "float64"
    if dtype.kind not in "biuf":
        raise TypeError(f"the cluster computes with real numbers, not {dtype}. {HOW_TO_READ}")
    return "int8" if dtype.kind == "b" else dtype.name


def widened(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Floating-point arithmetic is all in float64."""
    return np.dtype(np.float64) if dtype.kind == "f" else dtype


def _method(function: Any) -> Callable[..., Any]:
    return lambda *arguments, **options: function(*arguments, **options)


def _in_place(operation: Callable[[Any, Any], Any]) -> Any:
    """As in NumPy, the array keeps its type and shape."""

    def method(self: "LazyArray", other: Any) -> Any:
        result = operation(self, other)
        if self._is_number():
            is_plain = isinstance(result, LazyArray) and self.dtype == np.float32
            stays = is_plain and np.result_type(*samples_of(np.result_type, self, other)) == "f4"
            return result.astype(self.dtype) if stays else result
        result = lazy(result.data if hasattr(result, "dims") else result)
        if result.shape != self.shape:
            raise ValueError(f"a result of shape {result.shape} can't go into one of {self.shape}")
        if not np.can_cast(result.dtype, self.dtype, "same_kind"):
            raise TypeError(
                f"a result of {result.dtype} can't go into an array of {self.dtype}. For a /= b, "
                f"write a = a / b"
            )
        self._change(result.astype(self.dtype).expression.laid_out(self.expression.strides))
        return self

    return method


class LazyArray(Shaped, Aliased, NDArrayOperatorsMixin):
    """Values that the cluster will compute from its arrays, each time that they are read or saved.

    It has NumPy's operators and indexing, and those of its functions that xarray's methods need.
    """

    in_chunks: Callable[[], Any]  # The package sets it, as Dask's graphs are built on this class.
    # The units and calendar of the array from which these times were selected.
    stored_in: dict[str, str] | None = None
    _is_array = False  # Even if it has no axes.

    def __init__(self, expression: Expression, dtype: DTypeLike, of_objects: bool = False) -> None:
        self.expression = expression
        self.dtype: np.dtype[Any] = np.dtype(dtype)
        self.shape = tuple(expression.shape)
        # Its floats stand for the objects in which xarray holds a mask that may have gaps.
        self.of_objects = of_objects and self.dtype == float
        self.made_from: LazyArray | None = None  # The floats that astype() made these integers of.
        self.scales_in_microseconds = False  # Though its type is of nanoseconds.

    @property
    def nbytes(self) -> int:
        return self.size * self.dtype.itemsize

    @property
    def T(self) -> "LazyArray":
        return self.transpose()

    @property
    def real(self) -> "LazyArray":
        return self

    def _is_number(self) -> bool:
        """NumPy's single numbers never change, unlike its arrays without axes."""
        return not (self.ndim or self._is_array or self._aliases())

    def as_array(self) -> "LazyArray":
        """As np.asarray is to NumPy's arrays and numbers."""
        array = self.astype(self.dtype, copy=self._is_number())
        array._is_array = True
        return array

    def conj(self) -> "LazyArray":
        return self

    conjugate = conj

    @property
    def imag(self) -> "LazyArray":
        return lazy(np.zeros_like(self))

    def __len__(self) -> int:
        return len(np.broadcast_to(False, self.shape))

    def __iter__(self) -> Iterator["LazyArray"]:
        return (self[index] for index in range(len(self)))

    def __repr__(self) -> str:
        return f"<tarn.LazyArray: {self.dtype} {self.shape}, on the cluster>"

    def __format__(self, spec: str) -> str:
        return format(self.item(), spec) if spec else repr(self)

    def _repr_inline_(self, max_width: int) -> str:
        return "on the cluster"

    def __reduce__(self) -> tuple[Any, ...]:
        raise TypeError(
            "a computation can't be pickled. Save it with tarn.save(), and pass the name"
        )

    def __dask_tokenize__(self) -> str:
        """Its values may change at any time, so Dask must take no two uses of it for one."""
        return uuid.uuid4().hex

    def __copy__(self, memo: object = None) -> "LazyArray":
        strides = self.expression.strides
        return self.copied(sorted(range(self.ndim), key=lambda axis: -abs(strides[axis])))

    __deepcopy__ = __copy__

    def copy(self) -> "LazyArray":
        return self.copied(range(self.ndim))

    def read(self) -> NDArray[Any]:
        """Computes the values and brings them into Python, however many there are."""
        return read_together([self])[0]

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("an array on a cluster can't be read without copying it")
        self.check_size()
        # Unless a copy was asked for, a write is meant for this array.
        return np.asarray(self.read() if copy else lend(self.read()), dtype)

    def check_size(self) -> None:
        """Raises if it is too large to be read without being asked for."""
        if self.nbytes > MOST_IMPLICIT_BYTES:
            raise ValueError(
                f"this would bring {self.nbytes >> 20} MiB from the cluster into Python. Keep the "
                f"values there with tarn.save(), compute there after .chunk(), or if you do want "
                f"them all, call tarn.load() first"
            )

    def __pow__(self, exponent: Any) -> Any:
        """NumPy takes a square root for `** 0.5`, and that of minus infinity is NaN. It may take a
        square for `** 2`, which has another type.
        """
        is_single = np.isscalar(exponent) or isinstance(exponent, np.ndarray) and not exponent.ndim
        if self.dtype.kind in "biu" and is_single and exponent == 2 and not self._is_number():
            sample = np.empty(0, self.dtype)
            if (sample**exponent).dtype == np.square(sample).dtype:
                return np.square(self)
        is_root = self.dtype.kind == "f" and is_single and exponent == 0.5
        return np.sqrt(self) if is_root else super().__pow__(exponent)

    __iadd__, __isub__, __imul__ = map(_in_place, (operator.add, operator.sub, operator.mul))
    __itruediv__, __ifloordiv__ = map(_in_place, (operator.truediv, operator.floordiv))
    __imod__, __ipow__ = map(_in_place, (operator.mod, operator.pow))
    __iand__, __ior__, __ixor__ = map(_in_place, (operator.and_, operator.or_, operator.xor))
    __ilshift__, __irshift__ = map(_in_place, (operator.lshift, operator.rshift))

    def __bool__(self) -> bool:
        return bool(self.item())

    def __float__(self) -> float:
        return float(self.item())

    def __int__(self) -> int:
        return int(self.item())

    def __index__(self) -> int:
        if self.ndim or self.dtype.kind not in "iu":
            raise TypeError(f"{self!r} is not a single integer")
        return int(self)

    def item(self) -> Any:
        if self.size != 1:
            raise ValueError(f"an array of shape {self.shape} is not a single value")
        return self.read().item()

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        if any(hasattr(kind, "__dask_graph__") for kind in types):
            return function(*_in_chunks(arguments), **_in_chunks(options))
        if not all(issubclass(kind, (LazyArray, np.ndarray)) for kind in types):
            return NotImplemented
        if function.__name__ not in times.FUNCTIONS and times.are_on_cluster(arguments):
            return times.in_python(function, *arguments, **options)
        if function not in _FUNCTIONS:
            raise TypeError(f"numpy.{function.__name__} does not run on the cluster. {HOW_TO_READ}")
        options = {key: one for key, one in options.items() if one is not None or key == "axis"}
        try:
            result = traced(lambda: _FUNCTIONS[function](*arguments, **options))
        except times.TooFine:
            return times.in_python(function, *arguments, **options)
        is_copy = result is self and function is not np.broadcast_to  # Though nothing changed.
        return self.__copy__() if is_copy else result

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **options: Any) -> Any:
        if any(map(is_dasks, inputs)):
            return getattr(ufunc, method)(*_in_chunks(inputs), **_in_chunks(options))
        for one in inputs:
            if hasattr(one, "__array_ufunc__") and not isinstance(one, (LazyArray, np.ndarray)):
                return NotImplemented
        if "out" in options:
            raise TypeError(
                "a result on the cluster can't go into an array. For a += b, write a = a + b"
            )
        if method == "__call__" and not options and any(map(times.are_times, inputs)):
            return times.operate(ufunc, *inputs)
        if method != "__call__" or options or ufunc.__name__ not in _native.operations:
            raise TypeError(
                f"this use of numpy.{ufunc.__name__} does not run on the cluster. {HOW_TO_READ}"
            )
        if any(map(np.ma.is_masked, inputs)):
            return _with_gaps(ufunc, inputs)
        if ufunc.__name__ in BITWISE and any(map(_is_of_objects, inputs)):
            # The objects are Python's, so ~True is -2. NaN or a fraction fails.
            integers = [_whole(one) if _is_of_objects(one) else one for one in inputs]
            return LazyArray(ufunc(*integers).astype(float).expression, float, of_objects=True)
        with np.errstate(all="ignore"):
            samples = samples_of(lambda *given: ufunc(*given).dtype, *inputs)
            dtype = ufunc(*samples).dtype
        name = ufunc.__name__
        common = np.result_type(*samples)
        keeps_values = name in NEVER_ROUNDING and common == np.float32
        dtype = dtype if keeps_values else widened(dtype)
        inputs = tuple(still_fitting(dtype, one) for one in inputs)
        if common.kind == "f":
            # As in NumPy, a float32 that was made from 0.1 is equal to 0.1.
            is_rounded = keeps_values or (dtype.kind == "b" and common == np.float32)
            given = common if is_rounded else np.dtype(float)
            inputs = tuple(_number_as(given, one) for one in inputs)
        if dtype.kind == "b":
            name = {"add": "logical_or", "invert": "logical_not"}.get(name, name)
        if dtype.kind in "iu" and name in ("floor_divide", "remainder", "fmod"):
            # As in NumPy, an integer that is divided by 0 gives 0.
            return apply("where", float, inputs[1], apply(name, float, *inputs), 0).astype(dtype)
        if ufunc is np.divide and getattr(inputs[1], "made_from", None) is not None:
            # NaN over any integer is NaN, so it may be made from NaN, as in xarray's rolling mean.
            divisor = apply("where", float, np.isnan(lazy(inputs[0])), 1, inputs[1].made_from)
            inputs = inputs[0], divisor.astype(inputs[1].dtype)
        if dtype.kind == "i" and name == "power":
            # NumPy refuses a negative exponent, and no integer can be made from NaN.
            inputs = inputs[0], apply("where", float, inputs[1] < lazy(0), np.nan, inputs[1])
        return apply(name, dtype, *inputs)

    def __getitem__(self, key: object) -> "LazyArray":
        return at_one_instant(lambda: self._selected(key), LazyArray.resting_on)

    def resting_on(self, reads: _native.ReadSet) -> "LazyArray":
        """The same values, which can be computed only while what was read is unchanged."""
        return self._view(lambda expression: expression.resting_on(reads))

    def with_origins(self, origins: list[_native.Origin]) -> "LazyArray":
        return self._view(lambda expression: expression.with_origins(origins))

    def _selected(self, key: object) -> "LazyArray":
        selection = Selection(key, self.shape)
        view = self.viewed(*views.indexed(self.shape, selection))
        sources = selection.result_axes()
        parts = key if isinstance(key, tuple) else (key,)
        if not view.ndim and not any(part is ... for part in parts):  # NumPy gives a number.
            return view.copy()
        if BY_ARRAYS not in sources or view.size == 0:
            return view
        # NumPy makes a copy, in which the axes that arrays pick are the outermost.
        strides = self.expression.strides
        steps = [getattr(indices, "step", 1) * one for indices, one in zip(selection.axes, strides)]
        sizes = [math.inf if a == BY_ARRAYS else 0 if a is None else abs(steps[a]) for a in sources]
        return view.copied(sorted(range(view.ndim), key=lambda axis: -sizes[axis]))

    def __setitem__(self, key: object, value: object) -> None:
        raise TypeError("a computation's values can't be assigned. Use where(), or tarn.open()")

    def viewed(self, shape: Sequence[int], maps: Sequence["_native.AxisMap"]) -> "LazyArray":
        return self._view(lambda expression: expression.view(shape, maps))

    def laid_out(self, strides: Sequence[int]) -> "LazyArray":
        """Says how NumPy would hold the values, which decides the order in which it adds them."""
        return self._view(lambda expression: expression.laid_out(strides))

    def _view(self, step: Step) -> "LazyArray":
        return self._adopted(self._like(step(self.expression)), step)

    def _like(self, expression: Expression) -> "LazyArray":
        result = type(self)(expression, self.dtype, self.of_objects)
        result.stored_in = self.stored_in
        result.scales_in_microseconds = self.scales_in_microseconds
        return result

    def standing_for(self, dtype: DTypeLike) -> "LazyArray":
        """The same numbers on the cluster, taken for times or for their microseconds."""
        return LazyArray(self.expression, dtype)

    def copied(self, order: Sequence[int]) -> "LazyArray":
        """A new array, whose axes NumPy would hold in this order from the outermost."""
        return self._like(self.expression.laid_out(views.dense(self.shape, order)))

    def astype(self, dtype: DTypeLike, copy: bool = True, **_: object) -> "LazyArray":
        if np.dtype(dtype) == self.dtype:
            same = self._like(self.expression) if copy else self
            same.made_from = self.made_from
            return same
        if times.are_times(self) or np.dtype(dtype).kind in "mM":
            return cast(LazyArray, traced(lambda: times.converted(self, np.dtype(dtype))))
        if np.dtype(dtype) == object and (self.dtype == bool or self.of_objects):
            return LazyArray(self.astype(float).expression, float, of_objects=True)
        if np.dtype(dtype).kind == "b":
            return apply("not_equal", bool, self, 0)
        converted = apply("positive", dtype, self)
        if self.dtype.kind == "f" != converted.dtype.kind:
            converted.made_from = self._like(self.expression)
        return converted

    def transpose(self, *axes: Any) -> "LazyArray":
        return lazy(np.transpose(self, (axes[0] if len(axes) == 1 else axes) or None))

    def reshape(self, *shape: Any) -> "LazyArray":
        return lazy(np.reshape(self, shape[0] if len(shape) == 1 else shape))

    all, any, argsort, clip = map(_method, (np.all, np.any, np.argsort, np.clip))
    argmax, argmin, max, min = map(_method, (np.argmax, np.argmin, np.max, np.min))
    mean, prod, std, sum, var = map(_method, (np.mean, np.prod, np.std, np.sum, np.var))
    ravel, round, squeeze = map(_method, (np.ravel, np.around, np.squeeze))


def is_dasks(value: Any) -> bool:
    return hasattr(value, "__dask_graph__") and not hasattr(value, "dims")


def _in_chunks(value: Any) -> Any:
    """Beside one of Dask's arrays, each LazyArray becomes one too."""
    if type(value) in (tuple, list):
        return type(value)(map(_in_chunks, value))
    if type(value) is dict:
        return {key: _in_chunks(one) for key, one in value.items()}
    return value.in_chunks() if isinstance(value, LazyArray) else value


def read_together(arrays: Sequence[LazyArray]) -> list[NDArray[Any]]:
    """Computes them all from one snapshot."""
    check_lent_copies()
    types = [float if times.are_times(one) else one.dtype.newbyteorder("=") for one in arrays]
    results = [np.empty(array.shape, cast(Any, dtype)) for array, dtype in zip(arrays, types)]
    wanted = [(array.expression, out) for array, out in zip(arrays, results)]
    at_one_instant(lambda: _native.read(wanted))
    return [_as_type(out, array.dtype) for array, out in zip(arrays, results)]


def _as_type(values: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    if dtype.kind in "mM":
        return times.from_microseconds(values, dtype)
    return values.astype(dtype, copy=False)


def samples_of(type_of: Callable[..., np.dtype[Any]], *values: Any) -> list[Any]:
    """They stand in for operands, so that NumPy's own rules give the `type_of` a result.

    Beside an array, NumPy 1 gives a single value the smallest type that holds it. Where that
    decides between integers, the value is computed now.
    """
    are_single = all(np.ndim(value) == 0 for value in values)

    def sample_of(value: Any) -> Any:
        if isinstance(value, LazyArray):
            return np.ones(() if are_single else 0, value.dtype)
        if np.isscalar(value):
            return value
        return unmasked(value) if np.ndim(value) == 0 else np.empty(0, np.asarray(value).dtype)

    samples = [sample_of(value) for value in values]
    for k, value in enumerate(values):
        if not are_single and _may_be_narrowed(value):
            limits = np.iinfo(value.dtype)
            ends = [value.dtype.type(end) for end in (limits.min, 0, limits.max)]
            types = {type_of(*samples[:k], end, *samples[k + 1 :]) for end in ends}
            matters = len(types) > 1 and any(one.kind in "iu" for one in types)
            with as_programs_own():  # The result checks that the value still fits.
                samples[k] = unremembered(value.read) if matters else ends[1]
    return samples


def _may_be_narrowed(value: Any) -> bool:
    is_single = isinstance(value, LazyArray) and value.ndim == 0
    return is_single and value.dtype.kind in "iu" and NUMPY < "2.0.0"


def still_fitting(dtype: np.dtype[Any], value: Any) -> Any:
    """Has a single value fail, and not wrap, if it has outgrown the type that it was given."""
    if dtype.kind not in "iu" or not _may_be_narrowed(value) or np.can_cast(value.dtype, dtype):
        return value
    fits = apply("equal", bool, value, value.astype(dtype))
    return apply("where", float, fits, value, np.nan).astype(dtype)


def _with_gaps(ufunc: Any, inputs: Sequence[Any]) -> LazyArray:
    """As in xarray, the result is NaN wherever an operand is masked, whatever its type would be."""
    result = ufunc(*(one.filled(1) if np.ma.is_masked(one) else one for one in inputs))
    dtype = result.dtype if result.dtype.kind == "f" else np.dtype(float)
    of_objects = result.dtype == bool or result.of_objects
    for one in filter(np.ma.is_masked, inputs):
        result = apply("where", dtype, one.mask, np.nan, result)
    return LazyArray(result.expression, dtype, of_objects)


def _is_of_objects(value: Any) -> bool:
    return isinstance(value, LazyArray) and value.of_objects


def _whole(value: LazyArray) -> LazyArray:
    return apply("where", float, np.floor(value) == value, value, np.nan).astype(np.int64)


def _number_as(dtype: np.dtype[Any], value: Any) -> Any:
    is_number = not isinstance(value, LazyArray) and np.ndim(value) == 0
    return dtype.type(unmasked(value)) if is_number else value


def lazy(value: Any) -> LazyArray:
    if isinstance(value, LazyArray):
        return value
    if isinstance(value, Array):
        return LazyArray(Expression.of_array(value._handle), value.dtype)
    given = unmasked(value)
    distinct = given[tuple(slice(None, None if stride else 1) for stride in given.strides)]
    stored = stored_type(given.dtype)
    if times.are_times(given):
        distinct = times.microseconds_of(np.asarray(distinct))
    doubles = np.ascontiguousarray(distinct, np.float64)
    values = Expression.of_values(stored, distinct.shape, doubles)
    values = values.with_origins(natives(origins_of([owner_of(given)])))
    array = broadcast_to(LazyArray(values, given.dtype), given.shape)
    return array.laid_out([stride // given.itemsize for stride in given.strides])


@implements(np.broadcast_to)
def broadcast_to(array: Any, shape: Any, subok: bool = False) -> LazyArray:
    array = lazy(array)
    return array if array.shape == shape else array.viewed(*views.broadcast(array.shape, shape))


def apply(operation: str, dtype: DTypeLike, *inputs: Any) -> LazyArray:
    """One of the cluster's operations, on inputs that are broadcast together."""
    arrays = [lazy(one) for one in inputs]
    shape = np.broadcast_shapes(*(array.shape for array in arrays))
    expressions = [broadcast_to(array, shape).expression for array in arrays]
    result = Expression.apply(operation, stored_type(np.dtype(dtype)), expressions)
    return LazyArray(result, dtype, any(array.of_objects for array in arrays))
