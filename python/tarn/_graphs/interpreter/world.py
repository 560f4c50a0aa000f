"""A graph's *world* is one copy of the program's modules, and of the objects that bundles share.

Bundles and results refer to its objects by number. `tarn._graphs.sending` makes it.
"""

import builtins
import enum
import importlib.machinery
import sys
import types
import zlib
from collections.abc import Container
from typing import Any, NoReturn

from . import remaking
from .copying import CACHED, Copier, Recipe, is_unique

PART = 0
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


for _name in *SPECIAL_METHODS, *OPERATORS, *(f"r{one}" for one in OPERATORS):
    setattr(Absent, f"__{_name}__", _use)


def blank(name: str, known_as: list[str]) -> types.ModuleType:
    sys.modules.update(dict.fromkeys(known_as, module := types.ModuleType(name)))
    vars(module)["__builtins__"] = vars(builtins)
    here.spaces.add(id(vars(module)))
    here.modules.update(known_as)
    return module


def fill(space: dict[str, Any], home: int, present: dict[str, Any], absent: Any) -> None:
    """`absent` has the names of each value that is left out, and whether it can be called."""
    space.update(present)
    for names, is_code in absent:
        stand_in = (AbsentCode if is_code else Absent)(Lacking(home, names[0]))
        space.update(dict.fromkeys(names, stand_in))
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


class World:
    """On a node. A process serves one graph at most."""

    def __init__(self) -> None:
        self.objects: list[Any] = []
        self.generators: list[tuple[int, Any]] = []
        self.spaces, self.modules = set[int](), set[str]()
        self.numbers: dict[int, int] = {}  # Of code and constants, by id.
        self.missed: Exception | None = None
        self.has_arrived = False
        self._prints: dict[int, tuple[object, list[int]]] = {}

    def arrive(self, contents: Any) -> None:
        _, self.objects, self.generators = contents
        constants, copier = [], _OnNode(self.modules)
        for number, one in enumerate(self.objects):
            is_module = type(one) is types.ModuleType and id(vars(one)) in self.spaces
            if is_module or id(one) in self.spaces:
                self.numbers[id(one)] = number
            elif is_copied(one, copier, remaking.is_finished):
                self.numbers[id(one)] = number
                constants += [] if is_code(one) else [one]
        for one in constants:
            printer = _Printer(one)
            self._prints[id(one)] = printer.print, printer.within
        self.has_arrived = True

    def number_of(self, value: object) -> int | None:
        """If a result may refer to it."""
        found, seen = [id(value)], {id(value)}
        for one in found:
            if one in self._prints:
                first, within = self._prints[one]
                if _Printer(self.objects[self.numbers[one]]).print != first:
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
