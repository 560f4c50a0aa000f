"""After a byte of a pack goes bad, the nightly commands still leave a backup that can be restored."""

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
