"""tarn.open_dataarray silently rounds float seconds to whole microseconds, and a save then stores the rounded values.

Promise: docs/reference/xarray.md, answers "are those of xarray"; times are held "exact from 1685 to 2255", what "may give a
fraction of a microsecond" runs in Python, and "tarn.save keeps the units of a selection".
What happens: a radar's pulse_width is [1.57e-6, 4e-7, 4.71e-6] with units "seconds", which xarray 2023.1 reads as
[1570, 400, 4710] ns. Tarn gives [2000, 0, 5000]. Saving it again with a new comment (mode="w") leaves [2e-6, 0, 5e-6] in
the array, with no warning. Dates in float "seconds since" lose their nanoseconds likewise, also with xarray 2026.9.
Expected: the values to a nanosecond, or an error.
How often: always (3 of 3).
Cause (read): keep_on_cluster in python/tarn/_time_variables.py applies np.rint to floats, whatever they hold.
"""

# Open bug: expected to fail.

import json

import numpy as np
from _small_files import netcdf, said, values_of
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster()


def is_kept(name, seconds):
    file = netcdf(f"{name}.nc", v=("ray", seconds, {"units": "seconds"}))
    must(TARN, "import", file, "--var", "v", "--as", name, env=cluster.env)
    done = cluster.python(
        "import numpy as np, tarn\n"
        f"a = tarn.open_dataarray({name!r}, decode_timedelta=True)\n"
        "print((a.values / np.timedelta64(1, 's')).tolist())\n"
        f"tarn.save(a.assign_attrs(comment='checked'), {name!r}, mode='w')"
    )
    read, stored = json.loads(done.stdout or "null"), values_of(cluster, name)
    is_right = np.allclose([read or seconds, stored], seconds, rtol=0, atol=1.5e-9)
    return (
        is_right,
        f"{seconds} was read as {read or said(done)}, and is now stored as {stored}",
        done.returncode,
    )


is_right, saw, code = is_kept("whole", [2e-6, 1e-6, 5e-6])
if code or not is_right:
    undecided(f"the control failed: {saw}")
verdict(*is_kept("pulse", [1.57e-6, 4e-7, 4.71e-6])[:2])
