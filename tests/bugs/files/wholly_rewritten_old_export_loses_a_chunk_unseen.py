"""A Zarr export of 0.2.0 that has lost a chunk is refused, even if all its metadata was rewritten."""

# Open bug: expected to fail.
import json
import os
from pathlib import Path

from _files import Lab
from rig import verdict


def as_zarr_writes_it(entries):
    kept = {key: value for key, value in entries.items() if not key.startswith("_NC_tarn_")}
    return kept | ({"storage_transformers": []} if "codecs" in kept else {})


lab = Lab()
lab.py('tarn.create("rain", (4, 2), "i4", dims=("y", "x"))[...] = 1')
lab.ok("export", "rain", "a.zarr", "--chunks", "y=2", "--zarr-version", "3")
for path in Path("a.zarr").rglob("zarr.json"):
    path.write_text(json.dumps(json.loads(path.read_text(), object_hook=as_zarr_writes_it)))
os.remove("a.zarr/rain/c/1/0")
out, said = lab.imported("a.zarr", var="rain")
verdict(out is None, said if out is None else f"a column of ones came back as {out['v'][:, 0]}")
