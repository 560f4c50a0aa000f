"""A loop over time in xarray needs only a few intermediate arrays, however long it is."""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(3, "--threads", 1, "--memory", "48M", "--disk", "32M"),
    """
def smoothed(field):
    for _ in range(300):
        field = 0.25 * (field.roll(y=1) + field.roll(y=-1) + field.roll(x=1) + field.roll(x=-1))
    return field.values

plain = xr.DataArray(np.random.default_rng(0).random((512, 512)), dims=("y", "x"))
try:
    say(outcome="equal" if np.array_equal(smoothed(tarn.save(plain, "v")), smoothed(plain)) else "wrong")
except tarn.Error as error:
    say(outcome=str(error))
""",
)
verdict(seen["outcome"] == "equal", str(seen))
