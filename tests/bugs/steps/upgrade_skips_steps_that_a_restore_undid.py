"""Python steps that a restore of release 9ccf3457 had undone are not skipped, and run once they are forgotten."""

from _release import RELEASE, adopted
from rig import TARN, Cluster, must, verdict

DRAFTS = "/usr/bin/python3", RELEASE / "drafts.py"
RUNS = [
    ((*DRAFTS, "undone", 5), "skipped skipped skipped refused 111"),
    ((TARN, "job", "forget", "undone/3", "undone/4"), None),
    ((*DRAFTS, "undone", 5), "skipped skipped skipped ran ran 11111"),
]
old, new = adopted("9ccf3457-drafts"), Cluster()
must(TARN, "restore", old.dir / "backups", env=new.env)
for how, cluster in ("upgraded", old), ("restored", new):
    for words, expected in RUNS:
        if (said := must(*words, env=cluster.env).strip()) != expected and expected:
            verdict(False, f"{how}: {words[-2:]} gave {said}, for {expected}")
verdict(True, "every day was made once")
