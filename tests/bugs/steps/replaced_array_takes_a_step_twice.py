"""A named step is not saved again in an array that Python has replaced by itself."""

from _log import ONCE, job
from rig import Cluster, must, undecided, verdict

cluster = Cluster(3)


def again(name: str, change: str) -> str:
    must(job, name, "new", env=cluster.env)
    must("/usr/bin/python3", "-c", f"import tarn\nname = {name!r}\n{change}", env=cluster.env)
    return must(job, name, env=cluster.env)


control = again("copied", "tarn.copy(name, 'aside'); tarn.remove(name); tarn.rename('aside', name)")
if control not in ONCE:
    undecided(f"on a copy: {control}")
found = again(
    "log", "tarn.save(tarn.open_dataarray(name).assign_attrs(title='Runs'), name, mode='w')"
)
verdict(
    found in ONCE,
    f"the repeated step and the log's entries: '{control}' on a copy, and '{found}' after the replacement",
)
