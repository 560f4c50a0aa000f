"""A virtual dataset of two years, of which the nodes may open only the first."""

import json

import h5py
import numpy as np
from _lab import Lab, said
from rig import SCRATCH, run, undecided, verdict

ROOT = SCRATCH.resolve() / "files"
HALF = (34, 1024, 1024)


def check(first, second):
    """The first file holds 280s and the second 290s. Their paths are under ROOT."""
    layout = h5py.VirtualLayout((68, 1024, 1024), "f4")
    for k, path in enumerate((ROOT / first, ROOT / second)):
        path.parent.mkdir(parents=True, exist_ok=True)
        with h5py.File(path, "w") as file:
            file.create_dataset(
                "tas", data=np.full(HALF, 280 + 10 * k, "f4"), chunks=(1, 1024, 1024), compression=1
            )
        layout[34 * k : 34 * k + 34] = h5py.VirtualSource(str(path), "tas", HALF)
    with h5py.File(ROOT / "project/all.nc", "w", libver="v110") as file:
        file.create_virtual_dataset("tas", layout)
    run("chmod", "-R", "go=rX", ROOT)
    ann = Lab(3, "--user-reads", ROOT / "project").user("ann")

    def imported(name, *more):
        done = ann.tarn("import", ROOT / "project/all.nc", "--var", "tas", "--as", name, *more)
        stats = ann.tarn("stats", name, "--json")
        return done, None if stats.returncode else json.loads(stats.stdout)

    done, control = imported("here", "--on", "here")
    is_refused = done.returncode and not control and "virtual" in done.stderr
    if not is_refused and (not control or control["mean"] != 285):
        undecided(f"the control failed: {said(done)} {control}")
    done, stats = imported("plain")
    if done.returncode:
        verdict(stats is None, said(done))
    verdict(
        (stats["mean"], stats["count"]) == (285, 68 << 20),
        f"import exited 0 ({said(done)}); a year of 280s and one of 290s run from {stats['min']} to {stats['max']}",
    )
