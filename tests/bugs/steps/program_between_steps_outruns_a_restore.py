"""A program that was between two steps when its job was restored doesn't save the next before those that were undone."""

from rig import TARN, Cluster, must, undecided, verdict

JOB = """
import sys, tarn, xarray as xr
if not tarn.names("digits"): tarn.save(xr.DataArray([0]), "digits")
for line in sys.stdin:
    try:
        for day in line.split():
            tarn.step(lambda: tarn.save(tarn.open_dataarray("digits") * 10 + int(day), "digits", mode="w"), name=f"run/{day}")
        print(tarn.open("digits")[0], flush=True)
    except tarn.Error: print("refused", flush=True)
"""
cluster = Cluster()
job = cluster.start("/usr/bin/python3", "-c", JOB)


def run(days: str) -> str:
    print(*days, file=job.stdin, flush=True)
    return job.stdout.readline().strip()


run("12")
must(TARN, "backup", "backups", env=cluster.env)
if (said := run("34")) != "1234":
    undecided(f"four days gave {said}")
must(TARN, "rm", "digits", env=cluster.env)
must(TARN, "restore", "backups", "--job", "run", env=cluster.env)
said = [run("5"), run("12345")]
verdict(said == ["refused", "12345"], f"its next day, and then all five, gave {said}")
