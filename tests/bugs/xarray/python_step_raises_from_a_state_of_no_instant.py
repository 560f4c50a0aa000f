"""A step whose function fails after reading two states raises Conflict."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(name, checks):
    tarn.create(name, 2)[...] = [100, 0]
    def work():
        a = tarn.open(name)
        first = a[0]
        elsewhere(f"tarn.open({name!r})[...] = [0, 100]")
        total = first + a[1]
        if checks and total != 100:
            raise ValueError(f"the total is {total}")
        tarn.save(field(total), name + "-total")
    try:
        return tarn.step(work)
    except tarn.Conflict:
        return "Conflict"
    except ValueError as error:
        return repr(error)
say(control=trial("c", False), checked=trial("a", True))
""",
)
if not (seen["control"] == "Conflict"):
    undecided(str(seen))
verdict(seen["checked"] == "Conflict", f"the total was always 100: {seen}")
