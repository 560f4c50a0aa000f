"""Times at noon can be appended to a coordinate of float64 days."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import netCDF4, tarn, xarray as xr

for calendar in "noleap", "standard":
    try:
        for day in 0, 1:
            with netCDF4.Dataset(f"{calendar}{day}.nc", "w") as file:
                file.createDimension("time", 1), file.createDimension("x", 2)
                time = file.createVariable("time", "f8", "time")
                time.setncatts({"units": "days since 1850-01-01", "calendar": calendar})
                time[:] = 60000.5 + day
                file.createVariable("tas", "f4", ("time", "x"))[:] = day
            tarn.save(xr.open_dataarray(f"{calendar}{day}.nc"), calendar, append_dim="time")
        print(tarn.open_dataarray(calendar).time.dt.hour.values.tolist())
    except ValueError as error:
        print(error)
"""
)
if done.returncode or not done.stdout.startswith("[12, 12]\n"):
    undecided((done.stdout + done.stderr)[-300:])
said = done.stdout.splitlines()[1]
verdict(said == "[12, 12]", f"the second day at noon: {said}")
