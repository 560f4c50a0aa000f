"""After its folder is restored, a Python job that saves an array a day runs the later days again."""

import os

from _user_script import script
from rig import TARN, Cluster, must, verdict

cluster, CONTROL = Cluster(), "CONTROL" in os.environ


def tarn(*words: object) -> None:
    must(TARN, *words, env=cluster.env)


def job(p: str, days: int) -> list[str]:
    return script(
        cluster,
        f"""
try:
    for k in range({days}): tarn.step(lambda: tarn.save(xr.DataArray([k]), f"{p}/{{k}}"), name=f"{p}/{{k}}")
    say(names=tarn.names("{p}/"))
except tarn.Error: say(names=["refused"])
""",
    )["names"]


seen = {}
for p in (
    "first",
    "aside",
    "named",
):  # A backup before any step, arrays renamed aside, and a restore by names.
    script(cluster, f"tarn.save(xr.DataArray([0]), '{p}/init'); say()")
    kept = job(p, 0 if p == "first" and not CONTROL else 1)
    tarn("backup", "backups")
    names = job(p, 2)
    if p == "aside" and not CONTROL:
        script(cluster, f"for n in {names}: tarn.rename(n, 'bad/' + n)\nsay()")
    else:
        tarn("rm", *names)
    tarn("restore", "backups", *(kept if p == "named" and not CONTROL else [p + "/"]), "--job", p)
    seen[p] = job(p, 3)
verdict(
    all(f"{p}/1" in names for p, names in seen.items()), f"three days left {list(seen.values())}"
)
