"""The ledgers in the stores and the backup of release 3cbda2d2 open whole, and its half-done jobs resume.

The job `accepted` saved its last step after a call that no longer lets a job go on. The replay of the log must keep that step.
"""

from _release import RELEASE, adopted
from rig import TARN, Cluster, must, program, verdict

stepper = program((RELEASE / "stepper.cpp").read_text(), "-O0")
JOBS = "/usr/bin/python3", RELEASE / "jobs.py"
RUNS = [
    ((stepper, "log", 3), "skipped skipped ran 3"),
    ((*JOBS, "whole", 3), "skipped skipped ran 3"),
    ((*JOBS, "accepted", 4), "skipped skipped skipped ran 4"),
    ((*JOBS, "suspect", 3), "refused 2"),
    ((TARN, "job", "accept", "suspect"), None),
    ((*JOBS, "suspect", 3), "skipped skipped ran 3"),
]
old, new = adopted("3cbda2d2-steps"), Cluster()
must(TARN, "restore", old.dir / "backups", env=new.env)
for how, cluster in ("upgraded", old), ("restored", new):
    for words, expected in RUNS:
        if (said := must(*words, env=cluster.env).strip()) != expected and expected:
            verdict(False, f"{how}: {words[-2:]} gave {said}, for {expected}")
verdict(True, "no step was saved again, or wrongly skipped")
