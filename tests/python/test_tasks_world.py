"""Tasks share one faithful copy of their program's modules and objects."""

import importlib
import pickle
import sys
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask
import numpy as np
import pytest
import tarn
from conftest import new_name
from tarn._graphs import bundling

Module = Callable[[str], Any]


@pytest.fixture
def module(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    """Gives a function that makes and imports one. Its file is gone, so only a copy can serve."""
    monkeypatch.syspath_prepend(tmp_path)
    names = []

    def make(text: str) -> Any:
        names.append(name := f"m{uuid.uuid4().hex}")
        (file := tmp_path / f"{name}.py").write_text(text)
        importlib.invalidate_caches()
        made = importlib.import_module(name)
        file.unlink()
        return made

    yield make
    for name in names:
        del sys.modules[name]


def on_cluster(function: Callable[..., Any], *arguments: Any) -> Any:
    return dask.delayed(function)(*arguments).compute(scheduler=tarn.scheduler)


# Each has a function `answer`.
PROGRAMS = {
    "cells that two closures share": """
def make():
    count = 3
    def add():
        nonlocal count
        count += 1
    return add, lambda: count
add, get = make()
def answer(): return add(), get()
""",
    "hooks of classes": """
SEEN = []
class Meta(type):
    def __new__(kind, name, bases, space, **more):
        SEEN.append(name)
        return super().__new__(kind, name, bases, space, **more)
class Base(metaclass=Meta):
    def __init_subclass__(cls, key): SEEN.append(key)
class First(Base, key=1): pass
class Second(Base, key=2): pass
def answer():
    class Third(Base, key=3): pass
    return SEEN, sorted(one.__name__ for one in Base.__subclasses__())
""",
    "enums": """
import enum
class Planet(enum.Enum):
    EARTH = 5.9, 6.3
    MARS = 0.6, 3.4
    def __init__(self, mass, radius): self.mass, self.radius = mass, radius
class Flag(enum.IntFlag):
    A, B = 1, 2
class Unit(str, enum.Enum):
    K = KELVIN = "K"
Planet.MARS.moons = 2
DAYS = {Planet.EARTH: 365, Flag.A | Flag.B: 3}
def answer():
    return (Planet.MARS.moons, Planet((5.9, 6.3)).radius, DAYS[Planet["EARTH"]], DAYS[Flag(3)],
            Unit("K") is Unit.KELVIN, Unit.K + "!", list(Planet), Flag.B)
""",
    "keys that their class hashes": """
import dataclasses
@dataclasses.dataclass(frozen=True)
class Unit:
    name: str
    scale: float = dataclasses.field(default=1.0)
    def offset(self): return OFFSETS[self]
OFFSETS = {Unit("degC"): 273}
def answer():
    unit = dataclasses.replace(Unit("K"), name="degC")
    return unit.offset(), dataclasses.asdict(unit), dataclasses.fields(unit)[0].default is dataclasses.MISSING
""",
    "types": """
import abc, collections, typing
T, Id = typing.TypeVar("T"), typing.NewType("Id", int)
class Row(typing.TypedDict): name: str
class Sized(typing.Protocol[T]):
    def size(self) -> T: ...
class Base(abc.ABC):
    @abc.abstractmethod
    def size(self): ...
Base.register(dict)
class Slotted:
    __slots__ = "a", "__b"
    def __init__(self): self.a = self.__b = 1
    @property
    def b(self): return self.__b
Pair, ONE = collections.namedtuple("Pair", "a b", defaults=[2]), Slotted()
def answer(): return Row(name="a"), Id(1), isinstance({}, Base), Base.__abstractmethods__, Pair(1), ONE.b, Sized[int].__args__
""",
    "caches": """
import functools
CALLS = []
def note(*given, **named): return CALLS.append(0) or [len(CALLS)]
ALL = [functools.lru_cache(size, typed)(note) for size in (None, 3) for typed in (False, True)]
class Grid:
    @functools.cache
    def area(self): return note()
GRID = Grid()
def ask(): return [(f(1), f((1, 2), "a"), f(1.5, k=2)) for f in ALL], GRID.area()
ask()
def answer():
    before = ask()
    ALL[0].cache_clear()
    return before, ask(), ALL[2].cache_info().currsize
""",
    "a cache of what can't travel": """
import functools
@functools.cache
def numbers(): return (k for k in range(3))
numbers()
def answer(): return list(numbers())
""",
    "arrays": """
import numpy as np
GRID = np.zeros((40, 40), order="F")
ROW, COLUMN = GRID[1], GRID[::-2, 3]
LEFT, RIGHT = (lambda line: (line[:3], line[2:]))(np.zeros(5))
class Tagged(np.ndarray): pass
TAGGED, MASKED = np.ones(2).view(Tagged), np.ma.array([1, 2], mask=[1, 0], hard_mask=True)
TAGGED.units = "K"
def answer():
    ROW[3], LEFT[2], MASKED[0] = 5, 7, 9
    return GRID.sum(), COLUMN.sum(), RIGHT[0], TAGGED.units, MASKED.tolist()
""",
    "numbers and texts that are known by identity": """
import numpy as np
MISSING, MODE = -9999.5, "a long mode"
def answer(fill=MISSING, mode=MODE, gap=np.nan): return fill is MISSING, mode is MODE, gap is np.nan
""",
    "sets": """
class Key: pass
NAMES, KEYS = {f"name{k}" for k in range(300)}, [Key() for _ in range(9)]
NAMES -= {f"name{k}" for k in range(5, 290)}
SOME, FIXED = set(KEYS), frozenset(NAMES)
def answer(): return list(NAMES), [KEYS.index(one) for one in SOME], list(FIXED), NAMES == FIXED
""",
    "sets that their items refer to": """
import copy
class Gauge: pass
NETWORK, FEW = {Gauge() for _ in range(2000)}, frozenset(Gauge() for _ in range(5))
for k, one in enumerate(NETWORK): one.k, one.group = k, NETWORK
for k, one in enumerate(FEW): one.k, one.group = k, FEW
def answer():
    return [[(one.k, one.group is all) for one in all] for all in (NETWORK, FEW)], len(copy.deepcopy(FEW))
""",
    "values that are found by name, and known by their type": """
import sys
class Limit: pass
pair, table, limit, long = (1, 2), {"a": [Limit()]}, Limit(), list(range(5000))
THIS = sys.modules[__name__]
def answer(): return [type(getattr(THIS, name)).__name__ for name in ("pair", "table", "limit", "long")]
""",
    "patterns for values that are found by name": """
pair, long = (1, 2), dict.fromkeys(range(5000))
def answer():
    match globals()["long"]:
        case {7: None}: return type(globals()["pair"]) is tuple
""",
    "names that are computed": """
import sys
TABLE_a, TABLE_b, TABLE_c, TABLE_d = [1], {2: 3}, (4,), [5]
def scheme_1(): return 6
def answer():
    try:
        found = [list(globals()[f"TABLE_{k}"]) for k in "abcd"]
    except Exception:
        found = "a default"
    return found, getattr(sys.modules[__name__], "scheme_" + "1")(), eval("scheme_1()")
""",
    "dispatch and threads' variables": """
import functools, threading
@functools.singledispatch
def size(value): return 0
@size.register
def _(value: list): return len(value)
LOCAL = threading.local()
LOCAL.gain = size([1, 2])
def answer(): return size([1]), size(1), LOCAL.gain
""",
    "a C library": """
import ctypes, numpy as np
class Pair(ctypes.Structure):
    _fields_ = [("quotient", ctypes.c_int), ("rest", ctypes.c_int)]
C, M = ctypes.CDLL("libc.so.6"), ctypes.CDLL("libm.so.6")
C.div.restype = Pair
split = M.modf
split.restype, split.argtypes = ctypes.c_double, [ctypes.c_double, np.ctypeslib.ndpointer(float)]
M.frexp.restype, M.frexp.argtypes = ctypes.c_double, [ctypes.c_double, ctypes.POINTER(ctypes.c_int)]
def answer(): return C.div(7, 2).rest, split(2.5, np.zeros(1)), M.frexp(8, ctypes.c_int())
""",
    "an object that needs later globals": """
ALL = []
class Model:
    def __reduce__(self): return Model, ()
    def __init__(self): self.gain = GAINS[0]
GAINS = [4]
ALL.append(Model())
def answer(): return ALL[0].gain
""",
    "many objects, and one that is made from an array": """
import numpy as np
class Station:
    def __init__(self, heights): self.heights = heights
class Profile(Station):
    def __reduce__(self): return Profile, (self.heights,)
ALL = [Profile(np.ones(2)), *map(Station, range(20_000))]
def answer(): return ALL[0].heights.sum(), ALL[-1].heights
""",
    "objects that their classes make in their own ways": """
import typing
P = typing.ParamSpec("P")
class Settings:
    only = None
    def __new__(cls):
        cls.only = cls.only or super().__new__(cls)
        return cls.only
class Options(dict):
    def __init__(self): self.__dict__ = self
Settings().gain, OPTIONS = 9, Options()
def answer(_: typing.Callable[P, int] = None): return OPTIONS.update(a=Settings().gain) or OPTIONS.a
""",
    "a part of a package": """
import xml.dom.minidom
def answer(): return xml.dom.minidom.parseString("<a/>").firstChild.tagName
""",
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_task_gives_its_programs_answer(module: Module, name: str) -> None:
    answer = module(PROGRAMS[name]).answer
    assert on_cluster(answer) == answer()


UNITS = """
AUTO, GAIN = object(), 1
class Unit:
    def __init__(self): self.powers = {"m": 1}
    def gain(self): return GAIN
METRE, LOG = Unit(), []
def squared(unit):
    unit.powers["m"] *= 2
    return unit
"""


def test_constants_stay_themselves_between_bundles_and_in_results(module: Module) -> None:
    units = module(UNITS)
    constants = units.AUTO, units.METRE, units.Unit, units.squared, units
    passed = [dask.delayed(lambda *all: all)(*constants) for _ in range(2)]
    both = dask.delayed(lambda a, b: (a, a == b, a[1] is units.METRE))(*passed)
    assert both.compute(scheduler=tarn.scheduler) == (constants, True, True)


def test_a_result_has_what_its_task_changed_and_changes_nothing(module: Module) -> None:
    units = module(UNITS)
    method, changed = units.Unit.gain, on_cluster(units.squared, units.METRE)
    assert (changed.powers, units.METRE.powers) == ({"m": 2}, {"m": 1})
    made = on_cluster(lambda: units.__dict__.update(GAIN=5) or (lambda: units.GAIN))
    units.GAIN = 3
    assert (type(changed), units.Unit.gain, changed.gain(), made()) == (units.Unit, method, 3, 3)


def test_an_argument_shares_what_it_holds_with_its_module(module: Module) -> None:
    units = module(UNITS)
    (holder := units.Unit()).log = units.LOG
    assert on_cluster(lambda one: one.log.append(1) or units.LOG, holder) == [1]


def test_an_installed_modules_constants_stay_themselves(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (site := tmp_path / "site-packages").mkdir()
    (site / f"{(name := 'm' + uuid.uuid4().hex)}.py").write_text(UNITS)
    monkeypatch.syspath_prepend(site)
    units = importlib.import_module(name)

    def task(marker: object, unit: Any) -> Any:
        return marker is units.AUTO, unit is units.METRE, unit.powers["m"]

    assert on_cluster(task, units.AUTO, units.METRE) == (True, True, 1)
    assert on_cluster(lambda *all: task(*all)[::2], object(), units.squared(units.METRE)) == (
        False,
        2,
    )


def test_a_task_can_import_and_pickle(module: Module, tmp_path: Path) -> None:
    units = module(UNITS)
    units.GAIN, name = 2, units.__name__
    (tmp_path / "not_yet_imported.py").write_text(f"from {name} import METRE")

    def task() -> Any:
        unit = importlib.import_module("not_yet_imported").METRE
        return pickle.loads(pickle.dumps(unit)).gain()

    assert on_cluster(task) == 2


def test_only_what_tasks_use_travels(module: Module, monkeypatch: pytest.MonkeyPatch) -> None:
    lab = module("def size(name): return len(globals()[name]) if name else 0")
    lab.large, lab.handle = np.zeros(1 << 20), tarn.create(new_name(), (1,))
    lab.stream = (k for k in "a")
    pickled, sizes = bundling.pickled, list[int]()

    def measured(*arguments: Any) -> Any:
        sizes.append(sum(map(len, (found := pickled(*arguments))[1])))
        return found

    monkeypatch.setattr(bundling, "pickled", measured)
    assert on_cluster(lab.size, "") == 0 and sizes[0] < 1 << 20
    assert on_cluster(lab.size, "large") == 1 << 20
    for name, words in ("handle", "can't use an array"), ("stream", "generator.*within the task"):
        with pytest.raises(TypeError, match=words):
            on_cluster(lab.size, name)
