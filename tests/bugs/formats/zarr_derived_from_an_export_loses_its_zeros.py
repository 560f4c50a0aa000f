"""A Zarr 3 array that has a copy of an exported array's attributes keeps its zeros."""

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
