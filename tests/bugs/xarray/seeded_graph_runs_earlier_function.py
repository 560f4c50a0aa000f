"""Dask computations that each follow `random.seed(1)` run their own functions."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
tas = tarn.save(field(5.0), "tas").chunk({"time": 1})
def warmer(x): return x + 1
def scaled(x): return x * 10
def negated(x): return -x
def saved(is_seeded):
    means = []
    for function in warmer, scaled, negated:
        if is_seeded:
            random.seed(1)
        name = f"{function.__name__}-{is_seeded}"
        tarn.save(xr.apply_ufunc(function, tas, dask="parallelized", output_dtypes=[float]), name)
        means.append(float(tarn.open(name)[...].mean()))
    return means
say(control=saved(False), seeded=saved(True))
""",
)
if seen["control"] != [6, 50, -5]:
    undecided(f"without the seed: {seen['control']}")
verdict(
    seen["seeded"] == [6, 50, -5],
    f"the three saved arrays should hold 6, 50 and -5, and hold {seen['seeded']}",
)
