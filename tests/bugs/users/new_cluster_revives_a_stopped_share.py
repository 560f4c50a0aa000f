"""A restore into a new cluster brings back no share unless the operator asks."""

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict


def keys(cluster: Cluster, folder: str) -> list[dict[str, str]]:
    for user in "ann", "bob":
        must(TARN, "user", "key", user, "--to", SCRATCH / f"{folder}-{user}", env=cluster.env)
    return [
        cluster.env | {"TARN_CLUSTER": str(SCRATCH / f"{folder}-{user}" / "cluster.toml")}
        for user in ("ann", "bob")
    ]


PEEK = "import tarn\na = tarn.open('pay')\nprint(a[0])\na[0] = -1"
old = Cluster()
ann, bob = keys(old, "old")
must("/usr/bin/python3", "-c", "import tarn\ntarn.create('pay', 2)[0] = 1", env=ann)
must(TARN, "share", "pay", "bob", "--write", env=ann)
must(TARN, "backup", SCRATCH / "backups", env=old.env)
must(TARN, "share", "pay", "bob", "--stop", env=ann)
if old.python(PEEK, env=bob).stdout:
    undecided("the control failed: Bob read the array after the share was stopped")
old.down()

new = Cluster()
print(must(TARN, "restore", SCRATCH / "backups", env=new.env))
ann, bob = keys(new, "new")
must("/usr/bin/python3", "-c", "import tarn\ntarn.open('pay')[0] = 42", env=ann)
peek = new.python(PEEK, env=bob)
verdict(
    not peek.stdout,
    f"Bob read [{peek.stdout.strip()}] of Ann's new 42, and his write exited {peek.returncode}",
)
