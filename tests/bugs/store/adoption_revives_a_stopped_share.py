"""Putting back copies of the nodes' folders brings back no share unless the operator asks. Later shares outlast a restart."""

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster()


def key(user: str, folder: str) -> dict[str, str]:
    must(TARN, "user", "key", user, "--to", f"{user}-{folder}", env=cluster.env)
    return cluster.env | {"TARN_CLUSTER": str(SCRATCH / f"{user}-{folder}" / "cluster.toml")}


def may_read(user: dict[str, str]) -> bool:
    return bool(cluster.python("import tarn; print(tarn.open('pay')[0])", env=user).stdout)


ann, bob = key("ann", "first"), key("bob", "first")
must("/usr/bin/python3", "-c", "import tarn; tarn.create('pay', 2)[0] = 1", env=ann)
must(TARN, "share", "pay", "bob", "--write", env=ann)
cluster.down()
must("cp", "-a", cluster.dir, "monday")
cluster.up()
must(TARN, "share", "pay", "bob", "--stop", env=ann)
if may_read(bob):
    undecided("the control failed: Bob read the array after the share was stopped")
saw = {}
for way, flags in {"asked": ["--with-shares"], "restore": [], "up": None}.items():
    cluster.down()
    must("mv", cluster.dir, f"before-{way}")
    must("cp", "-a", "monday", cluster.dir)
    if flags is not None:
        must(TARN, "restore", "--adopt", "--dir", cluster.dir, *flags)
    cluster.up()
    ann, bob = key("ann", way), key("bob", way)
    saw[way] = may_read(bob)
must(TARN, "share", "pay", "bob", env=ann)
cluster.down()
cluster.up()
saw["again"] = may_read(bob)
verdict(saw == dict(asked=True, restore=False, up=False, again=True), f"Bob could read: {saw}")
