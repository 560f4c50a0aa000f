"""A folder that 1938d077 wrote restores, takes a new backup and is pruned, and each backup has the right values."""

from _nodes import client
from _release import adopted
from rig import TARN, Cluster, must, verdict

READ = "import zlib\nprint({name: zlib.crc32(tarn.open(name)[...].tobytes()) for name in tarn.names()})"
cluster = adopted("1938d077")
folder = cluster.dir / "backups"


def check_restore() -> None:
    new = Cluster()
    must(TARN, "restore", folder, env=new.env)
    saved, restored = client(cluster, READ), client(new, READ)
    if saved != restored or "'counts':" not in saved:
        verdict(False, f"{saved} came back as {restored}")


check_restore()
must("/usr/bin/python3", "-c", "import tarn\ntarn.open('counts')[0] = 77", env=cluster.env)
must(TARN, "backup", folder, env=cluster.env)
said = must(TARN, "backup", folder, "--prune", 1, "--all-clusters", env=cluster.env)
check_restore()
verdict("Kept 1 of 2" in said, said)
