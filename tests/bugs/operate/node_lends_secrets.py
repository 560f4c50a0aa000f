"""No body reads a store or key whose mode was widened, nor another account's private file, even on a node of root."""

import os

from _lab import Lab, is_root, said, until
from _lending import READER, TREE
from rig import TARN, must, undecided, verdict

must(TARN, "up", "--dir", TREE / "c", "--nodes", 3, "--threads", 1)
must(TARN, "down", "--dir", TREE / "c")
must("chmod", "-R", "a+rX", TREE)
secrets = ["c/node-0/store/disk.reserve", "c/node.key", "c/client.key"]
lab = Lab(3, "--allow-read", TREE)
bob = lab.user("bob")


def readable() -> list[str]:
    return [file for file in ["one", *secrets] if said(bob.run(READER, TREE / file, 1)) == "1"]


if is_root():
    must("install", "-m", "640", "-g", lab.account, TREE / "c/node.key", TREE / "for-the-group")
    must("install", "-m", "600", "-o", lab.account + 1, TREE / "one", TREE / "diary")
    secrets += ["for-the-group", "diary"]
read = readable()
if is_root():
    lab.stop_all()
    must("chown", "-R", os.getuid(), lab.dir)
    lab.account = None
    for node in range(3):
        lab.start_node(node)
    if not until(lab.serves, 40):
        undecided("the cluster did not start")
    read += [f"{file} through root" for file in readable()]
verdict(read == ["one", "one through root"][: 1 + is_root()], f"Bob's body could read {read}")
