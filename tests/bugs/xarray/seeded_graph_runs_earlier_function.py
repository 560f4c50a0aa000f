"""After `random.seed(1)`, a Dask computation runs the functions of the computation before it, and saves their result.

Promise: docs/program/dask.md, "Call `random.seed(1)` before a computation to make it repeatable", and "Whatever works
with Dask then works here". docs/guarantees.md, promise 4.
What happens: a script seeds before each of three saves, which apply x + 1, x * 10 and -x to an array of fives. All three
arrays hold 6. There is no error.
Expected: 6, 50 and -5, as without the seed, and as with Dask's own scheduler.
How often: always (5 of 5 runs), with Debian's Dask and the newest.
Cause (read, and shown by the control): python/tarn/_graphs/interpreter.py, `serve` keeps its `Graph`, whose `functions`
and `arrays` are cached by their number in the job, for as long as `common` has the same bytes. All that tells two jobs apart
in `packing.common` is `random.getrandbits(64)`.
"""

# Open bug: expected to fail.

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
