"""After a restore, a Python step whose result was used up throws until a command names its job."""

from _job import tarn
from _user_script import script
from rig import Cluster, verdict

WAYS = {
    "add": "tarn.open('add').fetch_add(0, 1)",
    "append": "tarn.open('append').append([1])",
    "save": "tarn.save(xr.DataArray([tarn.open('save')[0] + 1]), 'save', mode='w')",
}
cluster, seen = Cluster(), {}


def deliver(way: str, count: int) -> object:
    done = cluster.python(
        f"""
import tarn, xarray as xr
for day in ["mon", "tue", "wed"][:{count}]:
    if tarn.step(lambda: tarn.save(xr.DataArray([1]), f"shared/{way}" + day), name="{way}/" + day):
        {WAYS[way]}
        tarn.remove(f"shared/{way}" + day)
        tarn.accept_job("{way}")
print(tarn.open("{way}")[...].sum())
"""
    )
    return "refused" if "saved before" in done.stderr else done.stdout.strip() or done.stderr[-200:]


def restore(*selection: str, removed: str = "") -> None:
    tarn(cluster, "rm", *([removed] if removed else selection))
    tarn(cluster, "restore", "backups", *selection)


def lone_step(day: str) -> object:
    text = f"tarn.step(lambda: tarn.save(xr.DataArray([1]), 'shared/{day}'), name='{day}')"
    return script(cluster, f"try: say(ran={text})\nexcept tarn.Error: say(ran='refused')")["ran"]


cluster.python(f"import tarn\nfor way in {[*WAYS]}: tarn.create(way, 1, 'i8', growing=True)")
lone_step("first")
for count in 1, 2:
    for way in WAYS:
        deliver(way, count)
    if count == 1:
        tarn(cluster, "backup", "backups")
lone_step("second")
tarn(cluster, "rm", "shared/second")

restore("shared/first")
seen["no tie"] = lone_step("second"), "refused"
seen["another job's array"] = deliver("add", 2), "refused"
restore("shared/", removed="shared/first")
for way in WAYS:
    seen[f"another job's prefix, {way}"] = deliver(way, 3), "refused"
tarn(cluster, "rm", "add", "append")
tarn(cluster, "restore", "backups", "add", "append", "--job", "add", "--job", "append")
for way in "add", "append":
    seen[f"its own array, {way}"] = deliver(way, 3), "3"
tarn(cluster, "job", "accept", "save")
seen["accepted"] = deliver("save", 3), "3"
wrong = {case: got for case, (got, wanted) in seen.items() if got != wanted}
verdict(not wrong, f"{len(wrong)} of {len(seen)} were wrong: {wrong}")
