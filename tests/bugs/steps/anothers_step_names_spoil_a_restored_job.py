"""A restored Python job resumes though another user's steps have since taken its steps' names."""

from _shared_cluster import Shared
from rig import undecided, verdict

JOBS = """
import numpy as np, tarn, xarray as xr
def series(p, days):
    "Each night's step computes a result, which is then added to a series."
    if not tarn.names(p): tarn.create(p + 'series', (0,), 'int64', dims=('time',), growing=True)
    for day in range(days):
        if tarn.step(lambda: tarn.save(xr.DataArray([day], dims='time'), p + 'today'), name=f'series/{day}'):
            tarn.open(p + 'series').append(tarn.open(p + 'today')[...])
            tarn.remove(p + 'today')
            tarn.accept_job('series')
    return tarn.open(p + 'series')[...].tolist()
def total(p, days):
    "Each step saves a total and that day's map. Only the last map is kept."
    if not tarn.names(p): tarn.save(xr.DataArray([0], dims='x'), p + 'total')
    for day in range(days):
        def work():
            tarn.save(tarn.open_dataarray(p + 'total') + 1, p + 'total', mode='w')
            tarn.save(xr.DataArray([day], dims='x'), f'{p}map-{day}')
        if tarn.step(work, name=f'total/{day}') and day: tarn.remove_intermediate(f'{p}map-{day - 1}')
    return tarn.open(p + 'total')[...].tolist()
def run(user, days):
    for job in series, total:
        try: print(job(f'{user}/{job.__name__}/', days))
        except tarn.Error as error: print(str(error)[:120])
"""


def resumed(with_bob: bool) -> list[str]:
    cluster = Shared(3)
    ann, bob = cluster.user("ann"), cluster.user("bob")

    def check(done) -> list[str]:
        return undecided(done.stderr[-300:]) if done.returncode else done.stdout.splitlines()

    check(cluster.python(JOBS + "run('ann', 3)", env=ann))
    check(cluster.tarn("backup", cluster.top / "backups"))
    check(cluster.python(JOBS + "for name in tarn.names(''): tarn.remove(name)", env=ann))
    if with_bob:
        check(cluster.python(JOBS + "run('bob', 3)", env=bob))
    check(
        cluster.tarn(
            "restore", cluster.top / "backups", "ann/", "--job", "series", "--job", "total"
        )
    )
    return check(cluster.python(JOBS + "run('ann', 4)", env=ann))


RIGHT = ["[0, 1, 2, 3]", "[4]"]
if (control := resumed(False)) != RIGHT:
    undecided(f"without Bob: {control}")
got = resumed(True)
verdict(got == RIGHT, f"Ann's resumed jobs should give {RIGHT}, and gave {got}")
