"""An array that holds steps of release 9ccf3457, whose records the cluster lacks, does not take them again after an upgrade."""

from _release import RELEASE, adopted
from rig import TARN, Cluster, must, program, verdict

stepper = program((RELEASE / "stepper.cpp").read_text(), "-O0")
RUNS = [
    ((stepper, "moved", 2), "refused refused 2"),
    ((stepper, "log", 3), "skipped skipped ran 3"),
    ((stepper, "copy", 1), "ran 3"),  # The steps that it holds have their records.
    ((TARN, "accept", "--resume-steps", "moved"), None),
    ((stepper, "moved", 1), "ran 3"),
]
UNDELETED = [((TARN, "undelete", "gone"), None), ((stepper, "gone", 1), "refused 2")]
old, new = adopted("9ccf3457-import"), Cluster()
must(TARN, "restore", old.dir / "backups", env=new.env)
for how, cluster, runs in ("upgraded", old, RUNS + UNDELETED), ("restored", new, RUNS):
    for words, expected in runs:
        if (said := must(*words, env=cluster.env).strip()) != expected and expected:
            verdict(False, f"{how}: {words[-2:]} gave {said}, for {expected}")
verdict(True, "no step was saved again unasked")
