"""Drawn programs give on the cluster what Dask's `sync` scheduler gives, or a clear error.

TARN_DRAWN_PROGRAMS sets how many there are. Their number is their seed.
"""

import importlib
import os
import random
import sys
from pathlib import Path
from typing import Any

import dask.array
import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name

COUNT = int(os.environ.get("TARN_DRAWN_PROGRAMS", 40))
START = """import argparse, collections, contextlib, dataclasses, enum, functools, os, random, sys
import tempfile, numpy as np
"""
# A piece has definitions, what the program does before it computes, an argument for the task, and
# the body of `step@(x, given)`. `@` is the piece's number, `#` a drawn number, `INNER` an earlier
# step, and `HERE` a folder.
PIECES = [
    ("GAIN@ = #", "GAIN@ = #", "None", "return x * GAIN@"),
    ("TABLE@ = [#]", "TABLE@.append(#)", "None", "return x + sum(globals()['TABLE' + '@'])"),
    (
        "def scheme@(x): return x + #",
        "",
        "scheme@",
        "return given(x) * (# if given is scheme@ else #)",
    ),
    ("AUTO@ = object()", "", "AUTO@", "return x + (# if given is AUTO@ else -1)"),
    (
        "class Unit@:\n def __init__(self): self.scale = #\nK@, C@ = Unit@(), Unit@()\nOFFSETS@ = {C@: #}",
        "C@.scale = #",
        "C@",
        "return INNER(x) * given.scale + OFFSETS@.get(given, 0)",
    ),
    (
        "@@dataclasses.dataclass(frozen=True)\nclass Options@:\n a: float = #\n b: tuple = (#,)",
        "",
        "Options@(a=#)",
        "return x + dataclasses.asdict(given)['a'] + len({given, dataclasses.replace(given)})",
    ),
    (
        "class Kind@(enum.Enum):\n A = #\n B = -1\n def of(self, x): return x * self.value + self.more",
        "Kind@.A.more = #",
        "Kind@.A",
        "return given.of(x) if given is Kind@['A'] else x",
    ),
    (
        "class Base@:\n ALL = []\n gain = #\n def __init_subclass__(cls): cls.ALL.append(cls)\n"
        " def run(self, x): return INNER(x) * self.gain\n"
        "class Model@(Base@):\n def run(self, x): return super().run(x) + len(self.ALL)",
        "Base@.gain = #",
        "Model@()",
        "return given.run(x) + isinstance(given, Base@.ALL[0])",
    ),
    (
        "@@functools.lru_cache(2)\ndef settings@(name): return {'level': #}",
        "settings@('a')['level'] = #",
        "None",
        "return x + settings@('a')['level'] * settings@('b')['level']",
    ),
    (
        "class Grid@:\n @@functools.cached_property\n def area(self): return np.arange(#, 900.0)",
        "GRID@ = Grid@(); GRID@.area[0] = #",
        "GRID@",
        "return x + given.area[0] + (given.area is GRID@.area)",
    ),
    (
        "def make@(k):\n def put(new):\n  nonlocal k\n  k = new\n return put, lambda x: x * k\nput@, get@ = make@(#)",
        "",
        "get@",
        "put@(#)\n return given(x)",
    ),
    (
        "UNITS@ = #\n@@contextlib.contextmanager\ndef units@(new):\n global UNITS@\n old, UNITS@ = UNITS@, new\n"
        " yield\n UNITS@ = old\ndef convert@(x): return INNER(x) - UNITS@",
        "",
        "functools.partial(convert@)",
        "with units@(#): inner = given(x)\n return inner + convert@(x)",
    ),
    (
        "def scaled@(f): return functools.wraps(f)(lambda x: # * f(x))\ndef core@(x): return INNER(x)",
        "core@ = scaled@(core@)",
        "None",
        "import MODULE\n return MODULE.core@(x)",
    ),
    (
        "NAMES@ = {'min', 'max', 'sum', 'std', 'ptp#'[:3]}",
        "",
        "None",
        "return x + sum(k * getattr(np, name)(x) for k, name in enumerate(NAMES@))",
    ),
    ("", "os.environ['DRAWN@'] = '#'", "None", "return x + float(os.environ.get('DRAWN@', 0))"),
    (
        "",
        "np.savetxt('HERE/table@', [#])",
        "'HERE/table@'",
        "return x + (np.loadtxt(given) if os.path.exists(given) else 0)",
    ),
    (
        "",
        "",
        "None",
        "with tempfile.TemporaryDirectory() as folder:\n"
        "  np.save(folder + '/a.npy', INNER(x))\n  return np.load(folder + '/a.npy')",
    ),
    (
        "",
        "",
        "#",
        "return x + np.random.default_rng([given, int(abs(x[0])) % 999]).normal(size=x.shape)",
    ),
    ("WEIGHTS@ = np.random.default_rng().random(600)", "", "WEIGHTS@[#:]", "return x * given[0]"),
    (
        "def levels@():\n yield from range(#)",
        "",
        "levels@",
        "return x + sum(given()) + np.geterr()['under'].count('n')",
    ),
]
# Only the witness can tell.
DOUBTFUL = "import LIBRARY", "LIBRARY.gain = #.5", "None", "return x * LIBRARY.gain"


