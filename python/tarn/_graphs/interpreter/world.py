"""A graph's *world* is one copy of the program's modules, and of the objects that bundles share.

Bundles and results refer to its objects by number. `tarn._graphs.sending` makes it.
"""

import builtins
import enum
import functools
import importlib.machinery
import itertools
import sys
import types
import zlib
from collections.abc import Container, Mapping, Sequence
from typing import Any, NamedTuple, NoReturn

from . import remaking
from .copying import ATOMS, CACHED, Copier, Recipe, is_unique, space_of

PART = 0
MOST_LISTED_PARTS = 100
DATA = {*ATOMS, dict, list, tuple}
SPECIAL_METHODS = """getattribute setattr delattr getitem setitem delitem bool len iter next
    contains hash eq ne lt le gt ge str repr format index int float complex bytes fspath enter exit
    neg pos abs invert round dir instancecheck subclasscheck""".split()
OPERATORS = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and xor or".split()


class Lacking(Exception):
    """A task has used a global that was left out. It has its module's id, and its name."""


class Absent:
    """Stands for a value that was not sent. Any use of it fails its bundle, even if that is caught."""

    __slots__ = ("error",)

    def __init__(self, error: Exception) -> None:
        object.__setattr__(self, "error", error)


def _use(absent: Absent, *_: object, **__: object) -> NoReturn:
    error: Exception = object.__getattribute__(absent, "error")
    here.missed = here.missed or error
    raise error


class AbsentCode(Absent):
    __slots__ = ()
    __call__ = _use


# A pattern goes by these kinds alone.
@Sequence.register
class AbsentSequence(Absent):
    __slots__ = ()


@Mapping.register
class AbsentMapping(Absent):
    __slots__ = ()


def stand_in_for(value: object) -> type[Absent]:
    if issubclass(type(value), (Sequence, Mapping)):
        return AbsentSequence if issubclass(type(value), Sequence) else AbsentMapping
    return AbsentCode if callable(value) else Absent


for _name in *SPECIAL_METHODS, *OPERATORS, *(f"r{one}" for one in OPERATORS):
    setattr(Absent, f"__{_name}__", _use)


def blank(name: str, known_as: list[str]) -> types.ModuleType:
    sys.modules.update(dict.fromkeys(known_as, module := types.ModuleType(name)))
    vars(module)["__builtins__"] = vars(builtins)
    here.spaces.add(id(vars(module)))
    here.modules.update(known_as)
    return module


def fill(space: dict[str, Any], home: int, present: dict[str, Any], absent: Any) -> None:
    """`absent` has the names of each value that is left out, and the class of its stand-in."""
    space.update(present)
    for names, kind in absent:
        space.update(dict.fromkeys(names, kind(Lacking(home, names[0]))))
    if (name := space["__name__"]) in here.modules and name != "__main__":
        file = space.get("__file__")
        space["__loader__"] = file and importlib.machinery.SourceFileLoader(name, file)
        spec = importlib.machinery.ModuleSpec(name, space["__loader__"], origin=file)
        spec.submodule_search_locations, spec.has_location = space.get("__path__"), bool(file)
        space["__spec__"] = spec


def is_code(value: object) -> bool:
    """Whatever a task does to it, it is the same in a result."""
    return issubclass(type(value), (type, types.ModuleType, enum.Enum, CACHED))


def is_copied(value: Any, copier: Copier, classes: Container[type]) -> bool:
    """Whether it is code or a constant that has travelled by value, as these classes have."""
    kind = type(value)
    if issubclass(kind, type):
        return value in classes
    if kind in (types.FunctionType, CACHED):
        return not copier.is_importable(value)
    return kind is object or (kind in classes and (is_unique(value) or issubclass(kind, enum.Enum)))


class _OnNode(Copier):
    def globals_for(self, function: types.FunctionType) -> dict[str, Any] | None:
        return function.__globals__ if id(function.__globals__) in here.spaces else None


