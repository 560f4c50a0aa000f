"""One expression over dates in the `noleap` calendar, or in nanoseconds, is of one instant."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def wrong(name, day, **attrs):
    tarn.create(name, (2, 5), "int64", dims=("edge", "x"), attrs=attrs)
    writer = start(f'''
a = tarn.open({name!r})
for k in range(10000):
    a[...] = np.array([[k], [k + 90]]) * {day}
    if k == 0: print(flush=True)
''')
    season, count = tarn.open_dataarray(name), 0
    for _ in range(100):
        try:
            count += bool(((season[1] - season[0]).values.astype("m8[s]") != np.timedelta64(90, "D")).any())
        except tarn.Conflict:
            pass
    writer.kill()
    return count
say(control=wrong("a", 1, units="days since 2000-01-01"), noleap=wrong("b", 1, units="days since 2000-01-01", calendar="noleap"),
    nanoseconds=wrong("c", 86400 * 10**9, units="nanoseconds since 2000-01-01"))
""",
)
if seen.pop("control"):
    undecided("the control failed")
verdict(
    not any(seen.values()),
    f"of 100 results, so many had a length that the season never had: {seen}",
)
