"""Tasks have the options that their program has set in installed packages, and none of their state."""

import importlib
import uuid
from pathlib import Path
from typing import Any

import dask
import pytest
import tarn

# A module, whose `get` a task calls, and what the program does with it first, as `p`.
OPTIONS = {
    "assigned": ("x = 1\ndef get(): return x", "p.x = 2"),
    "none": ("x = None\ndef get(): return x", "p.x = (1, 'a')"),
    "setter": (
        "_x = 'K'\ndef get(): return _x\ndef use(v):\n global _x\n _x = v.lower()",
        "p.use('C')",
    ),
    "switch": (
        "on = False\ndef get(): return on\ndef enable():\n global on\n on = True",
        "p.enable()",
    ),
    "dict": ("O = {'a': {'b': 1.5}}\ndef get(): return O['a']['b']", "p.O['a'].update(b=2)"),
    "class": ("class C:\n x = 1\ndef get(): return C.x", "p.C.x = 2"),
    "object": (
        "class C:\n def __init__(self, x=1): self.x, self._y = x, []\nc = C()\ndef get(): return c.x",
        "p.c.x = 2",
    ),
    "beside a cache": (
        "x = 1\n_t = None\ndef get():\n global _t\n _t = _t or [3]\n return _t[0] * x",
        "p.x = 2; p.get()",
    ),
}
LIBRARY = "import os\nlib = set()\n"  # It stands for what a C library holds.
STATE = {
    "flag": "on = False\ndef get():\n global on\n if not on:\n  lib.add(5)\n  on = True\n return min(lib)",
    "flag elsewhere": "on = False\ndef start(v):\n global on\n lib.add(v)\n on = True\n"
    "def get():\n if not on: start(5)\n return min(lib)",
    "choice": "kind = None\ndef use(v):\n global kind\n lib.add(v)\n kind = v\n"
    "def get():\n if kind is None: use(5)\n return min(lib)",
    "last call": "last = 0\ndef load(v):\n global last\n if v != last:\n  lib.add(v)\n  last = v\n"
    "def get():\n load(5)\n return min(lib)",
    "table": "n = 0\nt = []\ndef load(v):\n global n, t\n t = [v]\n n = v\n"
    "def get():\n if n == 0: load(5)\n return t[0]",
    "entry": "S = {'on': False}\ndef get():\n if not S['on']:\n  lib.add(5)\n  S['on'] = True\n return min(lib)",
    "update": "S = {'on': False, 't': None}\n"
    "def get():\n if not S['on']: S.update(on=True, t=[5])\n return S['t'][0]",
    "object": "class C:\n on = False\n def start(self):\n  lib.add(5)\n  self.on = True\n"
    " def __init__(self): self.on = False\nc = C()\ndef get():\n if not c.on: c.start()\n return min(lib)",
    "counter": "n = 0\ndef get(k=1):\n global n\n n += k\n lib.add(n)\n return 5 * min(lib)",
    "process": "pid = os.getpid()\ndef get(): return 5 * (pid in (os.getpid(), os.getppid()))",
}


@pytest.fixture
def install(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    def make(**texts: str) -> Any:
        (folder := tmp_path / "site-packages" / f"p{uuid.uuid4().hex}").mkdir(parents=True)
        for name, text in texts.items():
            (folder / f"{name}.py").write_text(text)
        monkeypatch.syspath_prepend(folder.parent)
        return importlib.import_module(folder.name)

    return make


def on_nodes(*functions: Any) -> Any:
    with dask.config.set({"tarn.may-differ": True}):
        return dask.compute(*(dask.delayed(one)() for one in functions), scheduler=tarn.scheduler)


def test_options_travel(install: Any) -> None:
    packages = {kind: install(__init__=text) for kind, (text, _) in OPTIONS.items()}
    for kind, package in packages.items():
        default = package.get()
        exec(OPTIONS[kind][1], {"p": package})
        assert package.get() != default
    found = dict(zip(packages, on_nodes(*(one.get for one in packages.values()))))
    assert found == {kind: one.get() for kind, one in packages.items()}


def test_state_does_not(install: Any) -> None:
    functions = [install(__init__=LIBRARY + text).get for text in STATE.values()]
    assert {one() for one in functions} == {5}
    assert dict(zip(STATE, on_nodes(*functions))) == dict.fromkeys(STATE, 5)


def test_a_task_may_import_the_package_and_set_its_own(install: Any) -> None:
    package = install(__init__="x = 1", early="from . import x", late="from . import x")
    importlib.import_module(f"{(name := package.__name__)}.early")
    package.x = 2
    importlib.import_module(f"{name}.late")

    def values() -> Any:
        found = [importlib.import_module(name + one).x for one in ("", ".early", ".late")]
        vars(importlib.import_module(name))["x"] = 3
        return found, importlib.import_module("colorsys") and importlib.import_module(name).x

    assert on_nodes(*[values] * 12) == (([2, 1, 2], 3),) * 12
