"""A Dask task that imports the user's own module inside its function gets what the program has."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "model").mkdir()
(SCRATCH / "model/settings.py").write_text("FACTOR = 3.5\n")
(SCRATCH / "model/job.py").write_text(
    """
import settings, tarn
settings.FACTOR = 1.25
def inner(x):
    import settings
    return x * settings.FACTOR
tarn.create("ones", (6, 100), block=(1, 100))[...] = 1
ones = tarn.open_dataarray("ones").chunk().data
for function in lambda x: x * settings.FACTOR, inner:
    try: print(ones.map_blocks(function).max().compute())
    except Exception as error: print("error", *str(error).split())
"""
)
done = Cluster(3, "--threads", 1, "--memory", "1G").run(
    "/usr/bin/python3", SCRATCH / "model/job.py"
)
lines = done.stdout.splitlines()
if len(lines) != 2 or lines[0] != "1.25":
    undecided(f"the control gave: {done.stdout} {done.stderr[-200:]}")
verdict(
    lines[1].startswith(("1.25", "error")),
    f"the program's factor is 1.25, and the tasks used {lines[1]}",
)
