"""Promise: docs/guarantees.md: "Any Error but OutcomeUnknown means that nothing was written."
"""


from _script import check

check(
    """
def field(units="degrees_north", days=(0, 1)):
    return xr.DataArray(np.ones((len(days), 2)), dims=("time", "lat"), coords={"time": list(days), "lat": ("lat", [0.0, 1], {"units": units})})

seen = []
for folder, new in ("same", field()), ("units", field(units="degree_north")), ("times", field(days=(0, 1, 2))):
    tarn.save(field(), f"{folder}/tas")
    try:
        tarn.save(xr.Dataset({"pr": new}), folder)
    except (tarn.Error, ValueError) as error:
        assert folder != "same"
        if tarn.names(f"{folder}/pr"):
            seen.append(f"it raised {type(error).__name__} and saved {folder}/pr")
bug("; ".join(seen)) if seen else right("each save either returned or wrote nothing")
"""
)
