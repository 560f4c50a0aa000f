"""A chunk that a Zarr store lacks doesn't become data if the store has no fill value."""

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
