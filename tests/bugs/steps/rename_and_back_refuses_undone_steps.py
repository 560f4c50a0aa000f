"""A job that has resumed from a backup still goes on after its array is renamed, and renamed back."""

from _drawn_jobs import CPP_JOB
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster()


def python(text: str) -> None:
    cluster.python("import tarn; " + text).check_returncode()


def resumed(job: str, renames: bool) -> str:
    name = f"{job}/total"
    python(f"tarn.create('{name}', 12, 'int64', distribution='cyclic', block=[1])")
    must(CPP_JOB, f"{job}/", 2, env=cluster.env)
    must(TARN, "backup", job, env=cluster.env)
    must(CPP_JOB, f"{job}/", 6, env=cluster.env)
    python(f"tarn.rename('{name}', '{job}-aside')")
    must(TARN, "restore", job, name, "--job", job, env=cluster.env)
    must(CPP_JOB, f"{job}/", 4, env=cluster.env)
    if renames:
        python(f"tarn.rename('{name}', 'spare'); tarn.rename('spare', '{name}')")
    return must(CPP_JOB, f"{job}/", 6, env=cluster.env).strip()


if (control := resumed("a", False)) != "6":
    undecided(control)
verdict((seen := resumed("b", True)) == "6", f"six days should count 6, and the job said: {seen}")
