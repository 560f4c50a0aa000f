"""To restore an array that no step wrote doesn't bring back the steps of a job that has started afresh."""

from rig import TARN, Cluster, must, undecided, verdict

JOB = """
import sys, tarn
folder, days = sys.argv[1], int(sys.argv[2])
total, log = folder + "total", folder + "log"
for name in total, log:
    if not tarn.names(name): tarn.create(name, 4, "int64", dims=["x"])
for day in range(days):
    tarn.step(lambda: tarn.save(tarn.open_dataarray(total) + 1, total, mode="w"), name=f"{folder}{day}")
    tarn.open(log)[0] = day
print(tarn.open(total)[0])
"""
cluster = Cluster()


def run_job(folder: str, days: int) -> str:
    done = cluster.run("/usr/bin/python3", "-c", JOB, folder, days)
    return done.stdout.strip() or done.stderr[-300:]


def restore(backup: str, name: str, *more: str) -> None:
    must(TARN, "rm", name, env=cluster.env)
    must(TARN, "restore", backup, name, *more, env=cluster.env)


def count(job: str, restores: bool) -> str:
    run_job(f"{job}/", 2)
    must(TARN, "backup", f"{job}-early", env=cluster.env)
    run_job(f"{job}/", 4)
    restore(f"{job}-early", f"{job}/total", "--job", job)
    must(TARN, "backup", job, env=cluster.env)
    run_job(f"{job}/", 4)
    afresh = f"""import tarn, xarray as xr
tarn.forget_job('{job}')
tarn.step(lambda: tarn.save(xr.DataArray([0] * 4, dims='x'), '{job}/total', mode='w'), name='reset-{job}')"""
    cluster.python(afresh).check_returncode()
    run_job(f"{job}/", 1)
    if restores:
        restore(job, f"{job}/log")
    return run_job(f"{job}/", 4)


if (control := count("a", False)) != "4":
    undecided(control)
seen = count("b", True)
verdict(seen == "4", f"four days of the fresh job count {seen}")
