"""A seeded model's weights are the same in every chunk, as under Dask's own schedulers, or the computation is refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

MODEL = """import functools, numpy as np
class Features:
    def __init__(self, seed): self.rng = np.random.default_rng(seed)
    @functools.cached_property
    def weights(self): return self.rng.normal(size=20)
@functools.cache
def features(): return Features(42)
@functools.cache
def table(): return AT_IMPORT.rng.normal(size=20)
AT_IMPORT, OTHER = Features(42), Features(42)
def cached(block): return features().weights @ block
def at_import(block): return OTHER.weights @ block
def tabled(block): return table() @ block
def given(block, model): return model.weights @ block
"""
(SITE := SCRATCH / "site-packages").mkdir()
(SITE / "emulator.py").write_text(MODEL)
(SCRATCH / "own.py").write_text(MODEL)
seen = script(
    Cluster(),
    f"sys.path.append({str(SITE)!r})"
    + """
import dask, emulator, own
a = tarn.save(xr.DataArray(np.arange(20.0)[:, None] + np.zeros(8), dims=("time", "x")), "a").chunk({"x": 1})
expected = np.random.default_rng(42).normal(size=20) @ np.arange(20.0)
def is_right(*work):
    try: return np.allclose(a.data.map_blocks(*work, drop_axis=0, meta=np.zeros(0)).compute(), expected)
    except RuntimeError as error: return "refused" if "your program" in str(error) else str(error)
seen = {f"{one.__name__}.{name}": is_right(getattr(one, name)) for one in (emulator, own) for name in ("cached", "at_import", "tabled")}
seen["argument"] = is_right(own.given, own.Features(42))
seen["result"] = is_right(own.given, dask.delayed(own.Features)(42))
(model := emulator.Features(42)).weights
say(**seen, drawn_first=is_right(emulator.given, model))
""",
)
verdict(seen["drawn_first"] is True and set(seen.values()) <= {True, "refused"}, str(seen))
