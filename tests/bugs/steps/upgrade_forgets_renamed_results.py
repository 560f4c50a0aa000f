"""A step of release 9ccf3457 throws once its renamed result is removed, or another array has a name that the result had."""

from _release import RELEASE, adopted
from rig import TARN, Cluster, must, verdict

DRAFTS = "/usr/bin/python3", RELEASE / "drafts.py"
RUNS = [
    ((*DRAFTS, "renamed", 4), "skipped skipped skipped ran 1111"),
    ((TARN, "cp", "renamed/0", "checked-renamed-1"), None),
    ((*DRAFTS, "renamed", 4), "refused 1111"),
    ((TARN, "rm", "checked-renamed-1", "renamed/0"), None),
    ((*DRAFTS, "renamed", 4), "refused 1110"),
]
old, new = adopted("9ccf3457-drafts"), Cluster()
must(TARN, "restore", old.dir / "backups", env=new.env)
for how, cluster in ("upgraded", old), ("restored", new):
    for words, expected in RUNS:
        if (said := must(*words, env=cluster.env).strip()) != expected and expected:
            verdict(False, f"{how}: {words[-2:]} gave {said}, for {expected}")
verdict(True, "the job resumed, and threw after each change")
