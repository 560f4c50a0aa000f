"""An array of dates and its time coordinate, which hold the same numbers in the same units, are the same dates."""

from _script import check

check(
    """
def hours_apart(name, units):
    numbers = ("time", [0.0, 24], {"units": units})
    peak = tarn.save(xr.Dataset({"peak": numbers}, {"time": numbers}).peak, name)
    assert (xr.open_dataarray(name, engine="tarn").values == peak.time.values).all()
    return float((peak - peak.time)[0] / np.timedelta64(1, "h"))

assert hours_apart("control", "hours since 2000-01-01 00:00 +03:00") == 0
seen = []
for k, origin in enumerate(["00:00 UTC+3", "00:00 GMT+3", "00:00:00 6:00"]):
    with contextlib.suppress(*REFUSALS):
        if gap := hours_apart(f"peak{k}", f"hours since 2000-01-01 {origin}"):
            seen.append(f"with an origin of {origin!r}, peak - peak.time is {gap:g} h")
bug("; ".join(seen)) if seen else right("they agree, or are refused")
"""
)
