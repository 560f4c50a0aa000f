"""A backup that succeeds can be restored, though a file of the one before was damaged."""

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
