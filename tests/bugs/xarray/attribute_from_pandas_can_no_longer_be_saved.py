"""`tarn.save` stores an attribute that is a pandas Index, or a dict that holds a Series."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import pandas as pd, tarn, xarray as xr
table = pd.DataFrame({"a": [1.0], "b": [2.0]})
for name, value in ("control", list(table.columns)), ("index", table.columns), ("series", {"w": table.a}):
    try: print(name, tarn.save(xr.DataArray([1.0], dims="x", attrs={"k": value}), name).attrs["k"])
    except TypeError as error: print(name, "refused:", error)
"""
)
if done.returncode or not done.stdout.startswith("control ['a', 'b']"):
    undecided((done.stdout + done.stderr)[-300:])
verdict("refused" not in done.stdout, done.stdout)
