"""Files join if their latitudes differ in the last bits, and are refused at half a cell."""

from _field import check

check(
    """
gaussian = np.degrees(np.arcsin(np.polynomial.legendre.leggauss(8)[0]))
for name, day, shift in ("past.nc", "2014-12-16", 0), ("future.nc", "2015-01-16", 1e-13), ("staggered.nc", "2015-01-16", 10):
    labels = dict(time=pd.to_datetime([day]), lat=("lat", gaussian + shift, dict(units="degrees_north")))
    xr.Dataset(dict(v=(("time", "lat"), np.ones((1, 8)))), labels).to_netcdf(name)
if not subprocess.run([TARN, "import", "past.nc", "staggered.nc", "--var", "v", "--as", "bad"], capture_output=True).returncode:
    bug("another grid was joined")
expect("lat", lambda: imported("past.nc", "future.nc").lat.values, gaussian)
right("they join")
"""
)
