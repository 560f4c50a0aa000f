"""An appended date reads back as it was given, in any calendar and form of time zone."""

from rig import TARN, Cluster, undecided, verdict

done = Cluster().python(
    """
import datetime, subprocess, sys
import netCDF4, tarn

for name, calendar, zone in ("a", "noleap", "-06:00"), ("b", "standard", "-6:00"), ("tas", "noleap", "-6:00"):
    with netCDF4.Dataset("days.nc", "w") as file:
        file.createDimension("time", 2), file.createDimension("x", 2)
        time = file.createVariable("time", "f8", "time")
        time.setncatts({"units": f"hours since 1990-01-01 00:00:00 {zone}", "calendar": calendar})
        time[:] = 0, 24
        file.createVariable("v", "f4", ("time", "x"))[:] = 1
    subprocess.run([%r, "import", "--append", "days.nc", "--var", "v", "--as", name], check=True, stdout=sys.stderr)
    last = tarn.open_dataarray(name)[-1:].compute()
    day = last.assign_coords(time=last.indexes["time"] + datetime.timedelta(days=1))
    back = tarn.save(day, name, append_dim="time").indexes["time"][-1]
    print(back == day.indexes["time"][0], f"{day.indexes['time'][0]} reads back as {back}, and is stored as", tarn.open(name).coords["time"])
"""
    % str(TARN)
)
said = done.stdout.splitlines()
if done.returncode or not all(line.startswith("True") for line in said[:2]):
    undecided((done.stdout + done.stderr)[-300:])
verdict(said[2].startswith("True"), said[2].split(" ", 1)[1])
