"""A handle goes on meaning its own array in Dask, after the name has passed to another or it has grown.

The first part shows with any Dask. The others need a recent one: give its Python in PYTHON.
"""

import os

import rig

(rig.SCRATCH / "job.py").write_text(
    """
import subprocess, sys, dask.array, numpy as np, tarn, xarray as xr

def other(source):
    subprocess.run([sys.executable, "-c", "import tarn, numpy as np\\n" + source], check=True)

if __name__ == "__main__":
    tarn.save(xr.DataArray([1.0, 2.0], {"time": [1, 2]}), "latest")
    opened = xr.open_dataset("tarn://latest", engine="tarn", chunks={}).latest
    other("tarn.rename('latest', 'before'); tarn.create('latest', 2)[:] = 9")
    try:
        if (got := opened.compute(scheduler="processes", num_workers=1).values.tolist()) != [1, 2]:
            print(f"processes read {got} for [1, 2];")
    except tarn.Error:
        pass

    first = tarn.create("out", 2)
    tarn.rename("out", "out-1")
    second = tarn.create("out", 2)
    dask.array.store([dask.array.ones(2)] * 2, [first, second], lock=False)
    if not (first[:].all() and second[:].all()):
        print(f"store returned, and left {first[:]} and {second[:]};")
    first[:], second[:] = 1, 5
    if (got := (dask.array.from_array(second) - dask.array.from_array(first)).compute()).min() != 4:
        print(f"5 - 1 is {got};")

    tarn.create("grows", (0, 2), growing=True).append(np.ones((4, 2)))
    opened = xr.open_dataset("grows", engine="tarn").grows
    other("tarn.open('grows').append(np.ones((1, 2)))")
    try:
        assert opened.chunk(2).sum().compute() == 8
    except tarn.Error:
        print("chunk() ends the handle after another program's append;")
"""
)
done = rig.Cluster().run(os.environ.get("PYTHON", "/usr/bin/python3"), "job.py")
if done.returncode:
    rig.undecided(done.stderr[-300:])
rig.verdict(not done.stdout, done.stdout or "each handle kept to its array")
