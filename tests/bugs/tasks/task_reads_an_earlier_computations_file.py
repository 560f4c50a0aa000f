"""A task finds no temporary file of an earlier computation."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "tmp").mkdir()
(SCRATCH / "job.py").write_text(
    """import os, sys, tempfile
import numpy as np, tarn, xarray as xr
ones = tarn.save(xr.DataArray(np.ones((8, 10)), dims=("time", "x")), "ones", mode="w").chunk(time=1)
def cache():
    return os.path.join(tempfile.gettempdir(), "weights.npy")
def weighted(chunk, strength):
    if not os.path.exists(cache()):
        np.save(cache(), np.full(10, strength))
    return chunk * np.load(cache())
for strength in map(float, sys.argv[2:]):
    if os.path.exists(cache()):
        os.remove(cache())
    result = ones.copy(data=ones.data.map_blocks(weighted, strength, meta=np.empty((0, 0))))
    try: result = result.compute(scheduler="sync") if sys.argv[1] == "here" else tarn.save(result, "result", mode="w")
    except Exception: sys.exit(print("refused"))
print(float(result.mean()))
"""
)
cluster = Cluster()


def job(*words: object) -> str:
    done = cluster.run("/usr/bin/python3", "job.py", *words, env={"TMPDIR": str(SCRATCH / "tmp")})
    if done.returncode:
        undecided(done.stderr[-300:])
    return done.stdout.strip()


if (controls := {job("here", 2, 3), job("nodes", 3)}) - {"3.0", "refused"}:
    undecided(f"the controls gave {controls}")
said = job("nodes", 2, 3)
verdict(
    said in ("3.0", "refused"), f"with a strength of 3, after one of 2, the saved mean is {said}"
)
