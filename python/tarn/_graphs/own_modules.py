"""Has a task that imports one of the program's own modules get what the program has.

Such a module is run from its source, and then given the program's values. Its functions must turn
out to be the program's. This file travels with the tasks, as does all of Tarn's that it uses.
"""

import contextlib
import importlib.util
import inspect
import io
import marshal
import pickle
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import cloudpickle

from tarn._graphs.generators import global_generators

# For each name: a function's code and State, or a class's State, or a value's pickle.
State = dict[str, tuple[str, Any]]


class ClassWouldExistTwice(RuntimeError):
    """The message begins with its module's name."""


def _copied_classes() -> Any:
    """Those that have come by value, with a task."""
    return cloudpickle.cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID


def _places_in(holder: Any) -> Iterator[tuple[str, Any, str]]:
    """The name of each of its values, and the object and attribute that have it."""
    if isinstance(holder, types.FunctionType):
        yield from ((name, holder, name) for name in ("__defaults__", "__kwdefaults__"))
        for name, cell in zip(holder.__code__.co_freevars, holder.__closure__ or ()):
            yield f"variable {name}", cell, "cell_contents"
    for name, value in list(vars(holder).items()):
        # Python keeps its own records under such names, as `enum` does.
        if not (name.startswith("_") and name.endswith("_")) or inspect.isfunction(value):
            yield name, holder, name


def _value_at(holder: Any, attribute: str) -> Any:
    with contextlib.suppress(ValueError):  # A cell may be empty.
        own = getattr(holder, "__dict__", {})
        return own[attribute] if attribute in own else getattr(holder, attribute, None)


class _Contents:
    """Goes through one module, in the order of its definitions.

    A generator of random numbers leaves the program by `send`, and reaches a task by `receive`.
    """

    def __init__(
        self,
        module: types.ModuleType,
        own: set[str],
        send: Callable[[Any], Any] = lambda _: None,
        receive: Callable[[Any], Any] = lambda _: None,
    ) -> None:
        self._module, self._own, self._send, self._receive = module, own, send, receive
        self._earlier: dict[int, str] = {}  # The globals so far, which later values may share.
        self._replaced: dict[str, object] = {}  # What the file gave for those that differed.

    def _note(self, holder: Any, name: str, value: object) -> None:
        if holder is self._module and not isinstance(
            value, str | bytes | int | float | tuple | None
        ):
            self._earlier.setdefault(id(value), name)

    def _function_in(self, value: Any) -> Any:
        def is_own(one: Any) -> bool:
            return inspect.isfunction(one) and one.__globals__.get("__name__") in self._own

        with contextlib.suppress(Exception):
            inner = value.fget if isinstance(value, property) else value
            if callable(inner) or type(inner) is classmethod:
                inner = inspect.unwrap(inner, stop=is_own)
            return inner if is_own(inner) else None

    def _pickled(self, value: Any) -> tuple[bytes, list[str]] | None:
        """And the earlier globals that it refers to."""
        named: dict[int, object] = {id(one): k for k, one in enumerate(global_generators())}
        shared: list[str] = []

        def name_of(one: object) -> object:
            if isinstance(one, types.ModuleType):
                return (one.__name__,)
            if id(one) in self._earlier:
                shared.append(self._earlier[id(one)])
            elif sent := self._send(one):
                return [sent]
            return self._earlier.get(id(one), named.get(id(one)))

        for base in pickle.Pickler, cloudpickle.CloudPickler:
            kind = type("Pickler", (base,), {"persistent_id": lambda _, one: name_of(one)})
            with contextlib.suppress(Exception):
                kind(file := io.BytesIO()).dump(value)
                return file.getvalue(), shared
        return None

    def _unpickled(self, text: bytes) -> Any:
        def named(_: object, name: Any) -> Any:
            if isinstance(name, tuple):
                return importlib.import_module(*name)
            if isinstance(name, list):
                return self._receive(*name)
            return global_generators()[name] if isinstance(name, int) else vars(self._module)[name]

        kind = type("Unpickler", (pickle.Unpickler,), {"persistent_load": named})
        return kind(io.BytesIO(text)).load()

    def state_of(self, holder: Any, within: tuple[int, ...] = ()) -> State:
        state: State = {}
        within = *within, id(holder)
        for name, *place in _places_in(holder):
            function = self._function_in(value := _value_at(*place))
            is_global = holder is self._module
            is_imported = function and is_global and function.__module__ != holder.__name__
            if id(function or value) in within:
                state[name] = "value", None
            elif function and not is_imported and (is_global or id(value) not in self._earlier):
                own = self.state_of(function, within)
                # Another name for one of its functions may be the program's choice, not the file's.
                usual = function.__qualname__
                is_alias = is_global and usual != name and vars(holder).get(usual) is value
                chosen = is_alias and self._pickled(value)
                state[name] = "function", (marshal.dumps(function.__code__), own, chosen)
            elif isinstance(value, type) and value.__module__ == self._module.__name__:
                state[name] = "class", self.state_of(value, within)
            else:
                state[name] = "value", self._pickled(value)
            self._note(holder, name, value)
        return state

    def restore(self, holder: Any, state: State) -> None:
        places = {name: (owner, attribute) for name, owner, attribute in _places_in(holder)}
        for name in places.keys() - state.keys():
            delattr(*places[name])
        for name, (kind, wanted) in state.items():
            value = _value_at(*(place := places.get(name, (holder, name))))
            own = self._function_in(value) if kind == "function" else None
            if kind == "function" and wanted[2] and not _has_code(own, wanted[0]):
                kind, wanted = "value", wanted[2]
            if kind == "value":
                is_fixed = not wanted or type(value) is holder  # As a member of an `enum` is.
                if not is_fixed and (name not in places or not self._is_as(value, wanted)):
                    setattr(*place, self._unpickled(wanted[0]))
                    self._note(holder, name, _value_at(*place))
                    self._replaced.update({name: value} if holder is self._module else {})
            elif kind == "class" and isinstance(value, type):
                self.restore(value, wanted)
            elif kind == "function" and _has_code(own, wanted[0]):
                self.restore(own, wanted[1])
            else:
                raise RuntimeError(
                    f"a task imports {self._module.__name__}, whose file does not give the {name} "
                    f"that your program has. Reload it, or import it outside the task's function"
                )
            self._note(holder, name, value)

    def _is_as(self, value: Any, wanted: tuple[bytes, list[str]]) -> bool:
        return self._pickled(value) == wanted and self._replaced.keys().isdisjoint(wanted[1])


