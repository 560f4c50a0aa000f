"""A coordinate of strings that ends before its unlimited dimension does keeps each label on its own cell."""

import netCDF4
import numpy as np
from _small_files import evaluated, said
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(name, times):
    with netCDF4.Dataset(f"{name}.nc", "w") as file:
        file.createDimension("station", 2)
        file.createDimension("time", None)
        sensor = file.createVariable("sensor", str, ("station", "time"))
        for station, time in np.ndindex(2, times):
            sensor[station, time] = f"{'AB'[station]}{time}"
        level = file.createVariable("level", "f4", ("station", "time"))
        level.coordinates = "sensor"
        level[:, :3] = np.ones((2, 3))
    done = cluster.tarn("import", f"{name}.nc", "--var", "level", "--as", name)
    return (
        said(done)
        if done.returncode
        else evaluated(cluster, f"tarn.open_dataset({name!r}).sensor.values.tolist()")
    )


if (control := imported("whole", 3)) != [["A0", "A1", "A2"], ["B0", "B1", "B2"]]:
    undecided(f"the control failed: {control}")
labels = imported("short", 2)
verdict(
    labels == [["A0", "A1", ""], ["B0", "B1", ""]], f"the labels of stations A and B are {labels}"
)
