"""Seconds with fractions of a microsecond are read and saved to a nanosecond, or refused."""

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
