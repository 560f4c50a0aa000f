"""With `engine="tarn"`, a reduction of groups, windows or weights is of one instant."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
tarn.save(field(times=6), "a")
weights = xr.DataArray(np.ones(30), dims="lat")
spread = lambda x: float(np.ptp(x.values))
ways = {
    "groupby": lambda a: spread(a.groupby("time.day").mean()),
    "resample": lambda a: spread(a.resample(time="2D").mean()),
    "weighted": lambda a: float(a.weighted(weights).std("lat").max()),
    "anomaly": lambda a: float(abs(a - a.mean()).max()),
}
def mixed(way):
    try:
        return way(xr.open_dataarray("a", engine="tarn")) != 0
    except tarn.Conflict:
        return False
tally = lambda: {name: sum(mixed(way) for _ in range(20)) for name, way in ways.items()}
writer = start_writer("a")
busy = tally()
writer.kill(), writer.wait(), time.sleep(1)
say(control=sum(tally().values()), busy=busy)
""",
)
if not (seen["control"] == 0):
    undecided(str(seen))
verdict(not any(seen["busy"].values()), f"results of no instant, in 20 tries: {seen}")
