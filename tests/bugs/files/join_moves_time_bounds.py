"""Time bounds keep their dates in a join or an append, whichever of the files states their units."""

import netCDF4
import rig
import xarray as xr


def write(name, year, states_units):
    with netCDF4.Dataset(name, "w") as file:
        file.createDimension("time", None)
        file.createDimension("nv", 2)
        time = file.createVariable("time", "f8", ("time",))
        time.units, time.bounds = f"days since {year}-01-01 00:00:00", "time_bnds"
        time[:] = [0.5, 1.5]
        bounds = file.createVariable("time_bnds", "f8", ("time", "nv"))
        bounds[:] = [[0, 1], [1, 2]]
        if states_units:
            bounds.units = time.units
        file.createVariable("tas", "f4", ("time",))[:] = [280, 281]


cluster = rig.Cluster()


def starts(name, commands):
    for words in commands:
        rig.must(rig.TARN, "import", *words, "--var", "tas", "--as", name, env=cluster.env)
    rig.must(rig.TARN, "export", name, f"{name}.nc", env=cluster.env)
    return xr.load_dataset(f"{name}.nc").time_bnds.values[:, 0].astype("M8[D]").astype(str).tolist()


WANTED = ["2000-01-01", "2000-01-02", "2001-01-01", "2001-01-02"]
faults = []
for first, second in (0, 0), (1, 1), (1, 0), (0, 1):
    write("a.nc", 2000, first)
    write("b.nc", 2001, second)
    for how, commands in (
        ("join", [["a.nc", "b.nc"]]),
        ("append", [["--append", "a.nc"], ["--append", "b.nc"]]),
    ):
        if (got := starts(f"{how}{first}{second}", commands)) != WANTED:
            if (first, second) != (0, 1):
                rig.undecided(f"the control {how} {first} {second} gives {got}")
            faults.append(f"{how}: the bounds start at {got}")
rig.verdict(not faults, "; ".join(faults) or "the bounds are the files' own")
