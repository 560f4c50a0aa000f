"""Gives tasks the program's environment and its libraries' settings.

It travels with the tasks, so it imports nothing of Tarn's.
"""

import contextlib
import decimal
import os
import pickle
import sys
import time
import warnings
import zlib
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import cloudpickle
import numpy as np

# They say where Dask runs a graph, and a task's own graphs run in the task.
LOCAL_TO_DASK = "scheduler", "pool", "cache", "temporary-directory", "temporary_directory"
OF_PANDAS = "compute", "future", "mode"


def _packed(options: Iterable[tuple[str, Any]]) -> dict[str, bytes]:
    """A value that can't travel becomes one that is of no use, and not the default."""
    packed = {}
    for key, value in options:
        packed[key] = pickle.dumps(object())
        with contextlib.suppress(Exception):
            packed[key] = cloudpickle.dumps(value)
    return packed


def _options_of_pandas() -> Iterator[tuple[str, Any]]:
    groups = sys.modules["pandas._config.config"]._global_config
    for group in groups.keys() & OF_PANDAS:
        yield from ((f"{group}.{key}", value) for key, value in groups[group].items())


def _zone() -> object:
    return time.tzname, time.timezone, time.altzone


class Settings:
    """As they are when it is made. The variables in `own` stay the interpreter's."""

    def __init__(self, own: Iterable[str]) -> None:
        self._own = set(own)
        self._environment = {key: one for key, one in os.environ.items() if key not in self._own}
        self._environment.setdefault("HOME", os.path.expanduser("~"))
        self._zone = _zone(), os.path.realpath("/etc/localtime")
        self._errors, self._decimal = np.geterr(), decimal.getcontext()
        self._handler = _packed([("call", np.geterrcall())])["call"]
        self._depth, self._arguments = sys.getrecursionlimit(), list(sys.argv)
        self._modules: Any = zlib.compress(" ".join(list(sys.modules)).encode(), 1)
        self._options = {"numpy": _packed(np.get_printoptions().items())}
        if "pandas" in sys.modules:
            self._options["pandas"] = _packed(_options_of_pandas())
        if "xarray" in sys.modules:
            self._options["xarray"] = _packed(sys.modules["xarray"].get_options().items())
        config = dict(sys.modules["dask"].config.config)
        self._options["dask"] = _packed(
            one for one in config.items() if one[0] not in LOCAL_TO_DASK
        )

    def apply(self) -> None:
        for key in os.environ.keys() - self._own:
            del os.environ[key]
        os.environ.update(self._environment)
        time.tzset()
        if "TZ" not in os.environ and _zone() != self._zone[0]:
            os.environ["TZ"] = f":{self._zone[1]}"
            time.tzset()
        np.seterr(**self._errors)
        with contextlib.suppress(ValueError, TypeError):  # It could not travel, so its use fails.
            np.seterrcall(None)
            np.seterrcall(pickle.loads(self._handler))
        decimal.setcontext(self._decimal)
        sys.setrecursionlimit(self._depth)
        sys.argv = self._arguments
        self._modules = set(zlib.decompress(self._modules).decode().split())
        for name in self._options.keys() & sys.modules.keys():
            self._apply_to(name)

    @contextlib.contextmanager
    def importing(self, module: str) -> Iterator[None]:
        """The program's filters of warnings already show what its own imports did to them."""
        filters: Any = warnings.filters
        before = list(filters)
        yield
        if module in self._modules and filters != before:
            filters[:] = before
        self._apply_to(module)

    def _apply_to(self, module: str) -> None:
        if module not in self._options:
            return
        options: Mapping[str, Any]
        options = {key: pickle.loads(one) for key, one in self._options[module].items()}
        if module == "numpy":
            np.set_printoptions(**options)
        elif module == "pandas":
            with warnings.catch_warnings(action="ignore"):
                for key, value in list(_options_of_pandas()):
                    if options.get(key, value) != value:
                        sys.modules[module].set_option(key, options[key])
        elif module == "xarray":
            sys.modules["xarray.core.options"].OPTIONS.update(options)
        else:
            sys.modules[module].config.config.clear()
            sys.modules[module].config.config.update(options)
