"""Makes a graph's world, as interpreter/world.py describes it.

Every module of the program's is in it, with its numbers and short texts. One that tasks
reach has its small tables too, and all but its large arrays if they look attributes up. Any other
global is sent if their code names it. If a task uses one more, the graph runs again with that too.
"""

import collections
import contextlib
import dis
import functools
import math
import operator
import pickle
import sys
import types
from collections.abc import Iterator
from importlib.util import resolve_name
from typing import Any

import numpy as np

from tarn._array import Array
from tarn._graphs import compiling
from tarn._graphs.generators import Originals
from tarn._graphs.interpreter import copying, pickling, remaking, world
from tarn._graphs.interpreter.copying import ATOMS, Copier, Recipe, may_keep_state, space_of
from tarn._graphs.own_code import OwnCode
from tarn._lazy import LazyArray

Needed = list[tuple[int, str]]  # As world.Lacking gives them.

MOST_UNASKED_BYTES = 4096
MOST_SINGLE_MISSES = 2  # In one module. Then all of it is sent, but for large arrays.
TEXTS, SETS = {str, bytes}, {set, frozenset}
LARGE_BYTES = 1 << 20
LEFT_OUT = "__builtins__ __loader__ __spec__ __warningregistry__ __path__".split()
LOOKING_UP = {"getattr", "vars", "__dict__", "attrgetter", "getmembers"}
ASKED_BY_PYTHON = "__all__", "__getattr__", "__dir__"


@functools.lru_cache(4096)
def _imports_in(code: types.CodeType) -> list[str]:
    """Each begins with a dot for each of its levels."""
    found = []
    for one in copying.codes_in(code):
        steps = [step for step in dis.get_instructions(one) if step.opname != "EXTENDED_ARG"]
        for level, parts, step in zip(steps, steps[1:], steps[2:]):
            if step.opname == "IMPORT_NAME":
                found.append(name := "." * level.argval + step.argval)
                found += [name + "." * bool(step.argval) + part for part in parts.argval or ()]
    return found


def _has_no_hooks(kind: type) -> bool:
    hooks = {"__slots__", "__new__", "__getstate__", "__getnewargs__", "__getnewargs_ex__"}
    hooks |= {"__getattribute__", "__setstate__"}
    return all(one in remaking.tokens and hooks.isdisjoint(vars(one)) for one in kind.__mro__[:-1])


def _is_large(value: object) -> bool:
    return type(value) is np.ndarray and value.nbytes > LARGE_BYTES


def _rank_of(value: object) -> int:
    """To unpickle an object may run code, which may need other globals."""
    kind = type(value)
    return 0 if issubclass(kind, types.ModuleType) else 1 if kind is types.FunctionType else 2


class _Space:
    """The globals of a module, or of code that has none."""

    def __init__(self, live: dict[str, Any], known_as: list[str]) -> None:
        self.live, self.contents = live, dict(live)
        self.module = Recipe(world.blank, str(live.get("__name__")), known_as)
        self.wanted: set[str] = set()
        self.has_code = False
        self.is_reached = False  # Tasks may have its module, and so ask for any attribute.


class Sender(Copier):
    """In the program. What can't travel fails only a task that uses it."""

    def __init__(self, sending: "Sending", is_in_band: bool = False) -> None:
        super().__init__(sending.own.modules, is_in_band)
        self.sending = sending
        self.generators: list[tuple[int, Any]] = []  # It fills as it pickles.
        self._are_records: dict[type, bool] = {}

    def globals_for(self, function: types.FunctionType) -> dict[str, Any] | None:
        return function.__globals__ if self.sending.add_function(function) else None

    def reduction_of(self, value: Any) -> Any:
        kind = type(value)
        if (number := self.sending.originals.number_of(value)) is not None:
            self.generators.append((number, value))
            self.is_stateful = True
        if issubclass(kind, (Array, LazyArray)):
            return self._of_absent(
                value,
                "a task on the cluster can't use an array by itself. Give it the array's chunks, "
                "from tarn.open_dataset(name, chunks=...) or .chunk(), or values from tarn.load()",
            )
        if why := compiling.why_outdated(value):
            return self._of_absent(value, why)
        try:
            return self.sending.own.reduction_of(value) or super().reduction_of(value)
        except (TypeError, ValueError, NotImplementedError, pickle.PickleError) as error:
            return self._of_absent(
                value,
                f"a task uses a {kind.__module__}.{kind.__name__} of your program's, which can't "
                f"be sent to the nodes ({error}). Make or open it within the task",
            )

    def _is_record(self, value: Any) -> bool:
        """Whether it is of a class that has been copied before, and its attributes are all of it."""
        if (kind := type(value)) not in self._ordinary:
            return False
        if kind not in self._are_records:
            self._are_records[kind] = _has_no_hooks(kind)
        return self._are_records[kind]

    def _of_absent(self, value: object, why: str) -> copying.Reduction:
        self.is_stateful = True
        return world.stand_in_for(value), (TypeError(why),)


