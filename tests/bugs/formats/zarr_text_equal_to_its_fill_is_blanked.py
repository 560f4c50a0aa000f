"""In a Zarr coordinate of text, a chunk that has no file holds the fill_value."""

import zarr
from _small_files import evaluated, said
from rig import Cluster, undecided, verdict

cluster = Cluster()
LABELS = ["good", "good", "bad", "good"]


def imported(name, writes_all):
    group = zarr.open_group(f"{name}.zarr")
    group.array("v", [1.0, 2.0, 3.0, 4.0], fill_value=None).attrs.update(
        _ARRAY_DIMENSIONS=["x"], coordinates="quality"
    )
    quality = group.array(
        "quality", LABELS, dtype="U4", chunks=2, fill_value="good", write_empty_chunks=writes_all
    )
    quality.attrs["_ARRAY_DIMENSIONS"] = ["x"]
    done = cluster.tarn("import", f"{name}.zarr", "--var", "v", "--as", name)
    return (
        said(done)
        if done.returncode
        else evaluated(cluster, f"tarn.open_dataset({name!r}).quality.values.tolist()")
    )


if (control := imported("dense", True)) != LABELS:
    undecided(f"the control failed: {control}")
labels = imported("sparse", False)
verdict(
    labels == LABELS,
    f"Zarr reads {zarr.open('sparse.zarr')['quality'][:].tolist()}, and the import gave {labels}",
)
