"""Promise: `tarn import --append` and `tarn rm` work on the array named (program/files.md). No limit on others' names is given.
"""

from _files import Lab, days, nc
from rig import verdict

lab = Lab()
lab.ok("import", "--append", nc(v=("time", [1.0], {}), time=days(0)), "--var", "v", "--as", "sst")
lab.py(
    'for k in range(40): tarn.create(f"sst-anomaly-{k}", (1,), attrs=dict(history="x" * 900_000))'
)
done = [
    lab.tarn(
        "import", "--append", nc(v=("time", [1.0], {}), time=days(1)), "--var", "v", "--as", "sst"
    ),
    lab.tarn("rm", "sst"),
]
verdict(
    not any(each.returncode for each in done),
    f"the append and the removal exited {[each.returncode for each in done]}. {done[1].stderr}",
)
