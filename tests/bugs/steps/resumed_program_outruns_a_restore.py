"""A program that has only skipped steps so far doesn't go on past those that a restore then undoes."""

from rig import TARN, Cluster, must, undecided, verdict

JOB = """
import sys, tarn, xarray as xr
name = sys.argv[1]
if not tarn.names(name): tarn.save(xr.DataArray([0]), name)
for line in sys.stdin:
    try:
        for day in line.split():
            tarn.step(lambda: tarn.save(tarn.open_dataarray(name) * 10 + int(day), name, mode="w"), name=f"{name}/{day}")
        print(tarn.open(name)[0], flush=True)
    except tarn.Error: print("refused", flush=True)
"""
cluster = Cluster()


def run(job, days: str) -> str:
    print(*days, file=job.stdin, flush=True)
    return job.stdout.readline().strip()


def trial(name: str) -> list[str]:
    job = cluster.start("/usr/bin/python3", "-c", JOB, name)
    run(job, "12")
    must(TARN, "backup", f"backups-{name}", env=cluster.env)
    run(job, "34")
    if name != "control":
        job.communicate()
        job = cluster.start("/usr/bin/python3", "-c", JOB, name)
        run(job, "1234")
    must(TARN, "rm", name, env=cluster.env)
    must(TARN, "restore", f"backups-{name}", "--job", name, env=cluster.env)
    return [run(job, "5"), run(job, "12345")]


if (control := trial("control")) != ["refused", "12345"]:
    undecided(f"the control gave {control}")
said = trial("run")
verdict(said[1] in ("refused", "12345"), f"its next day, and then all five, gave {said}")
