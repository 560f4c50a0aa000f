"""Every real zero becomes NaN when a Zarr 3 array that has a copy of an exported array's attributes is imported.

Promise: docs/reference/files.md, "In Zarr 2, fill_value also marks missing values ... In Zarr 3, only the attributes do."
What happens: rain is exported to Zarr 3. A script makes a new array of it in millimetres, with the same shape, chunks
and attributes: zarr.create_array(..., attributes=dict(old.attrs)), whose fill_value is 0 by default. xarray reads
[0, 0, 6000, 2000]. Tarn's import exits 0 with no warning, and gives [NaN, NaN, 6000, 2000], even with --fill data.
The mean rainfall doubles. (Shown with zarr 3.3. The case writes the same store by hand, so as to need no Zarr 3.)
Expected: the zeros.
How often: always (3 of 3).
Cause (read): is_exported (src/files/zarr/exports.cpp) trusts the copied attribute _NC_tarn_all_chunks, and read_array
(src/files/zarr/array.cpp) then makes the array's fill_value its _FillValue, though an export's is always NaN.
"""

# Open bug: expected to fail.

import json
from pathlib import Path

import numpy as np
from _small_files import netcdf, said, values_of
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster()
MILLIMETRES = [0, 0, 6000, 2000]
must(
    TARN,
    "import",
    netcdf("rain.nc", rain=("x", [0.0, 0, 6, 2])),
    "--var",
    "rain",
    "--as",
    "rain",
    env=cluster.env,
)
must(TARN, "export", "rain", "rain.zarr", "--zarr-version", 3, env=cluster.env)
old = json.loads(Path("rain.zarr/rain/zarr.json").read_text())


def imported(name, attributes):
    store = Path(f"{name}.zarr")
    (store / "mm/c").mkdir(parents=True)
    (store / "zarr.json").write_text(json.dumps({"zarr_format": 3, "node_type": "group"}))
    codecs = [{"name": "bytes", "configuration": {"endian": "little"}}]
    new = old | {
        "fill_value": 0.0,
        "codecs": codecs,
        "attributes": attributes,
        "storage_transformers": [],
    }
    (store / "mm/zarr.json").write_text(json.dumps(new, indent=2))
    np.array(MILLIMETRES, "<f8").tofile(store / "mm/c/0")
    done = cluster.tarn("import", store, "--var", "mm", "--as", name)
    return said(done) if done.returncode else values_of(cluster, name)


if (control := imported("bare", {})) != MILLIMETRES:
    undecided(f"the control failed: {control}")
values = imported("copied", old["attributes"])
verdict(values == MILLIMETRES, f"{MILLIMETRES} was imported as {values}")
