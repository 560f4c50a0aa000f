"""Saves that a step makes through a thread pool are part of it, or are refused."""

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
