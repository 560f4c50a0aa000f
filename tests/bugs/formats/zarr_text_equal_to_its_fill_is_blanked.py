"""A Zarr coordinate of text is imported with empty strings wherever a whole chunk holds its fill_value.

Promise: docs/reference/files.md, "A chunk that has no file holds fill_value".
What happens: the coordinate quality has the fill_value "good", and holds good, good, bad, good in chunks of two. Zarr
writes no file for the first chunk (the default since zarr-python 3). The import exits 0 with no warning, and the labels
are "", "", bad, good, so a selection of the good values loses two of three. Zarr 2 and 3, fixed and variable length.
Expected: the four labels.
How often: always (3 of 3).
Cause (read): read_text in src/files/zarr/text.cpp skips an absent chunk, and set_fill (src/files/zarr/array.cpp) drops
the fill_value of text.
"""

# Open bug: expected to fail.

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
