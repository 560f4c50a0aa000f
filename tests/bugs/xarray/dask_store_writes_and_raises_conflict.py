"""With no rival, `dask.array.store` of a formula into its own array succeeds."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import dask.array
def trial(name, plus_one):
    array, conflicts = tarn.create(name, (8, 8)), 0
    for _ in range(3):
        try:
            dask.array.store(plus_one(tarn.open_dataarray(name)).data, array, lock=False)
            break
        except tarn.Conflict:
            conflicts += 1
    return [float(array.mean()), conflicts]
say(control=trial("c", lambda a: a.chunk(2) + 1), formula_first=trial("f", lambda a: (a + 1).chunk(2)))
""",
)
if not (seen["control"] == [1, 0]):
    undecided(str(seen))
verdict(
    seen["formula_first"] == [1, 0],
    f"1 was added, with retries after Conflict; [value, conflicts]: {seen}",
)
