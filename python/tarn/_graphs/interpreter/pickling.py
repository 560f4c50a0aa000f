"""Pickles values with their arrays in place, and tells whose code is in them."""

import functools
import io
import operator
import pickle
import struct
import sys
import threading
import types
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

from . import NAME, NAME_ON_NODES

# Their functions keep nothing from one call to the next that could change a result.
STATELESS = frozenset(
    """builtins operator _operator functools itertools collections copyreg math types datetime enum
    re bottleneck cftime cloudpickle cytoolz dask dateutil flox numpy numpy_groupies pandas
    scipy tarn tlz toolz xarray""".split()
)
LOCKS = {type(make()): make for make in (threading.Lock, threading.RLock)}
CACHED: Any = type(functools.cache(abs))


def may_keep_state(value: object) -> bool:
    if isinstance(value, types.FunctionType):
        module = value.__globals__.get("__name__")
    elif isinstance(value, types.ModuleType):
        module = value.__name__
    else:
        module = getattr(value, "__module__", None) or type(value).__module__
    return str(module).partition(".")[0] not in STATELESS or value is exec


def cached(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def reference_to(value: Any) -> tuple[Any, ...] | None:
    """For what cloudpickle would refuse, pickle by the name of a module that travels, or copy in vain."""
    if type(value) in LOCKS:
        return LOCKS[type(value)], ()
    if type(value) is CACHED:
        travelling = {"__main__", *sys.modules["cloudpickle"].list_registry_pickle_by_value()}
        if value.__module__ in travelling or value.__module__ not in sys.modules:
            return cached, (value.__wrapped__, value.cache_parameters())
    # A copy of a global generator would lack the task's seed, and give each the same numbers.
    for module in map(sys.modules.get, ("random", "numpy.random")):
        if module and value is getattr(module.random, "__self__", None):
            return operator.attrgetter("random.__self__"), (module,)
    return None


def _places(sizes: Sequence[int]) -> list[int]:
    places = [(8 * len(sizes) + 16 + 63) // 64 * 64]
    for size in sizes:
        places.append(places[-1] + (size + 63) // 64 * 64)
    return places


def pack(
    value: object,
    allocate: Callable[[int], Any],
    refer: Callable[[object], Any] = reference_to,
    stand_ins: Mapping[int, object] = {},
) -> Any:
    """Pickles a value into new memory, where its arrays are aligned. Functions get `stand_ins` for
    their globals, by id.
    """
    import cloudpickle

    class Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
        is_stateful = False

        def reducer_override(self, one: object) -> Any:
            self.is_stateful |= may_keep_state(one)
            return refer(one) or super().reducer_override(one)

    text, buffers = io.BytesIO(), list[Any]()
    pickler = Pickler(text, 5, buffer_callback=lambda one: buffers.append(one.raw()))
    pickler.globals_ref.update(stand_ins)
    pickler.dump(value)
    pieces = text.getbuffer(), *buffers
    sizes = [len(one) for one in pieces]
    places = _places(sizes)
    memory = allocate(places[-1])
    struct.pack_into(f"{len(sizes) + 2}q", memory, 0, pickler.is_stateful, len(sizes), *sizes)
    for place, one in zip(places, pieces):
        memoryview(memory)[place : place + len(one)] = one
    return memory


def unpack(memory: Any) -> Any:
    """Its arrays lie in that memory."""
    sizes = struct.unpack_from(f"{struct.unpack_from('q', memory, 8)[0]}q", memory, 16)
    text, *buffers = (memory[place : place + size] for place, size in zip(_places(sizes), sizes))
    return Unpickler(io.BytesIO(text), buffers=buffers).load()


def _new_class(make: Any, kind: type, name: str, bases: Any, *rest: Any) -> Any:
    """cloudpickle 2.2.0 gives a NamedTuple a base from which it can't be made again."""
    return make(kind, name, tuple(tuple if one is NamedTuple else one for one in bases), *rest)


class Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if module.startswith((NAME, NAME_ON_NODES)):
            module = f"{__package__}.{module.rpartition('.')[2]}"
        found = super().find_class(module, name)
        return functools.partial(_new_class, found) if name == "_make_skeleton_class" else found
