"""A step that release 3cbda2d2 saved, and that wrote nothing, is not skipped once the array that it read has been replaced.

That holds after an upgrade and after a restore, and each command that the error advises works.
"""

from _release import adopted
from rig import TARN, Cluster, must, verdict

JOB = """
try: print("ran" if tarn.step(lambda: tarn.open("rain")[0], name="checks/clip") else "skipped")
except tarn.Error: print("refused")
"""
NEW_RAIN = "tarn.remove('rain'); tarn.create('rain', 1)[0] = -1"
old, new = adopted("3cbda2d2-steps"), Cluster()
must(TARN, "restore", old.dir / "backups", env=new.env)


def job(cluster: Cluster, first: str = "") -> str:
    return must("/usr/bin/python3", "-c", f"import tarn; {first}{JOB}", env=cluster.env).strip()


said = []
for cluster, advice in (old, ("forget", "checks/clip")), (new, ("accept", "checks")):
    said += job(cluster, "tarn.accept_job('checks')"), job(cluster, NEW_RAIN)
    must(TARN, "job", *advice, env=cluster.env)
    said.append(job(cluster))
verdict(said == "skipped refused ran skipped refused skipped".split(), f"the step was {said}")
