"""A formula of 40 rounds ends, on five axes and on an empty selection."""


import rig

SOURCE = """
import numpy as np, tarn, xarray as xr
tarn.remove("a"), tarn.remove("root")
tarn.create("a", (3, 2, 2, 2), dims=("time", "level", "lat", "lon"))
d = tarn.open_dataarray("a") + 4
x = d = {}
for _ in range(40):
    x = (x + d / x) / 2
try:
    assert np.allclose(tarn.save(x.mean("member") if "member" in x.dims else x, "root"), 2)
except (tarn.Error, ValueError) as error:
    print("refused")
"""
cluster = rig.Cluster()
if (control := cluster.python(SOURCE.format("d"))).returncode or control.stdout:
    rig.undecided(f"the control failed: {control.stderr[-200:]}")
codes = {
    what: cluster.python(SOURCE.format(text), limit=30).returncode
    for what, text in {
        "five axes": "xr.concat([d, d], 'member')",
        "no elements": "d.isel(time=slice(0, 0))",
    }.items()
}
rig.verdict(
    not any(codes.values()),
    "; ".join(
        f"{what}: {'no end in 30 s' if code == 124 else f'exit {code}'}"
        for what, code in codes.items()
    ),
)
