"""`--fill data` keeps the ones of a zarr.ones array that has a copy of an export's attributes."""

import zarr
from _small_files import is_refused, netcdf, said, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()
cluster.tarn("import", netcdf("in.nc", v=("x", [1.0, 2.0, 3.0])), "--var", "v", "--as", "v")
cluster.tarn("export", "v", "export.zarr")


def imported(name, attributes):
    weights = zarr.open_group(f"{name}.zarr").ones("w", shape=3)
    weights[0] = 0.5
    weights.attrs.update(attributes)
    cluster.tarn("import", f"{name}.zarr", "--var", "w", "--as", name, "--fill", "data")
    return values_of(cluster, name)


if (control := imported("control", {})) != [0.5, 1, 1]:
    undecided(f"the control gave {control}")
values = imported("derived", zarr.open_array("export.zarr/v").attrs.asdict())
unasked = cluster.tarn("import", "derived.zarr", "--var", "w", "--as", "unasked")
verdict(
    values == [0.5, 1, 1] and is_refused(cluster, unasked, "unasked"),
    f"[0.5, 1, 1] with --fill data became {values}. Without it: {said(unasked)}",
)
