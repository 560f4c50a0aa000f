"""After the operator appends to a user's array, its owner has lost its coordinates, and her next edit destroys them.

Promise: "its owner, or the operator" may extend an array (program/growing.md), and a backup has the array's coordinates
(program/files.md).
Happens: the coordinates are over 32 KiB, so the append puts them in a new `.coordinates/` array, which is the operator's and is
shared with nobody. The owner's export prints a note and exits 0 with no time and no latitudes, and her own append is refused. Her next
`tarn set --coordinate` exits 0 and stores that one coordinate in place of all the others, for the operator too.
Expected: the owner keeps her coordinates, or the operator's append is refused. An edit never replaces what it could not read.
How often: always.
Cause: files/labels/stored.cpp: store() creates the array as the caller, and stored_field() returns an empty field for
coordinates that it can't read, which update() and extend() then save. Directory::coordinates_of needs one owner.
"""

# Open bug: expected to fail.
from _files import Lab, curvilinear_day, read
from rig import undecided, verdict

lab = Lab()
ann = lab.user("ann")
for day in 0, 1:
    lab.ok("import", "--append", curvilinear_day(day), "--var", "v", "--as", "sst", env=ann)
if not {"time", "lat"} <= set(lab.exported("sst", env=ann).variables):
    undecided("the owner's own appends lost the coordinates")
lab.tarn("import", "--append", curvilinear_day(2), "--var", "v", "--as", "sst")
backup = lab.tarn("export", "sst", "backup.nc", env=ann)
hers = sorted(read("backup.nc").variables) if backup.returncode == 0 else []
lab.tarn("set", "sst", "--coordinate", "depth", "--values", "5", env=ann)
left = sorted(lab.exported("sst").variables)
verdict(
    {"time", "lat"} <= set(hers) & set(left),
    f"the owner's export exited {backup.returncode} with {hers}; after she set a depth, the operator's has {left}",
)
