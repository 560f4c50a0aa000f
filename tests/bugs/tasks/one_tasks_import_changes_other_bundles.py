"""What one task's import does to another package reaches no other bundle, so every run gives the same."""

from _dask_script import script
from rig import undecided, verdict

seen = script(
    """
import time
install("constants", "gravity = 9.0")
install("lunar", "import constants; constants.gravity = 2.0")
import constants

def weight(chunk):
    time.sleep(os.urandom(1)[0] / 5000)
    return chunk * 0 + constants.gravity

def by_import(chunk):
    import lunar
    return chunk * 0 + constants.gravity

def by_assignment(chunk):
    constants.gravity = 2.0
    return chunk * 0 + constants.gravity

field = days(48)
def runs(first):
    formula = xr.concat([by_chunk(first, field[:6]), by_chunk(weight, field[6:])], "time")
    return sorted({"".join(str(int(value)) for value in saved(formula) or []) for _ in range(8)})
say(imported=runs(by_import), control=runs(by_assignment))
"""
)
if len(seen["control"]) != 1:
    undecided(f"the control gave {seen['control']}")
verdict(
    len(seen["imported"]) == 1,
    f"eight runs saved {len(seen['imported'])} different results, such as {seen['imported'][:2]}",
)
