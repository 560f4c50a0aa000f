"""Runs one job for 9ccf3457-drafts.tar.xz. Day K saves 10**K, and then renames it unless the job is `undone`."""

import sys

import tarn
import xarray as xr

job, days = sys.argv[1], int(sys.argv[2])
for day in range(days):
    result = f"{job}/{day}"
    path = [result] if job == "undone" else [f"draft-of-{job}", f"checked-{job}-{day}", result]
    try:
        ran = tarn.step(lambda: tarn.save(xr.DataArray([10**day]), path[0]), name=result)
    except tarn.Error:
        print("refused", end=" ")
        break
    print("ran" if ran else "skipped", end=" ")
    for old, new in zip(path, path[1:]) if ran else ():
        tarn.rename(old, new)
print(sum(tarn.open(name)[0] for name in tarn.names(f"{job}/")))
