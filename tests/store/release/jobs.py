"""Runs one job for 9ccf3457-steps.tar.xz for so many days, and prints what it found."""

import sys

import tarn
import xarray as xr

job, days = sys.argv[1], int(sys.argv[2])
total = f"{job}/total"
if not tarn.names(total):
    tarn.save(xr.DataArray([0]), total)
for day in range(days):

    def work() -> None:
        tarn.save(tarn.open_dataarray(total) + 1, total, mode="w")
        tarn.save(xr.DataArray([day]), f"{job}/{day}", mode="w")

    try:
        print("ran" if tarn.step(work, name=f"{job}/{day}") else "skipped", end=" ")
    except tarn.Error:
        print("refused", end=" ")
        break
print(tarn.open(total)[0])
