"""Has a task that imports one of the program's own modules get what the program has.

Such a module is run from its source, and then given the program's values. Its functions must turn
out to be the program's. This file travels with the tasks, so it imports nothing of Tarn's.
"""

import contextlib
import importlib.util
import inspect
import marshal
import pickle
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

import cloudpickle

# For each name: a function's code, or a class's own State, or a value's pickle.
State = dict[str, tuple[str, Any]]


def _function_in(value: Any) -> Any:
    with contextlib.suppress(Exception):
        inner = value.fget if isinstance(value, property) else value
        inner = inspect.unwrap(inner) if callable(inner) or type(inner) is classmethod else None
        if isinstance(inner, types.FunctionType):
            return inner
    return None


def _pickled(value: Any) -> bytes | None:
    for dumps in pickle.dumps, cloudpickle.dumps:
        with contextlib.suppress(Exception):
            return bytes(dumps(value))
    return None


def _members_of(holder: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(holder, types.FunctionType):
        yield from ((name, getattr(holder, name)) for name in ("__defaults__", "__kwdefaults__"))
    for name, value in list(vars(holder).items()):
        # Python keeps its own records under such names, as `enum` does.
        if not (name.startswith("_") and name.endswith("_")) or _function_in(value):
            yield name, value


def _state_of(holder: Any, module: str, within: tuple[int, ...] = ()) -> State:
    state: State = {}
    within = *within, id(holder)
    for name, value in _members_of(holder):
        function = _function_in(value)
        if isinstance(value, types.ModuleType) or id(function or value) in within:
            state[name] = "value", None
        elif function and function.__module__ == module:
            own = _state_of(function, module, within)
            state[name] = "function", (marshal.dumps(function.__code__), own)
        elif isinstance(value, type) and value.__module__ == module:
            state[name] = "class", _state_of(value, module, within)
        else:
            state[name] = "value", _pickled(value)
    return state


def _restore(holder: Any, state: State, module: str) -> None:
    found = dict(_members_of(holder))
    for name in found.keys() - state.keys():
        delattr(holder, name)
    for name, (kind, wanted) in state.items():
        value = found.get(name)
        if kind == "value":
            if wanted is not None and (name not in found or _pickled(value) != wanted):
                setattr(holder, name, pickle.loads(wanted))
        elif kind == "class" and isinstance(value, type):
            _restore(value, wanted, module)
        elif kind == "function" and _has_code(function := _function_in(value), wanted[0]):
            _restore(function, wanted[1], module)
        else:
            raise RuntimeError(
                f"a task imports {module}, whose file does not give the {name} that your program "
                f"has. Reload the module, or import it outside the task's function"
            )


def _has_code(function: Any, code: bytes) -> bool:
    return function is not None and function.__code__ == marshal.loads(code)


class OwnModules:
    """A finder and loader. Of the modules `names`, it can load those that are `sent`."""

    def __init__(self, names: Iterable[str], sent: Iterable[str]) -> None:
        self._names = set(names)
        self._sent = {name: self._described(name) for name in self._names.intersection(sent)}
        self._unrestored: list[types.ModuleType] = []
        self._depth = 0
        self.missing: str | None = None  # One that a task has asked for in vain.

    @staticmethod
    def _described(name: str) -> tuple[str, Any, bytes, State]:
        module = sys.modules[name]
        with open(path := str(module.__file__), "rb") as file:
            return path, vars(module).get("__path__"), file.read(), _state_of(module, name)

    def find_spec(self, name: str, *_: object) -> Any:
        if name not in self._names:
            return None
        if name not in self._sent:
            self.missing = name
            raise ImportError(f"{name} was not sent with the tasks")
        path, folders, *_rest = self._sent[name]
        loader: Any = self
        return importlib.util.spec_from_file_location(
            name, path, loader=loader, submodule_search_locations=folders
        )

    def create_module(self, spec: object) -> None:
        return None

    def exec_module(self, module: types.ModuleType) -> None:
        path, _, source, _ = self._sent[module.__name__]
        self._depth += 1
        try:
            exec(compile(source, path, "exec", dont_inherit=True), vars(module))
        finally:
            self._depth -= 1
        # In the program too, they were changed only after those that import them had run.
        self._unrestored.append(module)
        while self._unrestored and not self._depth:
            one = self._unrestored.pop(0)
            _restore(one, self._sent[one.__name__][3], one.__name__)
