"""Nodes import and export in the folders that the operator gives each user, and in no others."""
import os

import numpy as np
import xarray as xr
from _lab import Lab, said
from rig import SCRATCH, TARN, run, verdict

ROOT = SCRATCH.resolve() / "shared"
VALUES = np.random.default_rng(0).random((6, 40, 50))
FOLDERS = "public", "project", "ann/io", "bob/io", "eve"
for folder in FOLDERS:
    (ROOT / folder).mkdir(parents=True)
    xr.DataArray(VALUES, dims=("t", "y", "x"), name="v").to_netcdf(ROOT / folder / "in.nc")
(ROOT / "ann/io/link").symlink_to(ROOT / "bob/io")
(ROOT / "eve/io").symlink_to(ROOT / "bob/io")
run("chmod", "-R", "go=rX", ROOT)
reads = ROOT / "public", f"ann={ROOT}/project"
lab = Lab(3, "--user-reads", *reads, "--user-writes", ROOT / "{user}/io/")
users = {name: lab.user(name) for name in ("ann", "bob", "eve")}
os.umask(0o077)
wrong = []


def expect(is_allowed, name, *words):
    done = users[name].tarn(*words, "--on", "nodes")
    if done.returncode != (not is_allowed) or ("--user-reads" in done.stderr) == is_allowed:
        wrong.append(f"{name}: {words}: {said(done)}")


for k, (name, folder, may_read, may_write) in enumerate(
    [
        ("ann", "public", True, False),
        ("ann", "project", True, False),
        ("bob", "project", False, False),
        ("ann", "ann/io", True, True),
        ("bob", "bob/io", True, True),
        ("ann", "bob/io", False, False),
        ("ann", "ann/io/link", False, False),
        ("eve", "eve/io", False, False),
    ]
):
    array, store = f"{name}/{k}/v", ROOT / folder / f"{k}.zarr"
    words = "import", ROOT / folder / "in.nc", "--var", "v", "--as", array
    expect(may_read, name, *words)
    if not may_read:
        users[name].must(TARN, *words)
    expect(
        may_write, name, "export", array, store, "--chunks=t=4,y=30", "--zarr-version", 2 + k % 2
    )
    if not may_write:
        wrong += map(str, store.parent.glob(f"{k}.zarr*"))
    elif not wrong:
        users[name].must(TARN, "import", store, "--var", "v", "--as", f"{array}2")
        users[name].must(TARN, "export", f"{array}2", f"{k}.nc")
        if not np.array_equal(xr.open_dataarray(f"{k}.nc"), VALUES):
            wrong.append(f"{store} is read back with other values")
        wrong += [
            f"{path} is not its user's alone"
            for path in (store, *store.rglob("*"))
            if path.stat().st_mode & 0o077 or path.stat().st_uid != os.getuid()
        ]
for rule in "data", "ann=", "/data/../etc", "/data/{name}":
    done = lab.tarn("node", "--id", 0, "--dir", "unused", "--user-reads", rule)
    if f'"{rule}"' not in done.stderr:
        wrong.append(f"{rule}: {said(done)}")
verdict(not wrong, "; ".join(wrong) or "each user reached their own folders alone")
