"""Saves that a step's function makes through a thread pool are no part of the step, so a named step takes effect twice.

Promise: docs/program/xarray.md, "Everything that the function passes to `tarn.save` appears when it returns, and nothing
does if it or any save raises", and "A step with a name is saved at most once". docs/reference/python.md allows threads.
What happens: a named step converts an array from kelvin in a ThreadPoolExecutor, waits for it, and then raises because
another input is missing. The array has been replaced all the same. When the step is run again, 273 is subtracted twice.
Expected: nothing changes in the failed run, and the second run gives 27. To refuse such a save would do too.
How often: always (3 of 3 runs).
Cause (read): python/tarn/_steps.py keeps the open step in a ContextVar, which a new thread does not inherit, so
`publishing` there publishes at once.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
from concurrent.futures import ThreadPoolExecutor
def trial(folder, has_pool):
    names = [folder + "tas"]
    for name in names:
        tarn.save(field(300.0), name)
    def convert(name):
        tarn.save(tarn.open_dataarray(name) - 273, name, mode="w")
    def night():
        with ThreadPoolExecutor(2) as pool:
            list((pool.map if has_pool else map)(convert, names))
        tarn.save(tarn.open_dataarray(folder + "pr") * 2, folder + "pr2")
    found = []
    for _ in range(2):
        try:
            tarn.step(night, name=folder + "night")
        except Exception:
            pass
        found.append([float(tarn.open(name).mean()) for name in names])
        tarn.save(field(), folder + "pr", mode="w")  # The missing input arrives.
    return found
say(control=trial("serial/", False), pool=trial("pool/", True))
""",
)
if seen["control"] != [[300], [27]]:
    undecided(f"without threads: {seen['control']}")
failed, again = seen["pool"]
verdict(
    failed == [300] and again in ([27], [300]),
    f"an array of 300 held {failed} after the step that raised, and {again} after it was run again",
)
