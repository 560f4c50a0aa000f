"""A Python job saves no step twice after the operator has taken a restore back."""

import os

from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster()
FOLDER = "-" if "CONTROL" in os.environ else "/"


def tarn(*words: object) -> None:
    must(TARN, *words, env=cluster.env)


def python(text: str) -> str:
    done = cluster.python("import tarn, xarray as xr\n" + text)
    return undecided(done.stderr[-300:]) if done.returncode else done.stdout.strip()


def job(name: str, nights: int) -> str:
    return python(
        f"""
if not tarn.names({name!r}): tarn.save(xr.DataArray([0]), {name!r})
try:
    for k in range({nights}):
        tarn.step(lambda: tarn.save(tarn.open_dataarray({name!r}) + 1, {name!r}, mode="w"), name=f"{name}-{{k}}")
    print(tarn.open({name!r})[0])
except tarn.Error: print("refused")
"""
    )


seen = {}
for how in ("renamed", "undeleted"):
    name = f"{how}{FOLDER}total"
    job(name, 2)
    tarn("backup", "backups")
    job(name, 5)
    python(f"tarn.rename({name!r}, 'aside')" if how == "renamed" else f"tarn.remove({name!r})")
    tarn("restore", "backups", name)
    python(f"tarn.rename({name!r}, 'unwanted'); tarn.remove('unwanted')")
    python(f"tarn.rename('aside', {name!r})" if how == "renamed" else f"tarn.undelete({name!r})")
    seen[how] = [job(name, 6)]
    tarn("job", "accept", "--prefix", how)
    seen[how] += [job(name, 6)]
verdict(all(one == ["refused", "6"] for one in seen.values()), f"six nights total {seen}")
