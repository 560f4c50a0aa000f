"""tarn.save keeps a coordinate whose name has a space, and the others beside it."""

from _script import check

check(
    """
faults = []
for k, name in enumerate(["station_name", "station name", "name,place"]):
    data = xr.DataArray([1.0, 2.0], {name: ("station", ["Oslo", "Bergen"]), "lat": ("station", [59.9, 60.4])}, ["station"])
    tarn.save(data, f"rain{k}")
    lost = set(data.coords) - set(tarn.open_dataarray(f"rain{k}").coords)
    assert k or not lost, "the control"
    if lost:
        faults.append(f"with no error, the saved DataArray lacks {sorted(lost)}")
bug("; ".join(faults)) if faults else right("they are kept")
"""
)
