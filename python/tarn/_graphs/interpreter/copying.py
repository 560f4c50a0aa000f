"""Pickles what `pickle` would refuse, or would make less than it was. See remaking.py."""

import abc
import copyreg
import ctypes
import enum
import functools
import gc
import importlib
import io
import math
import operator
import os
import pickle
import sys
import threading
import types
import typing
import weakref
from collections.abc import Callable, Container, Iterator
from typing import Any

from . import NAME_ON_NODES, remaking

Reduction = tuple[Any, ...]

# Their functions keep nothing from one call to the next that could change a result. cytoolz
# misspells its name in the compositions that Dask's reductions use.
STATELESS = frozenset(
    """builtins operator _operator functools itertools collections copyreg math types datetime enum
    re bottleneck cftime cloudpickle cytoolz cytooz dask dateutil flox numpy numpy_groupies pandas
    scipy tarn tlz toolz xarray""".split()
)
# Tarn's own, which the nodes don't import.
TRAVELLING = {
    f"tarn.{name}" for name in ("_lazy.times", "_fitting", "_graphs.settings", "_graphs.generators")
}
ATOMS = {type(None), bool, int, float, complex, str, bytes}
CACHED: Any = type(functools.cache(abs))
LOCKS = {type(make()): make for make in (threading.Lock, threading.RLock)}
NAMELESS: dict[type, Reduction] = {
    kind: (getattr, (types, name)) for name, kind in vars(types).items() if type(kind) is type
} | {
    type(one): (type, (one,))
    for one in (ctypes.Structure, ctypes.Union, ctypes.Array, ctypes.c_int)
}
OF_FUNCTIONS = """__name__ __qualname__ __module__ __doc__ __defaults__ __kwdefaults__
    __annotations__ __dict__""".split()
FIRST_OF_CLASSES = "__module__", "__slots__", "__orig_bases__", "_type_", "_length_"
METHODS = types.FunctionType, classmethod, staticmethod, property
HEAP_TYPE = 1 << 9


def may_keep_state(value: object) -> bool:
    kind = type(value)
    if kind is types.FunctionType:
        module = value.__globals__.get("__name__")  # type: ignore[attr-defined]
    elif issubclass(kind, types.ModuleType):
        module = space_of(value).get("__name__")
    elif callable(value):
        module = getattr(value, "__module__", None) or kind.__module__
    else:
        module = kind.__module__
    return str(module).partition(".")[0] not in STATELESS or value is exec or kind is object


def space_of(value: object) -> dict[str, Any]:
    """Its attributes, without running any of its code."""
    try:
        return object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}


def is_unique(value: object) -> bool:
    """Whether it equals only itself."""
    return type(value).__eq__ is object.__eq__


def codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for one in code.co_consts:
        if type(one) is types.CodeType:
            yield from codes_in(one)


