"""A function of an array that has been renamed doesn't replace the one that now has its name."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import subprocess, sys
import tarn, xarray as xr

for name, first in ("control", "pass"), ("tas", "tarn.rename('tas', 'tas-v1')"):
    tarn.save(xr.DataArray([1.0, 1.0], dims="x"), name)
    corrected = tarn.open_dataarray(name) + 1
    colleague = f"import tarn, xarray as xr; {first}; tarn.save(xr.DataArray([100.0, 100.0], dims='x'), {name!r}, mode='w')"
    subprocess.run([sys.executable, "-c", colleague], check=True)
    try:
        tarn.save(corrected, name, mode="w")
    except tarn.Error:
        pass
    print(tarn.open(name)[0])
"""
)
if done.returncode or not done.stdout.startswith("100"):
    undecided((done.stdout + done.stderr)[-300:])
value = float(done.stdout.split()[1])
verdict(value >= 100, f"the colleague saved 100 as tas, and it now holds {value}")
