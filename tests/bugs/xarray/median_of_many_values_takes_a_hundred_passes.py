"""A median of over 2^22 values takes a few passes, and the place of their maximum uses every node.

A pass is followed by a few small loops. Halving the range of floats took over 200 loops in all.
"""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(3, "--threads", 1),
    """
import tempfile
os.environ["TARN_REPORT"] = "2"

def with_loops(work):
    with tempfile.TemporaryFile("w+") as report:
        errors = os.dup(2)
        os.dup2(report.fileno(), 2)
        result = work()
        os.dup2(errors, 2)
        report.seek(0)
        return result, [line for line in report if "ended=" in line]

values = np.random.default_rng(0).random((66, 256, 256), dtype="float32")
array = tarn.save(xr.DataArray(values, dims=("time", "y", "x")), "v")
median, loops = with_loops(lambda: float(array.median()))
place, searches = with_loops(lambda: int(np.argmax(array.data)))
say(
    equal=bool(median == np.median(values.astype(float)) and place == values.argmax()),
    loops=len(loops),
    shared=sum("threads=3 " in line for line in searches),
)
""",
)
verdict(seen["equal"] and 0 < seen["loops"] <= 40 and seen["shared"] >= 2, str(seen))
