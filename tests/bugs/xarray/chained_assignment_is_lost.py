"""`a[i][j] = x` and its like write to a `tarn.Array`, or raise."""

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
