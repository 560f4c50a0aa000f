"""Reductions along the days of an array that grows have NumPy's bits, also beyond memory.

They then read a copy that has other blocks.
"""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(3, "--threads", 1, "--memory", "32M"),
    """
days = np.random.default_rng(0).random((200, 128, 128))
tarn.create("v", (0, 128, 128), "float64", dims=("time", "y", "x"), growing=True).append(days)
rain = tarn.open_dataarray("v")
spread = (rain.max("time") - (2 * rain).mean("time")).values
say(
    spread=np.array_equal(spread, days.max(0) - (2 * days).mean(0)),
    highest=float(rain.max()) == float(days.max()),
    totals=np.array_equal(rain.cumsum("time").values, days.cumsum(0)),
)
""",
)
verdict(all(seen.values()), str(seen))
