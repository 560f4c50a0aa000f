"""A flipped byte in what an index holds of one array keeps no other array from being restored."""

from _nodes import client, prepare
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

VALUE = 0x1122334455667788
cluster, folder = Cluster(), SCRATCH / "backups"
# An element that was written by itself is a patch, which lies in the index.
prepare(cluster, f"save('a', 8)\nsave('b', 8)\ntarn.open('a')[5] = {VALUE}")
must(TARN, "backup", folder, env=cluster.env)
right, flipped = (value.to_bytes(8, "little") for value in (VALUE, VALUE ^ 1))
files = [file for file in folder.glob("data/*/*/*") if right in file.read_bytes()]
if not files:
    undecided("no file has the element")
for file in files:
    file.write_bytes(file.read_bytes().replace(right, flipped))
damaged, other = (cluster.tarn("restore", folder, name, "--as", name * 2) for name in "ab")
said = client(cluster, "print(check('bb', 8))")
verified = cluster.tarn("backup", folder, "--verify")
verdict(
    "is damaged" in damaged.stderr and "is damaged" in verified.stdout and said == "whole",
    f"the other array is {said}. {other.stderr} {verified.stdout} {damaged.stdout}",
)
