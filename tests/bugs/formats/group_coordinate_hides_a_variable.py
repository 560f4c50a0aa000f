"""`tarn import FILE --as PREFIX/` keeps a variable that has the name of a coordinate in some group."""

import netCDF4
from _small_files import DAYS, listed, netcdf, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(axis):
    path = netcdf(f"{axis}.nc", time=("time", [0.0, 1.0], DAYS), pressure=("time", [1013.0, 990.0]))
    with netCDF4.Dataset(path, "a") as file:
        sonde = file.createGroup("sonde")
        sonde.createDimension(axis, 3)
        sonde.createVariable(axis, "f8", axis)[:] = [850, 700, 500]
        sonde.createVariable("temperature", "f8", axis)[:] = [280, 270, 250]
    done = cluster.tarn("import", path, "--as", f"by-{axis}/")
    name, arrays = f"by-{axis}/pressure", listed(cluster, f"by-{axis}/")
    is_kept = name in arrays and values_of(cluster, name) == [1013, 990]
    return is_kept, f"import exited {done.returncode}, warned {done.stderr!r}, and made {arrays}"


is_kept, saw = imported("level")
if not is_kept:
    undecided(f"the control failed: {saw}")
verdict(*imported("pressure"))
