"""The stores and the backup of release 1938d077 open whole, and their named steps are not saved again."""

from _release import RELEASE, adopted
from rig import TARN, Cluster, must, program, verdict

stepper = program((RELEASE / "stepper.cpp").read_text(), "-O0")
CHECK = """
import numpy as np, tarn
at = np.arange(3000)
print((tarn.open("counts")[...].ravel() == at * at - 100 + 1000 * (at == 7) + 5 * (at % 500 == 0)).all(), end=" ")
print(tarn.open("log@v1").sum(), [tarn.settle(name) for name in ("log2", "night1", "night2")])
"""
EXPECTED = [
    "True 2 [True, True, False]",
    "skipped skipped skipped ran 4",
    "refused refused ran 3",
    "skipped skipped ran 3 13",
    "skipped skipped skipped 3 13",
]


def resumed(cluster: Cluster) -> list[str]:
    nights = ["/usr/bin/python3", RELEASE / "stepper.py", 3]
    runs = [nights[0], "-c", CHECK], [stepper, "log", 4], [stepper, "copied", 3], nights, nights
    return [must(*words, env=cluster.env).strip() for words in runs]


old, new = adopted("1938d077"), Cluster()
must(TARN, "restore", old.dir / "backups", env=new.env)
said = resumed(old), resumed(new)
verdict(said == (EXPECTED, EXPECTED), f"upgraded: {said[0]}; restored: {said[1]}")
