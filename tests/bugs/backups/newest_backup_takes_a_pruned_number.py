"""A backup that was suspended while others were taken and pruned fails, or counts as the newest."""

import signal

from _gate import GatedCluster, holding, interrupt_first_backup, start_until_held
from rig import SCRATCH, TARN, must, undecided, verdict

cluster = GatedCluster(3)


def python(source: str) -> str:
    return must("/usr/bin/python3", "-c", f"import tarn\n{source}", env=cluster.env).strip()


def tarn(*words: object) -> str:
    return must(TARN, *words, env=cluster.env)


def attempt(name: str, prunes: bool) -> tuple[bool, str]:
    folder = SCRATCH / name
    interrupt_first_backup(cluster, folder)
    with holding("open */data/000001/pulse"):
        late = start_until_held(cluster, "backup", folder)
        late.send_signal(signal.SIGSTOP)
    for day in 2, 3:
        python(f"tarn.open('rain')[...] = {day}")
        tarn("backup", folder)
    if prunes:
        tarn("backup", folder, "--prune", 1)
    python("tarn.open('rain')[...] = 4")
    late.send_signal(signal.SIGCONT)
    said = "".join(late.communicate()).strip()
    print(said, tarn("backup", folder, "--list"), sep="\n")
    if late.returncode:
        return True, f"the resumed backup failed: {said}"
    tarn("restore", folder, "rain", "--as", f"{name}-before")
    tarn("backup", folder, "--prune", 1)
    tarn("restore", folder, "rain", "--as", f"{name}-after")
    before, after = (
        float(python(f"print(tarn.open('{name}-{when}').mean())")) for when in ("before", "after")
    )
    return (
        before == after == 4,
        f"the newest backup, of fours, said '{said[:40]}...'. A restore gave {before}, and after a prune {after}",
    )


python("tarn.create('rain', (2000, 512), block=(1, 512))[...] = 1")
right, saw = attempt("control", prunes=False)
if not right:
    undecided(f"the control failed: {saw}")
verdict(*attempt("pruned", prunes=True))
