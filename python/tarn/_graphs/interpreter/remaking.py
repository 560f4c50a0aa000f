"""Makes functions, classes and other objects again from their copies. See copying.py."""

import abc
import builtins
import collections
import contextlib
import ctypes
import enum
import functools
import importlib
import itertools
import sys
import threading
import types
import weakref
from collections.abc import Callable, Iterable
from typing import Any

MOST_TRIED_ITEMS = 2000

# A class that comes back to a process, or comes to it twice, is the one that it has.
tokens = weakref.WeakKeyDictionary[type, bytes]()
classes = weakref.WeakValueDictionary[bytes, type]()
# Classes that were made here from copies, and whether each has all its attributes yet.
is_finished = weakref.WeakKeyDictionary[type, bool]()
# In each thread, what must wait until every object of its pickle has its state.
loading = threading.local()


def function(code: types.CodeType, space: dict[str, Any], cells: Any) -> types.FunctionType:
    space.setdefault("__builtins__", vars(builtins))
    return types.FunctionType(code, space, closure=cells)


def fill_function(made: types.FunctionType, state: Any) -> None:
    facts, named, _ = state  # The last are only there to be imported.
    made.__globals__.update(named)
    set_attributes(made, facts)


def set_attributes(made: object, state: dict[str, Any]) -> None:
    for name, value in state.items():
        object.__setattr__(made, name, value)


def update(made: object, state: dict[str, Any]) -> None:
    vars(made).update(state)


def cell() -> types.CellType:
    return types.CellType()


def _maker_of(kind: type) -> Any:
    """The first metaclass whose work a class's attributes don't already show."""
    return next(
        one
        for one in kind.__mro__
        if issubclass(one, type)
        and one not in is_finished
        and (one.__module__ not in ("enum", "typing") or issubclass(one, abc.ABCMeta))
    )


def new_class(token: bytes, kind: type, name: str, bases: Any, first: dict[str, Any]) -> Any:
    """The hooks of copied bases and metaclasses don't run, as what they did has been copied."""
    if (known := classes.get(token)) is not None:
        return known
    with contextlib.ExitStack() as stack:
        for base in {one for base in bases for one in base.__mro__ if one in is_finished}:
            if hook := vars(base).get("__init_subclass__"):
                type.__delattr__(base, "__init_subclass__")
                stack.callback(type.__setattr__, base, "__init_subclass__", hook)
        made = _maker_of(kind).__new__(kind, name, bases, dict(first))
        _maker_of(kind).__init__(made, name, bases, first)
    tokens[made], classes[token], is_finished[made] = token, made, False
    return made


def fill_class(made: Any, name: str, value: Any) -> None:
    if is_finished.get(made, True):
        return
    if name == "_abc_impl":
        for other in value:
            abc.ABCMeta.register(made, other)
    else:
        _maker_of(type(made)).__setattr__(made, name, value)


def finish_class(made: type, _: object) -> None:
    if made in is_finished:
        is_finished[made] = True


def member(kind: Any, name: str, maker: Any, arguments: Any) -> enum.Enum:
    known = kind._member_map_.get(name) if is_finished.get(kind, True) else None
    return maker.__new__(kind, *arguments) if known is None else known


def cached(parameters: dict[str, Any]) -> Any:
    """While its cache is being filled, it gives the program's results."""

    def call(*given: Any, **named: Any) -> Any:
        return results.pop() if results else wrapped[0](*given, **named)

    results, wrapped = list[Any](), list[Callable[..., Any]]()
    made = functools.lru_cache(**parameters)(call)
    vars(made)["_filling"] = results, wrapped
    return made


def fill_cached(made: Any, state: Any) -> None:
    attributes, calls = state
    results, wrapped = vars(made).pop("_filling", ([], None))
    if wrapped is None:
        return
    vars(made).update(attributes)
    wrapped.append(attributes["__wrapped__"])

    def fill() -> None:
        for given, named, result in calls:
            results[:] = [result]
            made(*given, **named)
        results.clear()

    loading.last.append(fill)


class _InOrder:
    """A set that keeps the order of its original, which its hashes alone don't give."""

    order = collections.OrderedDict[Any, None]()

    def __iter__(self: Any) -> Any:
        usual: Any = type(self).__bases__[1]
        while self.order and next(iter(self.order)) not in self:
            self.order.popitem(last=False)
        added = itertools.filterfalse(self.order.__contains__, usual.__iter__(self))
        return itertools.chain(filter(self.__contains__, self.order), added)

    def __repr__(self: Any) -> str:
        items = f"{{{repr(list(self))[1:-1]}}}" if self else ""
        return items if self and isinstance(self, set) else f"{type(self).__name__}({items})"

    def pop(self: Any) -> Any:
        iter(self)
        if not self.order:
            return set.pop(self)
        self.remove(first := self.order.popitem(last=False)[0])
        return first

    def __reduce__(self: Any) -> Any:
        if isinstance(self, set):
            return empty_set, (), tuple(self)
        return set_in_order, (frozenset, tuple(self))

    def __setstate__(self: Any, items: tuple[Any, ...]) -> None:
        self.update(items)
        self.order = collections.OrderedDict.fromkeys(items)


_IN_ORDER = {kind: type(kind.__name__, (_InOrder, kind), {}) for kind in (set, frozenset)}


def empty_set() -> Any:
    """For one that must exist before its items, as they may refer to it."""
    return _IN_ORDER[set]()


def set_in_order(kind: Any, given: tuple[Any, ...]) -> Any:
    """The order of a set depends on its table's size, and on which items came first."""
    items = [sys.intern(one) if type(one) is str else one for one in given]  # As code would.
    forms: list[Callable[..., Any]] = [list, dict.fromkeys]
    for as_given in forms:
        tried = list(items)
        for attempt in range(1 + MOST_TRIED_ITEMS // max(len(items), 20)):
            pairs = zip(items, made := kind(as_given(tried)))
            if not (wrong := [one for pair in pairs if pair[0] is not pair[1] for one in pair]):
                return made
            moved = wrong[hash((attempt, attempt)) % len(wrong)]
            tried.sort(key=lambda one: one is not moved)
    made = _IN_ORDER[kind](items)
    made.order = collections.OrderedDict.fromkeys(items)
    return made


def constant(home: str, names: Iterable[str], kind: Any, state: dict[str, Any]) -> Any:
    """An installed module's own object if that is alike here, and else a copy."""
    space = vars(importlib.import_module(home))
    for found in map(space.get, names):
        if type(found) is kind and getattr(found, "__dict__", {}) == state:
            return found
    getattr(made := object.__new__(kind), "__dict__", {}).update(state)
    return made


def view(owner: Any, dtype: Any, shape: Any, offset: int, strides: Any, may_write: bool) -> Any:
    import numpy

    made: Any = numpy.ndarray(shape, dtype, owner.ravel("K").view("u1"), offset, strides)
    made.flags.writeable &= may_write
    return made


def laid_out(values: Any, strides: list[int], may_write: bool) -> Any:
    import numpy

    spans = [stride * (extent - 1) for stride, extent in zip(strides, values.shape)]
    memory = numpy.zeros(sum(map(abs, spans)) + values.itemsize, "u1")
    offset = -sum(one for one in spans if one < 0)
    view(memory, values.dtype, values.shape, offset, strides, True)[...] = values
    return view(memory, values.dtype, values.shape, offset, strides, may_write)


def library(kind: type[ctypes.CDLL], name: str | None, flags: int) -> ctypes.CDLL:
    return kind(name, use_errno=bool(flags & vars(ctypes)["_FUNCFLAG_USE_ERRNO"]))