class _Scout(Sender):
    """Finds what is in the world."""

    def persistent_id(self, value: Any) -> int | None:
        if (meet := self.sending.meet)(value):
            return 0
        # Small records may come by the thousand, and are quicker to list than to pickle.
        if self._is_record(value) and not meet(space := vars(value)):
            if ATOMS.issuperset(map(type, parts := [*space, *space.values()])):
                self.sending.members.update((id(one), one) for one in parts if type(one) in TEXTS)
                return 0
        return None


class _WorldCopier(Sender):
    keeps_layouts = True

    def __init__(self, sending: "Sending") -> None:
        super().__init__(sending)
        self._special = {*sending.stand_ins, id(np.nan), id(math.nan)}

    def persistent_id(self, value: object) -> Recipe | None:
        """It is called for every object, down to each number."""
        if id(value) not in self._special and type(value) not in SETS:
            return None
        return self.sending.stand_ins.get(id(value)) or self.stand_in_for(value)

    def reducer_override(self, value: Any) -> Any:
        if self._is_record(value):
            return object.__new__, (type(value),), vars(value) or None
        return super().reducer_override(value)


class Sending:
    """Bundles `add` to it. Once it has been explored, they can refer to its members."""

    def __init__(self, own: OwnCode, originals: Originals, needed: Needed) -> None:
        self.own, self.originals, self._needed = own, originals, needed
        self.objects: list[Any] = []
        self.members: dict[int, Any] = {}
        self.stand_ins: dict[int, Recipe] = {}
        self._numbers: dict[int, int] = {}
        self._spaces: dict[int, _Space] = {}
        self._waiting: list[Any] = []
        self._words: set[str] = set()  # Those that tasks may ask a module for.
        self._views = collections.defaultdict[int, list[Any]](list)  # By their owner.
        self._classes: list[type] = []
        names = collections.defaultdict[int, list[str]](list)
        for name, module in own.modules.items():
            names[id(module)].append(name)
        for known_as in names.values():
            self._add_module(own.modules[known_as[0]], known_as)
        self._globals = {id(one) for s in self._spaces.values() for one in s.contents.values()}

    def _add_space(self, live: dict[str, Any], known_as: list[str]) -> _Space:
        if id(live) not in self._spaces:
            self._spaces[id(live)] = space = _Space(live, known_as)
            self.stand_ins[id(live)] = Recipe(vars, space.module)
            self.members[id(live)] = live
            self.number_of(live)
            misses = [name for home, name in self._needed if home == id(live)]
            for name, value in space.contents.items():
                is_with_all = len(misses) > MOST_SINGLE_MISSES and not _is_large(value)
                if name in misses or name in ASKED_BY_PYTHON or is_with_all:
                    self._want(space, name)
        return self._spaces[id(live)]

    def _add_module(self, module: types.ModuleType, known_as: list[str]) -> _Space:
        space = self._add_space(space_of(module), known_as)
        self.stand_ins[id(module)], self.members[id(module)] = space.module, module
        self.number_of(module)
        return space

    def _want(self, space: _Space, name: str) -> None:
        if name in space.contents and name not in space.wanted and name not in LEFT_OUT:
            space.wanted.add(name)
            self.add(value := space.contents[name])
            is_number = type(value) is float or (type(value) is int and not -5 <= value <= 256)
            if is_number and value is not np.nan and value is not math.nan:
                # Code may know it by its identity, which a pickle doesn't keep.
                self.stand_ins.setdefault(id(value), Recipe(pickle.loads, pickle.dumps(value)))

    def add(self, value: object) -> None:
        self._waiting.append(value)

    def add_function(self, function: types.FunctionType) -> bool:
        """Gives whether its globals are the world's."""
        live, (named, words) = function.__globals__, copying.names_in(function.__code__)
        self._words |= words
        if id(live) not in self._spaces:
            is_installed = space_of(sys.modules.get(str(live.get("__name__")))) is live
            if is_installed or not may_keep_state(function):
                return False
        space = self._add_space(live, [])
        space.has_code = True
        for name in named:
            self._want(space, name)
        for name in _imports_in(function.__code__):
            with contextlib.suppress(ImportError):
                name = resolve_name(name, live.get("__package__"))
            while name:
                self._waiting += [self.own.modules[name]] if name in self.own.modules else []
                name = name.rpartition(".")[0]
        return True

    def belongs(self, value: object) -> bool:
        """Whether a bundle's object is to be the world's, even if no other bundle has it."""
        is_named = world.is_code(value) or id(value) in self._globals or type(value) is object
        return is_named and may_keep_state(value)

    def meet(self, value: Any) -> bool:
        """Notes a member. Gives whether there is nothing to find within it."""
        kind = type(value)
        if kind in ATOMS and kind not in (str, bytes) and id(value) not in self.stand_ins:
            return True
        if issubclass(kind, types.ModuleType) and (
            id(value) in self.stand_ins
            or sys.modules.get(space_of(value).get("__name__", "")) is not value
        ):
            self._add_module(value, []).is_reached = True
        elif id(value) not in self.members:
            self.members[id(value)] = value
            if kind is np.ndarray and (owner := copying.owner_of(value)) is not None:
                self._views[id(owner)].append(value)
            if issubclass(kind, type):
                self._classes.append(value)
        is_numbers = kind is np.ndarray and not value.dtype.hasobject
        return kind in ATOMS or is_numbers or id(value) in self.stand_ins

    def _implied(self) -> Iterator[object]:
        for space in list(self._spaces.values()):
            is_open = space.is_reached and space.live.get("__name__") != "__main__"
            is_whole = is_open and not self._words.isdisjoint(LOOKING_UP)
            for name, value in space.contents.items() if space.is_reached or space.has_code else ():
                is_asked = space.is_reached and name in self._words
                is_small = (
                    type(value) not in ATOMS and name[:1] != "_" and copying.is_data(value, 2)
                )
                if is_asked or is_small or (is_whole and not _is_large(value)):
                    self._want(space, name)
        if "__subclasses__" in self._words:
            for kind in [one for one in self._classes if one in remaking.tokens]:
                yield from type.__subclasses__(kind)
        for views in self._views.values():
            if 1 < len(views) and views[0].base.nbytes <= 2 * sum(one.nbytes for one in views):
                yield views[0].base

    def explore(self) -> None:
        scout = _Scout(self)
        self._waiting.append(None)
        while self._waiting:
            while self._waiting:
                scout.dump(self._waiting.pop())
                scout.text.seek(0)
            self._waiting += [one for one in list(self._implied()) if id(one) not in self.members]
        classes = set(remaking.tokens)
        for one in [one for one in self.members.values() if type(one) not in world.DATA]:
            if world.is_copied(one, scout, classes):
                self.number_of(one)

    def number_of(self, member: object) -> int:
        if id(member) not in self._numbers:
            self._numbers[id(member)] = len(self.objects)
            self.objects.append(member)
        return self._numbers[id(member)]

    def _steps(self) -> list[Recipe]:
        """Globals are set in the order in which the program first set them, as far as can be."""
        steps, later = [], []
        for home, space in self._spaces.items():
            present, absent = {}, dict[int, tuple[list[str], type]]()
            if "__path__" in space.contents:
                present["__path__"] = list(space.contents["__path__"])
            for name, value in space.contents.items():
                if name in LEFT_OUT:
                    continue
                is_small = type(value) in ATOMS and sys.getsizeof(value) < MOST_UNASKED_BYTES
                if is_small or id(value) in self.stand_ins:
                    present[name] = value
                    continue
                absent.setdefault(id(value), ([], world.stand_in_for(value)))[0].append(name)
                if id(value) in self.members:
                    rank = _rank_of(value), (home, name) not in self._needed
                    later.append((rank, Recipe(operator.setitem, space.live, name, value)))
            steps.append(Recipe(world.fill, space.live, home, present, list(absent.values())))
        return steps + [step for _, step in sorted(later, key=operator.itemgetter(0))]

    def packed(self) -> bytes:
        copier = _WorldCopier(self)
        copier.owners = self.members
        contents = self._steps(), self.objects, copier.generators
        return bytes(pickling.pack(contents, bytearray, copier))
