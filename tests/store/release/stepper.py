"""As stepper.cpp, for Python's steps."""

import sys

import tarn
import xarray as xr


def night() -> None:
    tarn.save(tarn.open_dataarray("total") + 1, "total", mode="w")


if not tarn.names("total"):
    tarn.save(xr.DataArray([0, 10], {"x": [0.5, 1.5]}, attrs={"units": "K"}), "total")
for day in range(int(sys.argv[1])):
    print("ran" if tarn.step(night, name=f"night{day}") else "skipped", end=" ")
print(*tarn.open("total")[...])
