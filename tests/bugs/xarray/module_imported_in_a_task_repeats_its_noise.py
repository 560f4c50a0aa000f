"""Tasks draw different numbers from an unseeded generator at the top of a module that only they import, or are refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(SITE := SCRATCH / "site-packages").mkdir()
for file in SITE / "installed.py", SITE / "early.py", SCRATCH / "own.py":
    file.write_text("import numpy as np\nrng = np.random.default_rng()\n")
seen = script(
    Cluster(),
    f"sys.path.append('{SITE}')"
    + """
import early
members = tarn.save(field(0, 8), "zero").chunk({"time": 1})
def distinct(name):
    def perturb(block): return block + __import__(name).rng.random(block.shape)
    made = xr.apply_ufunc(perturb, members, dask="parallelized", output_dtypes=[float])
    return len({one.tobytes() for one in tarn.save(made, name).values})
say(**{name: or_refused(lambda: distinct(name)) for name in ("early", "installed", "own")})
""",
)
verdict(
    set(seen.values()) <= {8, "refused"},
    f"distinct members of 8, where the program itself imports only `early`: {seen}",
)
