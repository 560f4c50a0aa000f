"""Promise: "its owner, or the operator" may extend an array (program/growing.md), and a backup has the array's coordinates
(program/files.md).
"""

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
