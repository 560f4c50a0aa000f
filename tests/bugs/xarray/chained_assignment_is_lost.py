"""`a[i][j] = x`, `a[0][mask] = x` and `for row in a: row += 1` succeed on a `tarn.Array`, and write nothing.

Promise: docs/program/python.md, "you can index the cluster's arrays as you would NumPy's", and an assignment "returns once
[the values] are saved". No page warns of these forms. For the same reason, `a.attrs` and xarray's `.values` are read-only.
What happens: each statement changes a NumPy array. On the cluster's array it raises nothing and changes nothing.
Expected: NumPy's result, or an error.
How often: 3 of 3 runs.
Cause (read): `Array.__getitem__` and `__iter__` in python/tarn/_array.py return a writable copy where NumPy returns a view.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def is_lost(statement):
    a, model = tarn.create("a", (3, 4)), np.zeros((3, 4))
    exec(statement, {"a": model})
    try:
        exec(statement, {"a": a})
        return not np.array_equal(a[...], model)
    except (TypeError, ValueError, tarn.Error):
        return False
    finally:
        tarn.remove("a")
forms = "a[1][2] = 5", "a[0][a[0] == 0] = 5", "for row in a: row += 1", "a[:, 0].fill(5)"
say(control=is_lost("a[1, 2] = 5"), lost=list(filter(is_lost, forms)))
""",
)
if seen["control"]:
    undecided("the control failed")
verdict(not seen["lost"], f"these wrote nothing and raised nothing: {seen['lost']}")
