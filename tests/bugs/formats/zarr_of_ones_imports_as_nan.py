"""A plain Zarr 2 array that was made by zarr.ones or zarr.full is imported with NaN for every value that it started with.

Promise: docs/reference/files.md, the import "fails and names the option" for "a Zarr fill_value other than 0, and no
attribute marks it as missing", and "--fill overrides every default fill value". Another line there excuses it ("In
Zarr 2, fill_value also marks missing values"), but that is xarray's custom, and xarray can't have written this array.
What happens: weights = zarr.ones(4); weights[3] = 0.5. The import exits 0 with no warning, and gives
[NaN, NaN, NaN, 0.5]. With --fill data it gives the same, so there is no way to import the array.
Expected: [1, 1, 1, 0.5] with --fill data. Without it, that or a request for --fill, as for the same array in Zarr 3.
How often: always (3 of 3).
Cause (read): read_version_2 in src/files/zarr/array.cpp makes any other fill_value than 0 a _FillValue, also without
_ARRAY_DIMENSIONS, and sets has_implied_fill only for 0.
"""

# Open bug: expected to fail.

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
