"""Numbers with literal defaults in an installed module's globals reach a task, and a large constant does no harm."""

from _dask_script import script
from rig import undecided, verdict

wrong = script(
    """
install("limits", '''
control = 100
numpys = 100
floor, paired = 0, 100
''')
import limits
limits.control, limits.numpys, limits.paired = 3, np.float64(3), 3
all = days(9)
def result(name): return saved(by_chunk(lambda chunk: np.where(chunk == 1, getattr(limits, name) or 0, chunk), all))
wrong = [name for name in ("control", "numpys", "paired") if (got := result(name)) and got[1] != 3]
install("large", "N = 1 << 20000\\nk = 1")
import large
say(wrong=wrong + ["large int is refused"] * (not saved(by_chunk(lambda chunk: chunk + large.k, all))))
"""
)["wrong"]
if "control" in wrong:
    undecided(str(wrong))
verdict(not wrong, f"wrong: {wrong}")
