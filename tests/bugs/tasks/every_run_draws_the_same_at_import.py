"""Separate runs of a program get other numbers from a package that draws its seed as it is imported, or are refused."""

from _in_tasks import lines_of, roomy_cluster
from rig import SCRATCH, undecided, verdict

(SCRATCH / "site-packages").mkdir()
(SCRATCH / "site-packages/perturbing.py").write_text(
    """
import numpy as np

SEED_OF_RUN = np.random.SeedSequence().entropy

def perturbed(values, block_id=None):
    return values + np.random.default_rng([SEED_OF_RUN, *block_id]).normal(size=values.shape)
"""
)
JOB = """
import os, sys, numpy as np, tarn, xarray as xr
sys.path.append(os.path.abspath("site-packages"))
import perturbing

tarn.save(xr.DataArray(np.zeros((4, 3)), dims=("time", "x")), "start", mode="w")
start = tarn.open_dataarray("start", chunks={"time": 1})
member = start.copy(data=start.data.map_blocks(perturbing.perturbed, dtype=float))
print(float(member.compute(scheduler="sync").sum()))
try:
    print(float(tarn.save(member, f"member-{sys.argv[1]}").sum()))
except Exception:
    print("refused")
"""
cluster = roomy_cluster()
at_home, saved = zip(*(lines_of(cluster, JOB, member) for member in range(3)))
if len(set(at_home)) != 3:
    undecided(f"the control failed: {at_home}")
verdict(
    len(set(saved)) == 3 or set(saved) == {"refused"},
    f"the sums of three members, each saved by a run of its own: {saved}",
)
