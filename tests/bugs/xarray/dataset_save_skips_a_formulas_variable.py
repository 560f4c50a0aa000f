"""tarn.save(dataset, prefix, mode="w") returns, but one of its variables' arrays keeps its old values.

Promise: docs/program/xarray.md, "For a Dataset, name is a prefix under which its variables appear together", and with
mode="w" the new array "takes over the name". The brief: "A read returns the latest saved write".
What happens: ta and ps are imported from a file on hybrid levels, as model/ta and model/ps. A script opens model/,
corrects ps, and saves the Dataset there again. The save succeeds and returns the corrected ps. But model/ps still
holds the old values for every reader, and model/ can no longer be opened (MergeError).
Expected: model/ps holds the corrected values, as when the levels have no formula_terms, or the save raises.
How often: always (3 of 3).
Cause (read): _members_of in python/tarn/_datasets.py makes a variable that formula_terms names a label of the first
array that uses it, and _save does not look whether an array of that name exists.
"""

# Open bug: expected to fail.

import json

from _small_files import netcdf, said, values_of
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster()
PASCALS = [100000, 90000]


def corrected(prefix, formula):
    file = netcdf(
        f"{prefix}.nc",
        lev=("lev", [0.5], formula),
        ps=("x", [1000.0, 900.0]),
        ta=("lev x", [[250.0, 251.0]]),
    )
    for variable in "ta", "ps":
        must(
            TARN, "import", file, "--var", variable, "--as", f"{prefix}/{variable}", env=cluster.env
        )
    return cluster.python(
        f"import tarn\ndata = tarn.open_dataset('{prefix}/')\ndata['ps'] = data.ps * 100\n"
        f"print(tarn.save(data, '{prefix}/', mode='w').ps.values.tolist())"
    )


control = corrected("plain", {})
if values_of(cluster, "plain/ps") != PASCALS:
    undecided(f"the control failed: {said(control)}")
done = corrected("model", {"formula_terms": "sigma: lev ps: ps"})
stored = values_of(cluster, "model/ps")
if done.returncode:
    verdict(stored == [1000, 900] and "ps" in done.stderr.splitlines()[-1], said(done))
verdict(
    stored == PASCALS,
    f"the save returned ps = {json.loads(done.stdout)}, and model/ps holds {stored}",
)
