"""A step is not saved again in values that hold it, and have left an export's note behind in NumPy."""

# Open bug: expected to fail.
from _moved_values import python
from rig import verdict

said = python(
    "tarn.save(xr.DataArray(xr.open_dataarray('stepped.nc').values), 'w'); print(job('w'))"
)
verdict(said in ("refused", "1"), f"one step of 1 gave {said}")
