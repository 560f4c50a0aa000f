"""A whole restore gives a user with a valid key a share that was stopped, if the cluster was itself filled from a backup.

Promise: tests/promises.md N19, a restore "revives no share in a running cluster". docs/operate/backups.md has the operator
repeat `tarn share --stop` "and then give each user a new key", and the command says "Each user needs a key".
What happens: a new cluster is filled from a backup, and its users get keys. Ann stops Bob's share, and the operator lowers
his class and quota. Later the arrays are removed and restored again. Bob's present key at once reads and overwrites Ann's
array, and he has the reserved class and no quota. In the backup's own cluster, the same commands leave him shut out.
Expected: Bob can't use the array with the key that he has.
How often: always (3 of 3).
Cause (read): RestoreRun::choose, in cli/backup/restoring.cpp, takes every cluster whose ID differs from the manifest's
for a new one, whether or not its users have valid keys.
"""

# Open bug: expected to fail.

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict


def keys(cluster: Cluster) -> list[dict[str, str]]:
    folders = {user: cluster.dir.parent / user for user in ("ann", "bob")}
    for user, folder in folders.items():
        must(TARN, "user", "key", user, "--to", folder, env=cluster.env)
    return [
        cluster.env | {"TARN_CLUSTER": str(folder / "cluster.toml")} for folder in folders.values()
    ]


def bob_gets_in(cluster: Cluster, ann: dict[str, str], bob: dict[str, str]) -> str:
    must(TARN, "share", "secret", "bob", "--stop", env=ann)
    must(TARN, "user", "class", "bob", "background", env=cluster.env)
    must(TARN, "user", "quota", "bob", "1M", env=cluster.env)
    must(TARN, "rm", "secret", env=cluster.env)
    must(TARN, "restore", SCRATCH / "backups", env=cluster.env)
    print(cluster.tarn("user", "list").stdout)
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
