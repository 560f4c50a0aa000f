"""A running total of rain never falls, and stays the same on a dry day."""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(),
    """
random = np.random.default_rng(0)
rain = np.where(random.random((3650, 4)) < 0.3, random.gamma(0.7, 6, (3650, 4)), 0)
changes = tarn.save(xr.DataArray(rain, dims=("time", "place")), "rain").cumsum("time").diff("time")
say(falls=int((changes < 0).sum()), rises=int((changes > 0).sum()), wet=int((rain[1:] > 0).sum()))
""",
)
verdict(seen["falls"] == 0 and seen["rises"] == seen["wet"], str(seen))
