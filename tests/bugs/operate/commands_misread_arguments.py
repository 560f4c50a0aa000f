"""Commands change just what was named, or refuse and change nothing."""

from _nodes import client, prepare
from rig import SCRATCH, TARN, Cluster, must, verdict

cluster = Cluster()
prepare(cluster, "for name in 'a', '[a]', 'b', 'c': tarn.create(name, 3, attrs={'units': 'K'})")
must(TARN, "backup", "backups", env=cluster.env)
must(TARN, "rm", "a", "[a]", env=cluster.env)
wrong = []
cluster.tarn("restore", "backups", "[a]")
if client(cluster, "print('a' in tarn.names())") == "True":
    wrong.append("`restore '[a]'` restored a")
if (
    not cluster.tarn("rm", "--now=false", "b").returncode
    and cluster.tarn("undelete", "b").returncode
):
    wrong.append("`rm --now=false` kept nothing")
cluster.tarn("set", "c", "--coordinate", "", "units=days")
if client(cluster, "print(tarn.open('c').attrs['units'])") != "K":
    wrong.append("`set --coordinate ''` changed the array's own units")
must(TARN, "set", "c", "dimensions=x", env=cluster.env)
must(TARN, "set", "c", "--coordinate", "x", "--values", f"-0,0.1,{2**70}", env=cluster.env)
for words in (
    ("set", "c", "--coordinate", "y", "--text", ""),
    ("set", "c", "--coordinate", "x", "--values", f"1,2,{2**63 + 1}"),
    ("set", "c", "--coordinate", "x", "--values", f"1,2.5,{2**53 + 1}"),
    ("set", "c", "--coordinate", "x", "--values", "1,2,1e999"),
    ("restore", "backups", "a", "--as", ""),
    ("ls", "--cluster", ""),
):
    if not cluster.tarn(*words).returncode:
        wrong.append(f"{words} succeeded")

must(TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
ann = {"TARN_CLUSTER": f"{SCRATCH}/ann/cluster.toml"}
must(TARN, "share", "c", "ann", env=cluster.env)
for others in "c", "[a]":
    cluster.tarn("cp", "c", "hers", env=ann)
    if not cluster.tarn("rm", "-f", "hers", others, env=ann).returncode or "hers" not in must(
        TARN, "ls", env=ann
    ):
        wrong.append(f"`rm` stopped half way at the operator's {others}")
verdict(not wrong, "; ".join(wrong) or "all are right")
