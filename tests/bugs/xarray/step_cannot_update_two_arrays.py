"""With no rival, a Python step that replaces two arrays, each from itself, doesn't conflict."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(*names):
    for name in names:
        tarn.save(field(300.0), name)
    def night():
        for name in names:
            tarn.save(tarn.open_dataarray(name) - 273, name, mode="w")
    errors = []
    for _ in range(3):
        try:
            tarn.step(night, name=names[0])
        except tarn.Conflict as error:
            errors.append(str(error))
    return [float(tarn.open(name).mean()) for name in names], errors
say(control=trial("tas"), two=trial("tasmin", "tasmax"))
""",
)
if seen["control"] != [[27], []]:
    undecided(f"with one array: {seen['control']}")
means, errors = seen["two"]
verdict(
    means == [27, 27] and not errors,
    f"{len(errors)} of 3 tries raised Conflict, and the arrays hold {means}: {errors[:1]}",
)
