"""A dataset from open_mfdataset with the `tarn` engine can be closed."""

from _files import Lab, days, nc
from rig import verdict

lab = Lab()
for day in 0, 1:
    lab.ok("import", nc(v=("time", [1.0], {}), time=days(day)), "--var", "v", "--as", f"day{day}/v")
done = lab.python(
    """
import xarray as xr
with xr.open_mfdataset(["tarn://day0/v", "tarn://day1/v"], engine="tarn") as both:
    print(both.v.values)
"""
)
verdict(done.returncode == 0, done.stdout + done.stderr[-100:])
