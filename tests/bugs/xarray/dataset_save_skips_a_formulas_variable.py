"""Saving a Dataset replaces the array of a variable that a formula names, too."""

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
