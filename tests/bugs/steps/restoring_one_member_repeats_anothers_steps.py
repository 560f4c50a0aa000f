"""Restoring one job's prefix repeats no step of another that begins with the same step."""

from _job import tarn
from _user_script import script
from rig import Cluster, undecided, verdict


def total(is_shared: bool) -> object:
    cluster = Cluster()

    def member(name: str, days: int) -> object:
        return script(
            cluster,
            f"""
first = "forcing{'' if is_shared else name}"
tarn.step(lambda: tarn.save(field(), first), name=first)
try:
    for day in range({days}): tarn.step(lambda: tarn.save(xr.DataArray([1]), f"{name}/{{day}}"), name=f"{name}/{{day}}")
    say()
except tarn.Error: say(refused=True)""",
        )

    def consume() -> int:
        return script(
            cluster,
            """
if not tarn.names("total"): tarn.create("total", 1, "i8")
for name in tarn.names("B/"): tarn.open("total").fetch_add(0, 1); tarn.remove(name)
say(total=int(tarn.open("total")[0]))""",
        )["total"]

    member("A", 1)
    tarn(cluster, "backup", f"backups{is_shared}")
    member("B", 3), consume()
    tarn(cluster, "rm", "A/0")
    tarn(cluster, "restore", f"backups{is_shared}", "A/")
    member("B", 3)
    return consume()


if (control := total(False)) != 3:
    undecided(str(control))
verdict((seen := total(True)) == 3, f"B's 3 days were delivered {seen} times after A/ was restored")
