"""Gives installed packages on a node the options that the program has set in them.

An option is a number, a text or a tuple of those: a module's global, or an entry of a small dict or
a public attribute that one holds. Its default is a literal, and the package's own code changes it
only to what a caller asks for. Any other state may stand for something that the node lacks, as the
flag of a library's start does, so it stays as an import leaves it.
"""

import collections
import contextlib
import dis
import functools
import inspect
import itertools
import pickle
import sys
import types
from collections.abc import Iterator
from typing import Any

from .copying import STATELESS, codes_in, space_of

SCALARS = {type(None), bool, int, float, complex, str}
OF_NUMPY = {"bool", "bool_", "int32", "int64", "float32", "float64"}
# Tasks get their settings by other means.
LEFT_OUT = {*STATELESS, *sys.stdlib_module_names, "numba", "llvmlite"}
MOST_ENTRIES, MOST_DEPTH, LONGEST_TEXT = 100, 2, 1024
CODE = {types.FunctionType, types.BuiltinFunctionType, types.ModuleType, property}


def _is_plain(value: Any) -> bool:
    if type(value) is tuple:
        return len(value) < MOST_ENTRIES and all(map(_is_plain, value))
    if (kind := type(value)) in SCALARS:
        return kind is not str or len(value) < LONGEST_TEXT
    return kind.__name__ in OF_NUMPY and kind.__module__ == "numpy"


def _are_same(a: Any, b: Any) -> bool:
    return type(a) is type(b) and bool(a == b or (a != a and b != b))


def _entry_of(holder: Any, key: str) -> Any:
    return (holder if type(holder) is dict else space_of(holder)).get(key)


def _set(holder: Any, key: str, value: object) -> None:
    if issubclass(type(holder), type):
        type.__setattr__(holder, key, value)
    else:
        (holder if type(holder) is dict else space_of(holder))[key] = value


def _entries_of(value: Any, home: str) -> dict[Any, Any]:
    """`home` is the module in which it was found. A class counts only in its own."""
    if (kind := type(value)) is dict:
        return value if len(value) < MOST_ENTRIES else {}
    if issubclass(kind, type):
        entries = vars(value) if vars(value).get("__module__") == home else {}
    elif kind is types.SimpleNamespace or str(kind.__module__).partition(".")[0] not in LEFT_OUT:
        entries = space_of(value)
    else:
        return {}
    return {k: one for k, one in list(entries.items()) if type(k) is str and k[:1] != "_"}


def _flattened(entries: dict[Any, Any], home: str, depth: int) -> dict[str, Any]:
    found = {}
    for key, value in list(entries.items()):
        if type(value) in CODE or type(key) is not str or key[:2] == "__":
            continue
        if _is_plain(value):
            found[key] = value
        elif depth and (within := _entries_of(value, home)):
            found[key] = _flattened(within, home, depth - 1)
    return found


def of_program(installed: tuple[str, ...]) -> dict[str, bytes]:
    """What may be options, by module."""
    return {
        name: pickle.dumps(_flattened(space, name, MOST_DEPTH))
        for name, module in list(sys.modules.items())
        if name.partition(".")[0] not in LEFT_OUT
        and (space := space_of(module)).get("__name__") == name
        and str(space.get("__file__")).startswith(installed)
    }


@functools.cache
def _code_of(module: str) -> list[types.CodeType]:
    """The module's own comes first."""
    with contextlib.suppress(AttributeError, ImportError, KeyError):
        return list(codes_in(space_of(sys.modules[module])["__loader__"].get_code(module)))
    return []


def _stores_in(steps: list[dis.Instruction]) -> Iterator[tuple[Any, dis.Instruction]]:
    """The name or constant key of each, with the instruction before it."""
    for before, step in itertools.pairwise(steps):
        if step.opname in ("STORE_NAME", "STORE_GLOBAL", "STORE_ATTR"):
            yield step.argval, before
        elif step.opname == "STORE_SUBSCR" and before.opname == "LOAD_CONST":
            yield before.argval, before


