"""A Zarr store that lacks a chunk, and has no fill value, is imported with zeros there, which count as data.

Promise: docs/program/files.md, an import "turns missing values into NaN".
docs/reference/files.md excuses it: "A chunk that has no file holds `fill_value`, or zeros if that is null". Zarr 2 says that such a
chunk's contents are undefined. xarray by default gives an integer variable a null fill, and writes all its chunks.
What happens: one chunk of a store of counts is missing, as after an interrupted copy. The import exits 0 and says nothing. `tarn
stats` shows no missing values, a minimum of 0 and a lower mean.
Expected: an error that names the chunk, or missing values, which a variable of floats gets.
How often: 3 of 3 runs.
Cause (from the manual): the reader in files/zarr/ fills a chunk that has no file with zeros when `fill_value` is null, as zarr-python does.
"""

# Open bug: expected to fail.

import json

from rig import SCRATCH, Cluster, must, undecided, verdict

cluster = Cluster()
must(
    "/usr/bin/python3",
    "-c",
    """
import numpy as np, xarray as xr
fives = lambda dtype: (("time", "x"), np.full((4, 10), 5, dtype))
xr.Dataset({"floats": fives("f4"), "counts": fives("i4")}).chunk(time=1).to_zarr("store.zarr")
""",
)


def imported(name: str) -> dict[str, float] | None:
    (SCRATCH / "store.zarr" / name / "2.0").unlink()
    done = cluster.tarn("import", "store.zarr", "--var", name, "--as", name)
    print(done.stdout + done.stderr)
    return None if done.returncode else json.loads(cluster.tarn("stats", name, "--json").stdout)


if (control := imported("floats")) and control["mean"] != 5:
    undecided(f"the control failed: {control}")
seen = imported("counts")
verdict(
    seen is None or seen["mean"] == 5, f"a store of fives that lacks a chunk: {seen or 'refused'}"
)
