"""After a loss, just the arrays that it may have touched are in doubt, until their owners accept or remove them."""

from _nodes import client, lose_disk, prepare, start, status, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

HOLDER = """
import tarn
wide = tarn.open('wide')
def refused(call):
    try: call()
    except tarn.Error as error: return 'in doubt' in str(error)
    return False
for _ in range(3):
    calls = [call for row in range(96) for call in (lambda row=row: wide[row, 0], lambda row=row: wide.fetch_add((row, 1), 1))]
    print(sum(map(refused, [*calls, wide.sum, lambda: wide.__setitem__(..., 5)])), flush=True)
    input()
"""
cluster = Cluster(6)
keys = {}
for user in ("ann", "bob"):
    must(TARN, "user", "key", user, "--to", SCRATCH / user, env=cluster.env)
    keys[user] = SCRATCH / user / "cluster.toml"
ann = {"TARN_CLUSTER": str(keys["ann"])}


def expect(found: object, wanted: object, what: str) -> None:
    if found != wanted:
        verdict(False, f"{what}: {found}, and not {wanted}")


def refusals() -> str:
    holder.stdin.write("\n")
    holder.stdin.flush()
    return holder.stdout.readline().strip()


prepare(
    cluster,
    "for name in 'wide', 'spare': tarn.create(name, (96, 64), block=(1, 64))[...] = 5",
    env=ann,
)
prepare(cluster, "for k in range(1, 25): tarn.create(f'small{k}', (k,))[...] = 5", env=ann)
must(TARN, "share", "wide", "bob", "--write", env=ann)
holder = cluster.start("/usr/bin/python3", "-c", HOLDER)
expect(holder.stdout.readline(), "0\n", "calls refused at first")
lose_disk(cluster, 3, 4, 5)
start(cluster, 3, 4, 5)
if not until(lambda: cluster.tarn("recover", "--yes", "--accept-loss").returncode == 0, 50):
    undecided("the cluster did not resume")

doubted = set(status(cluster)["arrays_in_doubt"])
lines = cluster.tarn("ls").stdout.splitlines()
expect({line.split()[0] for line in lines if "in doubt" in line}, doubted, "in doubt by `tarn ls`")
expect("wide, of ann" in cluster.tarn("status").stdout, True, "`tarn status` names it")
expect("spare" in cluster.tarn("status", "--cluster", keys["bob"]).stdout, False, "Bob sees it")
sound = sorted({line.split()[0] for line in lines} - doubted)
means = client(cluster, f"print({{float(tarn.open(name).mean()) for name in {sound}}})", env=ann)
expect(means, "{5.0}", "the means of the other arrays")
expect(client(cluster, "save('new', 4); print(check('new', 4))", env=ann), "whole", "a new array")
expect(refusals(), "194", "calls refused through an old handle")

expect(cluster.tarn("accept", "wide", "--cluster", keys["bob"]).returncode, 1, "Bob's accept")
expect(cluster.tarn("accept", "wide", "typo").returncode, 1, "an accept with a wrong name")
expect(set(status(cluster)["arrays_in_doubt"]), doubted, "in doubt after those")
must(TARN, "accept", "wide", env=ann)
expect(refusals(), "0", "calls refused once it is accepted")
must(TARN, "rm", "spare", env=ann)
expect(set(status(cluster)["arrays_in_doubt"]), doubted - {"wide", "spare"}, "in doubt at last")
verdict(True, f"{len(doubted)} arrays were in doubt, and {len(sound)} were not")
