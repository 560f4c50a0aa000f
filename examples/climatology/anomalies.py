"""A monthly climatology, and smoothed anomalies from it, computed and kept on the cluster.

    tarn import ostia_monthly.nc --var surface_temperature --as sst
    python3 anomalies.py sst
    tarn export sst-smoothed smoothed.nc
"""

import sys

import tarn

(name,) = sys.argv[1:]
field = tarn.open_dataarray(name)  # A DataArray, whose values stay on the cluster.

tarn.remove(f"{name}-normal")
normal = tarn.save(field.groupby("time.month").mean(), f"{name}-normal")

anomalies = field.groupby("time.month") - normal
smoothed = anomalies.rolling(time=3, center=True).mean()
tarn.remove(f"{name}-smoothed")
tarn.save(smoothed.astype("float32"), f"{name}-smoothed")

print(f"spread: {float(anomalies.std()):.3f}")
print(f"99th percentile: {float(anomalies.quantile(0.99)):+.3f}")
