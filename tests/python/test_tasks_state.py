"""A task on the cluster has its program's settings and modules."""

import decimal
import importlib
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import cloudpickle
import dask
import numpy as np
import pandas as pd
import pytest
import tarn
import xarray as xr
from tarn._graphs import packing

MODEL = """
import abc, dataclasses, enum, functools, logging, threading, typing
from . import constants
LOCK = threading.Lock()
LOG = logging.getLogger(__name__)
T = typing.TypeVar("T")
class Kind(enum.Enum):
    A = 1
DEFAULT = Kind.A
class Pair(typing.NamedTuple):
    first: int = 0
class Base(abc.ABC, typing.Generic[T]):
    __slots__ = ("x",)
    @abc.abstractmethod
    def run(self): ...
@dataclasses.dataclass
class Run(Base[int]):
    kind: Kind = DEFAULT
    seen: list = dataclasses.field(default_factory=list)
    def run(self): return super().run()
class Tuning:
    gain = 1
@functools.cache
def answer():
    assert Run().kind is Kind.A and Run().seen == [] and not Run().run() and not Pair().first
    with LOCK:
        return constants.FACTOR * Tuning.gain
"""


def on_cluster(function: Callable[[], Any]) -> Any:
    return dask.delayed(function)().compute(scheduler=tarn.scheduler)


@pytest.fixture
def model(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    (package := tmp_path / f"lab{time.monotonic_ns()}").mkdir()
    for name, text in {"__init__": "", "constants": "FACTOR = 1", "model": MODEL}.items():
        (package / f"{name}.py").write_text(text)
    monkeypatch.syspath_prepend(tmp_path)
    return importlib.import_module(f"{package.name}.model")


def answer_of(name: str) -> Any:
    def task() -> Any:
        try:
            return importlib.import_module(name).answer()
        except ImportError:
            return "a default"

    return on_cluster(task)


def test_settings_follow_the_program_there_and_back(monkeypatch: pytest.MonkeyPatch) -> None:
    def seen() -> Any:
        return (
            os.environ.get("WARMING"),
            np.geterr(),
            np.get_printoptions()["precision"],
            decimal.getcontext().prec,
            pd.get_option("mode.chained_assignment"),
            xr.get_options()["keep_attrs"],
            dask.config.get("more", None),
        )

    with monkeypatch.context() as patch, np.errstate(all="raise"), np.printoptions(precision=2):
        patch.setenv("WARMING", "2")
        patch.setenv("TZ", "NPT-5:45")
        with decimal.localcontext(prec=5), pd.option_context("mode.chained_assignment", None):
            with xr.set_options(keep_attrs=True), dask.config.set(more=10):
                assert on_cluster(seen) == seen()
        assert on_cluster(lambda: time.localtime(0).tm_min) == 45
    assert on_cluster(seen) == seen()


def test_an_imported_module_has_the_programs_values(model: Any) -> None:
    for factor in 2, 3:
        model.constants.FACTOR, model.Tuning.gain = factor, 10
        assert answer_of(model.__name__) == 10 * factor


def test_a_function_that_is_pickled_by_name_has_them_too(model: Any) -> None:
    for factor in 2, 3:
        model.constants.FACTOR = factor
        assert on_cluster(model.answer) == factor


def test_an_edited_file_is_not_run(model: Any) -> None:
    Path(model.__file__).write_text(MODEL.replace("*", "+"))
    with pytest.raises(RuntimeError, match="does not give the answer"):
        answer_of(model.__name__)


def test_modules_travel_until_the_last_thread_is_done(model: Any) -> None:
    first, second = packing.own_modules_by_value(), packing.own_modules_by_value()
    first.__enter__()
    with second:
        first.__exit__(None, None, None)
        assert model.__name__ in cloudpickle.list_registry_pickle_by_value()
    assert model.__name__ not in cloudpickle.list_registry_pickle_by_value()
