"""The stores and the backup of release 9ccf3457 open whole. Their steps are skipped if their arrays are in place, and otherwise throw."""

from _release import RELEASE, adopted
from rig import TARN, Cluster, must, program, verdict

stepper = program((RELEASE / "stepper.cpp").read_text(), "-O0")
NIGHTS, JOBS = (("/usr/bin/python3", RELEASE / name) for name in ("stepper.py", "jobs.py"))
RUNS = [
    ((stepper, "log", 3), "skipped skipped ran 3"),
    ((stepper, "copied", 2), "refused refused 2"),
    ((TARN, "job", "accept", "--prefix", "copied"), None),
    ((stepper, "copied", 3), "skipped skipped ran 3"),
    ((*NIGHTS, 3), "skipped skipped ran 3 13"),
    ((*NIGHTS, 4), "skipped skipped skipped ran 4 14"),
    ((*JOBS, "whole", 3), "skipped skipped ran 3"),
    ((*JOBS, "whole", 3), "skipped skipped skipped 3"),
    ((*JOBS, "pruned", 3), "refused 2"),
    ((TARN, "job", "accept", "pruned"), None),
    ((*JOBS, "pruned", 3), "skipped skipped ran 3"),
    ((*JOBS, "undone", 4), "skipped skipped refused 2"),
    ((TARN, "job", "forget", "undone/2"), None),
    ((*JOBS, "undone", 4), "skipped skipped ran refused 3"),
    ((TARN, "job", "forget", "--prefix", "undone/"), None),
    ((*JOBS, "undone", 4), "skipped skipped skipped ran 4"),
]
old, new = adopted("9ccf3457-steps"), Cluster()
must(TARN, "restore", old.dir / "backups", env=new.env)
for how, cluster in ("upgraded", old), ("restored", new):
    for words, expected in RUNS:
        if (said := must(*words, env=cluster.env).strip()) != expected and expected:
            verdict(False, f"{how}: {words[-2:]} gave {said}, for {expected}")
verdict(True, "no step was saved again, or wrongly skipped")
