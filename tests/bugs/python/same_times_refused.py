"""Values whose times are the array's own are taken, whatever the resolution of their dates."""


from _script import check

check(
    """
days = np.arange("2000-01-01", "2000-01-04", dtype="datetime64[D]")
tarn.save(xr.DataArray(np.zeros(3), dims="time", coords={"time": days.astype("datetime64[ns]")}), "a")

class Labelled:
    dims = ("time",)
    def __init__(self, unit): self.coords = {"time": days.astype(f"datetime64[{unit}]")}
    def __array__(self, *_, **__): return np.ones(3)

tarn.open("a")[...] = Labelled("ns")
try:
    tarn.open("a")[...] = Labelled("us")
except ValueError as error:
    bug(f"the same days in microseconds: {error}")
right("the same days in microseconds were taken")
"""
)
