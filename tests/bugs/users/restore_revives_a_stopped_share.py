"""A restore gives a user no share, class or quota back, also in a cluster that was filled from the backup."""

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict


def keys(cluster: Cluster) -> list[dict[str, str]]:
    folders = {user: cluster.dir.parent / user for user in ("ann", "bob")}
    for user, folder in folders.items():
        must(TARN, "user", "key", user, "--to", folder, env=cluster.env)
    return [
        cluster.env | {"TARN_CLUSTER": str(folder / "cluster.toml")} for folder in folders.values()
    ]


def users_of(cluster: Cluster) -> list[list[str]]:
    """All that the list says, but for the size of their deleted arrays."""
    rows = [line.split() for line in cluster.tarn("user", "list").stdout.splitlines()]
    return [row[:-3] + row[-1:] for row in rows]


def bob_gets_in(cluster: Cluster, ann: dict[str, str], bob: dict[str, str]) -> str:
    must(TARN, "share", "secret", "bob", "--stop", env=ann)
    must(TARN, "user", "class", "bob", "background", env=cluster.env)
    must(TARN, "user", "quota", "bob", "1M", env=cluster.env)
    users = users_of(cluster)
    must(TARN, "rm", "secret", env=cluster.env)
    must(TARN, "restore", SCRATCH / "backups", env=cluster.env)
    if (now := users_of(cluster)) != users:
        verdict(False, f"the users were {users} and are {now}")
    use = "import tarn\na = tarn.open('secret')\nprint('read', a[...])\na[...] = 0\nprint('and overwrote it')"
    return cluster.python(use, env=bob | {"TARN_WAIT": "5"}).stdout


old, new = Cluster(3), Cluster(3)
ann, bob = keys(old)
must("/usr/bin/python3", "-c", "import tarn\ntarn.create('secret', (4,))[...] = 7", env=ann)
must(TARN, "share", "secret", "bob", "--write", env=ann)
must(TARN, "user", "class", "bob", "reserved", env=old.env)
must(TARN, "backup", "backups", env=old.env)
if bob_gets_in(old, ann, bob):
    undecided("Bob got in in the control")
must(TARN, "restore", "backups", env=new.env)
did = bob_gets_in(new, *keys(new))
verdict(not did, f"after his share was stopped, Bob {did or 'was refused'}")