def _keeps_state_in(code: types.CodeType, name: str, now: object, plain: set[str]) -> bool:
    """Whether the function sets it, and not just as its caller asks. `plain` may be options."""
    steps = [one for one in dis.get_instructions(code) if one.opname != "EXTENDED_ARG"]
    stores = list(_stores_in(steps))
    if all(key != name for key, _ in stores):
        return False
    own = {"self", "cls"}
    given, uses = set(), collections.Counter[object]()  # By line.
    for step in steps:
        line = step.positions and step.positions.lineno
        names = step.argval if type(step.argval) is tuple else [step.argval]
        if "LOAD_FAST" in step.opname and not own.issuperset(names):
            given.add(line)
        uses[line] += step.argval == name
    lines = {step.positions and step.positions.lineno for key, step in stores if key == name}
    is_asked = lines <= given and not own.issuperset(code.co_varnames[: code.co_argcount])
    has_calls = any("CALL" in step.opname for step in steps)
    is_tested = any(uses[line] > (line in lines) for line in (given if is_asked else uses))
    # With None for a default, the package may call the function itself, to start something.
    may_start = has_calls and (not is_asked or now is None)
    return is_tested or may_start or any(key not in plain for key, _ in stores)


class Options:
    """On a node. It has none until the graph's world has come."""

    def __init__(self) -> None:
        self.wanted: dict[str, bytes] = {}
        self._applied: list[tuple[Any, str, object, object]] = []  # With the default and the value.

    @contextlib.contextmanager
    def importing(self, module: str) -> Iterator[None]:
        """A module that the program has is built from the defaults, as it mostly was there."""
        held = [
            one for one in self._applied if module in self.wanted and _entry_of(*one[:2]) is one[3]
        ]
        for holder, key, default, _ in held:
            _set(holder, key, default)
        try:
            yield
        finally:
            for holder, key, _, value in held:
                _set(holder, key, value)

    def apply(self) -> None:
        """To each module once, when no import is under way."""
        due = {name: self.wanted.pop(name) for name in list(self.wanted) if name in sys.modules}
        for name, wanted in due.items():
            module = sys.modules[name]
            self._apply_to(module, space_of(module), pickle.loads(wanted), name)

    def _apply_to(
        self, holder: Any, own: dict[Any, Any], wanted: dict[str, Any], home: str
    ) -> None:
        plain = {key for key, value in wanted.items() if type(value) is not dict}
        is_global = holder is sys.modules[home]
        has_grown = not is_global and any(
            _is_plain(own[key]) for key in own.keys() - plain if str(key)[:2] != "__"
        )
        for key in [one for one in wanted if one in own]:
            if type(value := wanted[key]) is dict:
                self._apply_to(own[key], _entries_of(own[key], home), value, home)
            elif _is_plain(own[key]) and not _are_same(own[key], value):
                if not has_grown and self._is_option(key, own[key], home, is_global, plain):
                    self._applied.append((holder, key, own[key], value))
                    _set(holder, key, value)

    def _is_option(self, key: str, now: Any, home: str, is_global: bool, plain: set[str]) -> bool:
        package = home.partition(".")[0]
        modules = [one for one in list(sys.modules) if one.partition(".")[0] == package]
        codes = [code for one in modules for code in _code_of(one)]
        if is_global:
            steps = [one for code in _code_of(home)[:1] for one in dis.get_instructions(code)]
            steps = [one for one in steps if one.opname != "EXTENDED_ARG"]
            made = [one.opname for name, one in _stores_in(steps) if name == key]
            is_literal = made in (["LOAD_CONST"], ["LOAD_SMALL_INT"])
            is_literal |= made == ["IMPORT_FROM"] and any(
                _are_same(now, one[2]) for one in self._applied
            )
            if made in (["UNPACK_SEQUENCE"], ["STORE_NAME"]):  # As in `a, b = 0, 1`.
                is_literal = any(
                    type(one) is tuple and now in one for one in _code_of(home)[0].co_consts
                )
        else:
            is_literal = type(now) is int and 0 <= now < 256
            is_literal |= any(now in code.co_consts for code in codes)
        functions = [
            code
            for code in codes
            if (key in code.co_names or key in code.co_consts)
            and code.co_flags & inspect.CO_OPTIMIZED
            and (is_global or code.co_name != "__init__")
        ]
        return is_literal and not any(_keeps_state_in(code, key, now, plain) for code in functions)


options = Options()
