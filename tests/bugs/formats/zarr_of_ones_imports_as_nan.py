"""A plain Zarr 2 array that was made by zarr.ones keeps its ones with --fill data, and never loses them unasked."""

import zarr
from _small_files import is_refused, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()
WEIGHTS = [1, 1, 1, 0.5]
zarr.zeros(4, store="zeros.zarr")[:] = WEIGHTS
zarr.ones(4, store="ones.zarr")[3] = 0.5


def imported(store, name, *more):
    done = cluster.tarn("import", f"{store}.zarr", "--var", store, "--as", name, *more)
    return "refused" if is_refused(cluster, done, name) else values_of(cluster, name)


if (control := imported("zeros", "control")) != WEIGHTS:
    undecided(f"the control failed: {control}")
plain, told = imported("ones", "plain"), imported("ones", "told", "--fill", "data")
verdict(
    plain in (WEIGHTS, "refused") and told == WEIGHTS,
    f"{WEIGHTS} was imported as {plain}, and with --fill data as {told}",
)
