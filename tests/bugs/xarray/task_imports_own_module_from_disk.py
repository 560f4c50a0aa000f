"""A Dask task that imports the user's own module inside its function gets the file on disk, not the program's module.

Promise: docs/guarantees.md, promise 4. docs/program/dask.md: "Your script's functions, and modules that are not
installed, are sent with the tasks."
What happens: the program sets `settings.FACTOR = 1.25`, and maps a function that begins with `import settings`. In the
program it gives 1.25. On the cluster it gives the file's 3.5, with no error and no fault. The control imports the module
at the top of the script.
Expected: 1.25, or an error.
How often: 3 of 3 runs.
Cause (read): python/tarn/_graphs/packing.py sends own modules only where a pickle refers to them. Graph.__init__ in
interpreter.py gives each interpreter the program's whole sys.path, so an import there quietly loads another copy.
"""

# Open bug: expected to fail.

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