@functools.lru_cache(4096)
def names_in(code: types.CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """Those of its globals, and all that it has."""
    import dis

    steps = (step for one in codes_in(code) for step in dis.get_instructions(one))
    named = (step.argval for step in steps if step.opname.endswith(("_GLOBAL", "LOAD_NAME")))
    return frozenset(named), frozenset(name for one in codes_in(code) for name in one.co_names)


def owner_of(array: Any) -> Any:
    """The array whose memory it shares, if it can be made again as a view of that."""
    owner = array.base
    is_whole = type(owner) is type(array) and (owner.flags.c_contiguous or owner.flags.f_contiguous)
    return owner if is_whole and array.size and not owner.dtype.hasobject else None


def _strides_like(array: Any) -> list[int]:
    """Its axes keep their order and direction, and any gap becomes one of an element."""
    strides, step, dense = [0] * array.ndim, array.itemsize, array.itemsize
    for axis in sorted(reversed(range(array.ndim)), key=lambda k: abs(array.strides[k])):
        if (stride := array.strides[axis]) and array.shape[axis] > 1:
            step += array.itemsize * (abs(stride) != dense)
            strides[axis] = step if stride > 0 else -step
            step, dense = step * array.shape[axis], abs(stride) * array.shape[axis]
    return strides


def is_data(value: Any, depth: int = 4) -> bool:
    if type(value) in (tuple, list, dict) and depth and len(value) < 100:
        items = [*value, *value.values()] if type(value) is dict else value
        return all(is_data(one, depth - 1) for one in items)
    return type(value) in ATOMS


def _calls_in(function: Any) -> Iterator[tuple[Any, dict[str, Any], Any]]:
    """What its cache holds, which it shows only to the garbage collector."""
    seen, parameters = gc.get_referents(function), function.cache_parameters()
    table = [one for one in seen if type(one) is dict and one is not vars(function)][-1]
    pairs = list(table.items())
    if parameters["maxsize"] is not None:
        pairs = [(seen[k], seen[k + 1]) for k in range(1, 3 * len(pairs), 3)]
    mark = [one for one in seen if type(one) is object][-1]
    for key, result in pairs:
        key = key if type(key) is tuple else (key,)
        count = next((k for k, one in enumerate(key) if one is mark), None)
        if count is None:
            yield key[: len(key) // 2] if parameters["typed"] else key, {}, result
        else:
            rest = key[count + 1 :]
            rest = rest[: (len(rest) - count) // 3 * 2] if parameters["typed"] else rest
            yield key[:count], dict(zip(rest[::2], rest[1::2])), result


def _of_c_type(kind: Any) -> Reduction | None:
    """Those that ctypes and NumPy make on request."""
    base = kind.__base__
    if base is vars(ctypes)["_Pointer"]:
        return ctypes.POINTER, (kind._type_,)
    if base is ctypes.Array:
        return operator.mul, (kind._type_, kind._length_)
    if base is vars(ctypes)["_CFuncPtr"] and hasattr(kind, "_argtypes_"):
        return ctypes.CFUNCTYPE, (kind._restype_, *kind._argtypes_)
    if kind.__name__.startswith("ndpointer_") and hasattr(kind, "_dtype_"):
        facts = kind._dtype_, kind._ndim_, kind._shape_, kind._flags_
        return importlib.import_module("numpy.ctypeslib").ndpointer, facts
    return None


def _of_c_function(function: Any) -> Reduction:
    names = "restype", "argtypes", "errcheck"
    state = {k: one for k in names if (one := getattr(function, k)) is not None or k == "restype"}
    home = [one for one in (function._objects or {}).values() if isinstance(one, ctypes.CDLL)]
    if not home:
        raise TypeError("it is from no library")
    arguments = home[0], function.__name__
    return operator.getitem, arguments, state, None, None, remaking.set_attributes


@functools.lru_cache(256)
def _is_made_as_an_object(kind: Any) -> bool:
    makers = (vars(one).get("__new__") for one in kind.__mro__)
    return next(k for k in makers if k and type(k) is not staticmethod) is object.__new__


def _as_it_is(value: Any, usual: Reduction) -> Reduction:
    """Its class's own `__new__` doesn't run again, and attributes that are its items stay so."""
    make, arguments, state, *items = (*usual, None, None, None)[:5]
    kind: Any = type(value)
    if len(arguments) == 1 and _is_made_as_an_object(kind):
        make = object.__new__
    if space_of(value) is value:
        return make, arguments, {"__dict__": value}, *items, remaking.set_attributes
    return make, arguments, state, *items


class Recipe:
    """Is unpickled as what its function gives, and only once in a pickle."""

    def __init__(self, make: Callable[..., Any], *arguments: object) -> None:
        self.reduction: Reduction = make, arguments


class Copier(pickle.Pickler):
    """Installed code goes by its name, and other code by value. So do the `travelling` modules."""

    keeps_layouts = False  # The order of NumPy's sums depends on them.

    def __init__(self, travelling: Container[str] = (), is_in_band: bool = False) -> None:
        import cloudpickle
        import numpy

        self.text, self.buffers = io.BytesIO(), list[Any]()
        add = self.buffers.append
        super().__init__(self.text, 5, buffer_callback=None if is_in_band else add)
        self.is_stateful = False
        self._travelling, self._numpy = travelling, numpy
        self._usual = functools.reduce(
            operator.or_, cloudpickle.CloudPickler.dispatch_table.maps[::-1]
        )
        self._spaces: dict[int, tuple[object, dict[str, Any]]] = {}
        self._stand_ins: dict[int, tuple[object, Recipe]] = {}
        self._constants: dict[str, dict[int, tuple[str, list[str]]]] = {}  # By package and id.
        self._ordinary: set[type] = set()  # Copied classes with no ways of their own.
        self.owners: Container[int] = ()  # Arrays whose views stay so.

    def reducer_override(self, value: Any) -> Any:
        if type(value) is Recipe:
            return value.reduction
        self.is_stateful |= may_keep_state(value) and not self.is_tarns(value)
        return self.reduction_of(value)

    @staticmethod
    def is_tarns(value: object) -> bool:
        """On a node, this package has another name."""
        return callable(value) and str(getattr(value, "__module__", "")).startswith(NAME_ON_NODES)

    def stand_in_for(self, value: Any) -> Recipe | None:
        """For what a pickler doesn't ask about. A subclass's `persistent_id` may give it."""
        kind, numpy = type(value), self._numpy
        if kind is float:
            home = numpy if value is numpy.nan else math if value is math.nan else None
            return Recipe(getattr, home, "nan") if home else None
        if (kind is set or kind is frozenset) and len(value) > 1:
            if id(value) not in self._stand_ins:
                recipe = Recipe(remaking.set_in_order, kind, items := tuple(value))
                if kind is set and not all(map(is_data, items)):
                    recipe.reduction = remaking.empty_set, (), items
                self._stand_ins[id(value)] = value, recipe
            return self._stand_ins[id(value)][1]
        return None

    def globals_for(self, function: types.FunctionType) -> dict[str, Any] | None:
        """None unless they are provided for. The function then gets a copy of those that it names."""
        return None

    def is_importable(self, value: Any) -> bool:
        home = str(getattr(value, "__module__", None))
        for name in home, getattr(value, "__globals__", {}).get("__name__"):
            if name in self._travelling or name in TRAVELLING or name == "__main__":
                return False
        found = sys.modules.get(home)
        for name in getattr(value, "__qualname__", "").split("."):
            found = getattr(found, name, None)
        return found is value

    def reduction_of(self, value: Any) -> Any:
        if (kind := type(value)) in self._ordinary:
            return _as_it_is(value, value.__reduce_ex__(5))
        if kind is types.FunctionType:
            return NotImplemented if self.is_importable(value) else self._of_function(value)
        if issubclass(kind, type):
            return NotImplemented if self.is_importable(value) else self._of_class(value)
        if issubclass(kind, types.ModuleType):
            name = space_of(value).get("__name__", "")
            if sys.modules.get(name) is value and name not in TRAVELLING:
                return importlib.import_module, (name,)
        if issubclass(kind, self._numpy.ndarray):
            return self._of_array(value)
        if special := self._of_special(value, kind):
            return special
        reduction = self._usual[kind](value) if kind in self._usual else value.__reduce_ex__(5)
        if type(reduction) is str:  # The name of a global.
            if getattr(value, "__module__", None) not in self._travelling:
                return NotImplemented
            if kind.__flags__ & HEAP_TYPE and kind.__basicsize__ <= Recipe.__basicsize__:
                return object.__new__, (kind,), vars(value), None, None, remaking.update
            raise TypeError("it has only a name")
        if (
            reduction[0] is vars(copyreg)["__newobj__"]
            and len(reduction) <= 5
            and not self.is_importable(kind)
        ):
            if all(getattr(kind, k) is getattr(object, k) for k in ("__reduce__", "__reduce_ex__")):
                self._ordinary |= {kind} - self._usual.keys()
            return _as_it_is(value, reduction)
        return self._of_constant(value, reduction) or reduction

    def _of_function(self, function: types.FunctionType) -> Reduction:
        space, (own, names) = function.__globals__, names_in(function.__code__)
        reached = [space[name] for name in sorted(own) if name in space]
        named = {}
        if (provided := self.globals_for(function)) is not None:
            space = provided
        else:
            named = {name: space[name] for name in sorted(own) if name in space}
            facts = {k: space[k] for k in ("__name__", "__package__", "__file__") if k in space}
            space = self._spaces.setdefault(id(space), (space, facts))[1]
        reached += gc.get_referents(*function.__closure__ or (), function.__defaults__)
        modules = [one for one in reached if type(one) is types.ModuleType]
        parts = []  # A package lacks these until something imports them.
        for module in modules:
            found = (sys.modules.get(f"{module.__name__}.{name}") for name in sorted(names))
            parts += (new := [one for one in found if one is not None and one not in modules])
            modules += new
        state = {name: getattr(function, name) for name in OF_FUNCTIONS}, named, parts
        arguments = function.__code__, space, function.__closure__
        return remaking.function, arguments, state, None, None, remaking.fill_function

    def _of_class(self, kind: Any) -> Any:
        if kind in NAMELESS:
            return NAMELESS[kind]
        if not kind.__flags__ & HEAP_TYPE:
            return NotImplemented
        if reduction := _of_c_type(kind):
            return reduction
        token = remaking.tokens.setdefault(kind, os.urandom(16))
        remaking.classes[token] = kind
        first = {name: one for name, one in vars(kind).items() if name in FIRST_OF_CLASSES}
        rest = {"__qualname__": kind.__qualname__}
        # An instance among its attributes may need its methods.
        for name, one in sorted(vars(kind).items(), key=lambda pair: type(pair[1]) not in METHODS):
            is_slot = type(one) in (types.MemberDescriptorType, types.GetSetDescriptorType)
            if name == "_abc_impl":
                rest[name] = [other() for other in vars(abc)["_get_dump"](kind)[0]]
            elif not is_slot and name not in first and type(one).__name__ != "CField":
                rest[name] = one
        state = [Recipe(remaking.fill_class, kind, *pair) for pair in rest.items()]
        arguments = token, type(kind), kind.__name__, kind.__bases__, first
        return remaking.new_class, arguments, state, None, None, remaking.finish_class

    def _of_array(self, array: Any) -> Any:
        numpy, kind = self._numpy, type(array)
        if kind is numpy.ndarray:
            if (owner := owner_of(array)) is None or id(owner) not in self.owners:
                if not self.keeps_layouts or array.flags.forc or array.dtype.hasobject:
                    return NotImplemented
                facts = _strides_like(array), array.flags.writeable
                return remaking.laid_out, (numpy.ascontiguousarray(array), *facts)
            start, first = (one.__array_interface__["data"][0] for one in (array, owner))
            place = array.shape, start - first, array.strides, array.flags.writeable
            return remaking.view, (owner, array.dtype, *place)
        # Their own ways drop attributes.
        is_usual = kind.__reduce__ in (numpy.ndarray.__reduce__, numpy.ma.MaskedArray.__reduce__)
        is_usual &= kind.__reduce_ex__ is numpy.ndarray.__reduce_ex__
        if not is_usual or not space_of(array) or isinstance(array, numpy.memmap):
            return NotImplemented
        bare = numpy.ndarray.view(array, numpy.ndarray)
        return numpy.ndarray.view, (bare, kind), vars(array), None, None, remaking.update

    def _of_special(self, value: Any, kind: Any) -> Reduction | None:
        if kind is types.CellType:
            state = {"cell_contents": one for one in gc.get_referents(value)}
            return remaking.cell, (), state, None, None, remaking.set_attributes
        if kind in LOCKS:
            return LOCKS[kind], ()
        if kind is CACHED and not self.is_importable(value):
            attributes = {k: one for k, one in vars(value).items() if k != "cache_parameters"}
            state = attributes, [one for one in _calls_in(value) if _Trial.passes(one)]  # type: ignore
            arguments = (value.cache_parameters(),)
            return remaking.cached, arguments, state, None, None, remaking.fill_cached
        if issubclass(kind, enum.Enum) and not self.is_importable(kind):
            maker = kind._member_type_ if hasattr(kind._member_type_, "__getnewargs__") else object
            given = () if maker is object else maker.__getnewargs__(value)
            arguments = kind, value._name_, maker, given  # type: ignore[assignment]
            return remaking.member, arguments, vars(value), None, None, remaking.update
        if kind is typing.TypeVar and value.__module__ in self._travelling:
            facts = {k: getattr(value, f"__{k}__") for k in ("bound", "covariant", "contravariant")}
            return functools.partial(kind, **facts), (value.__name__, *value.__constraints__)
        if kind in (typing.ParamSpec, typing.TypeVarTuple):
            return kind, (value.__name__,)
        if kind is weakref.ref and value() is not None:
            return kind, (value(),)
        if kind in (weakref.WeakKeyDictionary, weakref.WeakValueDictionary):
            return kind, (), None, None, iter(list(value.items()))
        if kind is threading.local:
            return kind, (), dict(vars(value)), None, None, remaking.update
        if issubclass(kind, ctypes.CDLL):
            functions = {k: one for k, one in vars(value).items() if type(one) is value._FuncPtr}
            return remaking.library, (kind, value._name, value._FuncPtr._flags_), functions
        if issubclass(kind, vars(ctypes)["_CFuncPtr"]):
            return _of_c_function(value)
        if (kind.__module__, kind.__name__) == ("numba.core.serialize", "_CustomPickled"):
            return kind, (value.ctor, value.states)  # numba would use a pickler of its own.
        # A copy of a global generator would lack the task's seed, and give each the same numbers.
        for module in map(sys.modules.get, ("random", "numpy.random")):
            if module and value is getattr(module.random, "__self__", None):
                return operator.attrgetter("random.__self__"), (module,)
        return None

    def _of_constant(self, value: Any, usual: Reduction) -> Reduction | None:
        """An installed module's object, which its code may know by its identity."""
        kind, state = type(value), space_of(value)
        if not is_unique(value) or not may_keep_state(value) or not self.is_importable(kind):
            return None
        _, arguments, given, *items = *usual, None
        is_usual = len(arguments) == 1 and arguments[0] is kind and not any(items)
        if not is_usual or not is_data(state) or not is_data(given) or (given or {}) != state:
            return None
        package = "" if kind is object else kind.__module__.partition(".")[0]
        if package not in self._constants:
            found = self._constants.setdefault(package, {})
            for home, module in list(sys.modules.items()):
                is_own = home in self._travelling or home.partition(".")[0] in ("__main__", "tarn")
                if not is_own and package in ("", home.partition(".")[0]):
                    for name, one in list(space_of(module).items()):
                        if package or type(one) is object:
                            found.setdefault(id(one), (home, []))[1].append(name)
        known = self._constants[package].get(id(value))
        return known and (remaking.constant, (*known, kind, state))


class _Trial(Copier):
    def reducer_override(self, value: Any) -> Any:
        is_code = issubclass(type(value), (type, types.FunctionType, types.ModuleType, CACHED))
        if is_code and value is not int:
            return int, ()
        return super().reducer_override(value)

    @staticmethod
    def passes(value: object) -> bool:
        """What can't travel is made again where it is needed."""
        try:
            _Trial().dump(value)
        except Exception:
            return False
        return True