def drawn_steps(seed: int, folder: Path) -> list[tuple[Any, Any]]:
    """Gives functions with their arguments."""
    draw, steps, inner = random.Random(seed), list[tuple[Any, Any]](), "abs"
    (folder / f"site-packages/library{seed}.py").write_text("gain = 1")
    names = [f"drawn{seed}_{k}" for k in range(draw.randint(1, 3))]
    for name in names:
        pieces = [DOUBTFUL if draw.random() < 0.005 else draw.choice(PIECES) for _ in range(3)]
        text, later = START + "".join(f"import {one}\n" for one in names[: names.index(name)]), []
        for number, piece in enumerate(pieces, len(steps)):

            def filled(part: str) -> str:
                words = {"@@": "\0", "@": number, "\0": "@", "INNER": inner, "MODULE": name}
                for old, new in (words | {"HERE": folder, "LIBRARY": f"library{seed}"}).items():
                    part = part.replace(old, str(new))
                return "".join(str(draw.randint(2, 9)) if one == "#" else one for one in part)

            definitions, change, argument, body = map(filled, piece)
            text += f"{definitions}\ndef step{number}(x, given):\n {body}\n"
            text += f"def whole{number}(x): return step{number}(x, GIVEN{number})\n"
            later.append((number, f"{change}\nGIVEN{number} = {argument}"))
            inner = draw.choice([inner, f"sys.modules['{name}'].whole{number}"])
        (folder / f"{name}.py").write_text(text)
        importlib.invalidate_caches()
        space = vars(importlib.import_module(name))
        for number, statements in later:
            exec(statements, space)
            steps.append((space[f"step{number}"], space[f"GIVEN{number}"]))
    return draw.sample(steps, 3)


def drawn_graph(seed: int, folder: Path, values: Any) -> Any:
    draw = random.Random(-seed)
    for step, given in drawn_steps(seed, folder):
        way = draw.randrange(4)
        if way == 0:
            values = values.map_blocks(step, given=given, meta=values._meta)
        elif way == 1:
            values = values.map_blocks(lambda x, f=step, g=given: f(x, g), meta=values._meta)
        else:
            # With this, the argument comes from another bundle.
            passed = dask.delayed(lambda held: held[0])((given,)) if way == 2 else given
            chunks = [dask.delayed(step)(one, passed) for one in values.to_delayed()]
            values = dask.array.concatenate(
                [dask.array.from_delayed(k, (2,), float) for k in chunks]
            )
    return values


@pytest.mark.parametrize("is_witnessed", [True, False])
def test_drawn_programs(
    is_witnessed: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "site-packages").mkdir()
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.syspath_prepend(tmp_path)
    stored = tarn.save(xr.DataArray(np.arange(1.0, 7), dims="x"), new_name()).chunk(2).data
    seeds, refused = range(is_witnessed, COUNT, 2), []
    for seed in seeds:
        values = drawn_graph(seed, tmp_path, stored)
        is_doubtful = f"library{seed}" in sys.modules
        try:
            with dask.config.set({"tarn.may-differ": not (is_witnessed or is_doubtful)}):
                there = values.compute()
        except RuntimeError as error:
            assert is_doubtful and "gives another result" in str(error), seed
            refused.append(seed)
        else:
            assert there.tolist() == values.compute(scheduler="sync").tolist(), seed
        for name in [one for one in sys.modules if one.startswith(f"drawn{seed}_")]:
            del sys.modules[name]
    assert len(refused) <= 0.05 * len(seeds), refused
