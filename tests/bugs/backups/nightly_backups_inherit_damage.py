"""After one byte of a pack goes bad, every later backup reports success but can't be restored, and pruning deletes the last that can.

Promise: docs/operate/backups.md, a backup protects "against the loss of the whole cluster". tests/promises.md N19. The page
excuses it: "Verify now and then, because a new backup checks only the sizes of the older files that it reuses".
What happens: backup 1 is whole. One byte of a pack of backup 2, a `--full` one, is flipped. The manual's two nightly
commands then run for two nights, with `--prune 3`. All exit with 0, though the cluster still has the good blocks. No
backup that is left can be restored, and the whole restore brings back no array at all, not even the undamaged ones.
Expected: some backup that is kept restores the array, or one of the nightly commands fails before the last whole one goes.
How often: always (3 of 3).
Cause (read): GroupSaver::borrow_from_base (backup/saving.cpp) and prune_backups (cli/backup/upkeep.cpp) check only sizes.
"""

# Open bug: expected to fail.

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

MAKE = "import numpy, tarn\ntarn.create('rain', (64, 4096), block=(1, 4096))[...] = numpy.random.default_rng(1).random((64, 4096))"
cluster = Cluster(3)
must("/usr/bin/python3", "-c", MAKE, env=cluster.env)


def restorable(name: str, flips: bool) -> tuple[list[int], list[int]]:
    folder = SCRATCH / name
    must(TARN, "backup", folder, env=cluster.env)
    must(TARN, "backup", folder, "--full", env=cluster.env)
    must(TARN, "backup", folder, "--verify", env=cluster.env)
    if flips:
        pack = max(folder.glob("data/000002/*/*"), key=lambda path: path.stat().st_size)
        contents = bytearray(pack.read_bytes())
        contents[len(contents) // 2] ^= 1
        pack.write_bytes(contents)
    codes = [
        cluster.tarn("backup", folder, *flags).returncode
        for _ in range(2)
        for flags in ((), ("--prune", 3))
    ]
    tries = {
        n: cluster.tarn("restore", folder, "rain", "--backup", n, "--as", f"{name}{n}")
        for n in range(1, 5)
    }
    for n in tries:
        cluster.tarn("rm", "--now", f"{name}{n}")
    return [n for n, done in tries.items() if done.returncode == 0], codes


if (control := restorable("control", False))[0] != [2, 3, 4]:
    undecided(f"the control gave {control}")
good, codes = restorable("damaged", True)
verdict(
    bool(good),
    f"the nightly commands exited with {codes}, and the backups that can be restored are {good}",
)