def _has_code(function: Any, code: bytes) -> bool:
    return function is not None and function.__code__ == marshal.loads(code)


class OwnModules:
    """A finder and loader. Of the modules `names`, it can load those that are `sent`."""

    def __init__(
        self, names: Iterable[str], sent: Iterable[str], send: Callable[[Any], Any]
    ) -> None:
        self.names = set(names)
        self._sent = {name: self._described(name, send) for name in self.names.intersection(sent)}
        self._unrestored: list[types.ModuleType] = []
        self._depth = 0
        self.missing: str | None = None  # One that a task has asked for in vain.

    def _described(self, name: str, send: Callable[[Any], Any]) -> tuple[str, Any, bytes, State]:
        module = sys.modules[name]
        path, source = str(module.__file__), b""  # Without one, it fails only if it is imported.
        with contextlib.suppress(OSError), open(path, "rb") as file:
            source = file.read()
        state = _Contents(module, self.names, send=send).state_of(module)
        return path, vars(module).get("__path__"), source, state

    def begin(self, receive: Callable[[Any], Any]) -> None:
        """In an interpreter."""
        self._receive = receive
        _copied_classes().clear()

    def find_spec(self, name: str, *_: object) -> Any:
        if name not in self.names:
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
        if any(one.__module__ == module.__name__ for one in _copied_classes().values()):
            raise ClassWouldExistTwice(
                f"{module.__name__} is imported by a task, which was also given one of its classes, which "
                f"would then exist twice. Import it outside the task's function"
            )
        self._depth += 1
        try:
            exec(compile(source, path, "exec", dont_inherit=True), vars(module))
        finally:
            self._depth -= 1
        # In the program too, they were changed only after those that import them had run.
        self._unrestored.append(module)
        while self._unrestored and not self._depth:
            one = self._unrestored.pop(0)
            contents = _Contents(one, self.names, receive=self._receive)
            contents.restore(one, self._sent[one.__name__][3])
