"""A named step is saved twice in an array that Python has replaced by itself, as it does to add an attribute.

Promise: docs/program/steps.md, "A step with a name is saved at most once", unless you "remove all the arrays that its steps
wrote". docs/reference/steps.md, it throws if it now writes "a copy that already holds its writes".
What happens: a C++ job's step adds an entry to a log. `tarn.save(log.assign_attrs(...), "log", mode="w")` labels the log.
Nobody removes anything. The job is resumed, and adds its entry again with no error.
Expected: the step is refused or skipped, as it is after `tarn cp`.
How often: always (3 of 3 runs).
Cause (read): `catalog::Publish` removes the old array, so the name lapses. The new array was computed from the old, but gets
neither its receipts (src/store/blocks/receipts.hpp) nor `kSecondHandMark`.
"""

# Open bug: expected to fail.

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
