"""An array can't be appended to or removed once enough others have names that start with its own.

Promise: `tarn import --append` and `tarn rm` work on the array named (program/files.md). No limit on others' names is given.
Happens: to find `sst`, they list all that start with "sst", and a listing is limited to 32 MiB. Some 750 results such as `sst-anomaly-2026-01-01`
that each have its coordinates can be enough. The error says to give a longer prefix, which can't be done. The case has 40 with long attributes.
Expected: both succeed.
How often: always.
Cause: files/labels/stored.cpp: find() calls list().
"""

# Open bug: expected to fail.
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