class _Printer(_OnNode):
    """Tells whether a constant has changed. Other constants within it are only listed."""

    def __init__(self, constant: object) -> None:
        super().__init__(here.modules)
        self._constant, self.within = constant, list[int]()
        try:
            self.dump(constant)
            self.print: object = [zlib.crc32(self.text.getbuffer())]
            self.print += [zlib.crc32(one.raw()) for one in self.buffers]
        except Exception:
            self.print = object()

    def persistent_id(self, value: object) -> int | None:
        if issubclass(type(value), Absent):
            return id(value)
        if value is self._constant or id(value) not in here.numbers:
            return None
        self.within.append(id(value))
        return id(value)


@functools.cache
def _has_only_attributes(kind: Any) -> bool:
    is_copied = all(one is object or one in remaking.is_finished for one in kind.__mro__)
    return is_copied and not hasattr(kind, "__slots__")


class _Print(NamedTuple):
    marks: object
    within: list[int]  # The ids of the constants in it.
    held: object = None  # So that the ids among its marks stay their own.


def _print_of(constant: object) -> _Print:
    """A small one is quicker to list than to pickle."""
    parts: list[Any] = [space_of(constant)]
    sizes: list[int] = []
    within: list[int] = []
    kind: Any = type(constant)
    is_small = _has_only_attributes(kind)
    if is_small and ATOMS.issuperset(map(type, atoms := (*parts[0], *parts[0].values()))):
        return _Print(tuple(map(id, atoms)), within, atoms)
    for one in parts:
        if (kind := type(one)) in ATOMS:
            continue
        if id(one) in here.numbers:
            within.append(id(one))
        elif is_small and kind in (dict, list, tuple) and len(parts) + len(one) < MOST_LISTED_PARTS:
            sizes.append(len(one))
            parts += itertools.chain(one, one.values() if kind is dict else ())
        else:
            printer = _Printer(constant)
            return _Print(printer.print, printer.within)
    return _Print((sizes, list(map(id, parts[1:]))), within, parts)


class World:
    """On a node. A process serves one graph at most."""

    def __init__(self) -> None:
        self.objects: list[Any] = []
        self.generators: list[tuple[int, Any]] = []
        self.spaces, self.modules = set[int](), set[str]()
        self.numbers: dict[int, int] = {}  # Of code and constants, by id.
        self.missed: Exception | None = None
        self.has_arrived = False
        self._prints: dict[int, _Print] = {}

    def arrive(self, contents: Any) -> None:
        _, self.objects, self.generators = contents
        constants, copier = [], _OnNode(self.modules)
        classes = set(remaking.is_finished)
        for number, one in enumerate(self.objects):
            is_module = type(one) is types.ModuleType and id(vars(one)) in self.spaces
            if is_module or id(one) in self.spaces:
                self.numbers[id(one)] = number
            elif is_copied(one, copier, classes):
                self.numbers[id(one)] = number
                constants += [] if is_code(one) else [one]
        self._prints = {id(one): _print_of(one) for one in constants}
        self.has_arrived = True

    def number_of(self, value: object) -> int | None:
        """If a result may refer to it."""
        found, seen = [id(value)], {id(value)}
        for one in found:
            if one in self._prints:
                first, within, _ = self._prints[one]
                if _print_of(self.objects[self.numbers[one]]).marks != first:
                    return None
                found += set(within) - seen
                seen.update(within)
        return self.numbers[id(value)]

    def check(self) -> None:
        if self.missed:
            raise self.missed


here = World()


class ResultCopier(_OnNode):
    def __init__(self) -> None:
        super().__init__(here.modules)
        self._numbers: dict[int, int | None] = {}
        if here.has_arrived:
            self.persistent_id = self._stand_in  # type: ignore[assignment]

    def _stand_in(self, value: object) -> tuple[int] | Recipe | None:
        if id(value) not in here.numbers:
            return self.stand_in_for(value)
        if id(value) not in self._numbers:
            self._numbers[id(value)] = here.number_of(value)
        if (number := self._numbers[id(value)]) is None:
            return None
        self.is_stateful = True
        return (number,)
