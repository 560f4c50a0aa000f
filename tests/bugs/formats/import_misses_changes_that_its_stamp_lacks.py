"""An import notices a change to a virtual dataset's source, and one whose writer keeps the file's modification time."""

import os

import h5py
from _changing import import_across, import_while
from _small_files import listed
from rig import SCRATCH, Cluster, verdict

YEARS = SCRATCH / "0.nc", SCRATCH / "1.nc"
layout = h5py.VirtualLayout((2, 4), "f8")
for k, year in enumerate(YEARS):
    with h5py.File(year, "w") as file:
        file["tas"] = [1.0] * 4
    layout[k] = h5py.VirtualSource(str(year), "tas", (4,))
with h5py.File("all.nc", "w", libver="v110") as file:
    file.create_virtual_dataset("tas", layout)
cluster = Cluster(3)


def is_noticed(name, path, keeps_time):
    def change():
        for year in YEARS:
            before = year.stat()
            with h5py.File(year, "r+", locking=False) as file:
                file["tas"][...] += 1
            if keeps_time:
                os.utime(year, ns=(before.st_atime_ns, before.st_mtime_ns))

    command = path, "--var", "tas", "--as", name
    ends = import_while(cluster, command, YEARS[1], change), import_across(cluster, command, change)
    are_refused = all(code == 1 and "changed while" in words for code, words in ends)
    return are_refused and not listed(cluster, name)


seen = {
    "plain": is_noticed("plain", YEARS[1], False),
    "virtual": is_noticed("mapped", "all.nc", False),
    "time kept": is_noticed("kept", YEARS[1], True),
}
verdict(all(seen.values()), f"whether each change was noticed: {seen}")
