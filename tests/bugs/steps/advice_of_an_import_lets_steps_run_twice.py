"""An export that is put in place as `tarn import` advises doesn't take its named steps a second time."""

from rig import TARN, Cluster, must, undecided, verdict

JOB = """
import tarn, xarray as xr
if not tarn.names("total"): tarn.save(xr.DataArray([0], dims="x"), "total")
try:
    for day in range(3): tarn.step(lambda: tarn.save(tarn.open_dataarray("total") + 1, "total", mode="w"), name=f"run/{day}")
except tarn.Error: pass
print(tarn.open("total")[0])
"""
first, second = Cluster(), Cluster()
first.python(JOB)
must(TARN, "export", "total", "total.nc", env=first.env)
IMPORT = "import", "total.nc", "--var", "total", "--as"
must(TARN, *IMPORT, "moved", env=second.env)
second.python("import tarn; tarn.rename('moved', 'total')")
if (control := second.python(JOB).stdout.strip()) != "3":
    undecided(f"the control gave {control}")
second.python("import tarn; tarn.remove('total'); tarn.create('total', 1, 'int64', dims=['x'])")
if "tarn.save" not in (advice := second.tarn(*IMPORT, "total").stderr):
    verdict(True, f"the import no longer advises a save: {advice}")
must(TARN, *IMPORT, "moved", env=second.env)
must(
    "/usr/bin/python3",
    "-c",
    "import tarn; tarn.save(tarn.open_dataarray('moved'), 'total', mode='w')",
    env=second.env,
)
total = second.python(JOB).stdout.strip()
verdict(total == "3", f"three days add up to {total}")
