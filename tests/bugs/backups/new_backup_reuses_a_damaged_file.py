"""A new backup of a healthy cluster succeeds, but can't be restored, as it reuses an older file that was damaged before.

Promise: docs/operate/backups.md, "A backup is the whole cluster at one instant", and protects "against the loss of the whole
cluster". The same page excuses it: "a new backup checks only the sizes of the older files that it reuses".
What happens: some bytes of a backup's pack change. Later backups exit 0, and `--prune 1` keeps only the last. Its restore fails.
Expected: a later backup fails, or can be restored.
How often: always (3 of 3 runs).
Cause (read in the manual): nothing reads a reused pack again unless the operator asks for `--verify`.
"""

# Open bug: expected to fail.

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
must(
    "/usr/bin/python3",
    "-c",
    "import numpy, tarn; tarn.create('a', 1 << 20)[...] = numpy.random.rand(1 << 20)",
    env=cluster.env,
)


def trial(name: str, damages: bool) -> str:
    folder = SCRATCH / name
    must(TARN, "backup", folder, env=cluster.env)
    if damages:
        pack = max(
            (file for file in folder.rglob("*") if file.is_file()),
            key=lambda file: file.stat().st_size,
        )
        pack.chmod(0o600)
        with pack.open("r+b") as file:
            file.seek(pack.stat().st_size // 2)
            file.write(bytes(512))
    for _ in range(3):
        if cluster.tarn("backup", folder).returncode:
            return "refused"
    must(TARN, "backup", folder, "--prune", 1, env=cluster.env)
    restored = cluster.tarn("restore", folder, "a", "--as", name)
    return restored.stderr if restored.returncode else "restored"


if (control := trial("whole", False)) != "restored":
    undecided(f"with no damage: {control}")
found = trial("damaged", True)
verdict(
    found in ("restored", "refused"),
    f"three backups followed the damage, and the last gives: {found}",
)
