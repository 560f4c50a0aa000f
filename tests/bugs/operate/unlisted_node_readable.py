"""A worker can't read a stopped node's store that lies, in an --allow-read tree, below a folder that its node can enter but not list.

Promise: a worker never reads any node's folder (docs/operate/confinement.md).
"""

from _lab import Lab, said, until
from rig import SCRATCH, TARN, must, program, undecided, verdict

reader = program(
    r"""
#include <fcntl.h>
#include <unistd.h>
#include <iostream>
#include <tarn/tarn.hpp>
int main(int, char** argv) {
  std::cout << tarn::reduce(tarn::Domain{1}, tarn::sum, [](tarn::Index, const std::string& path) {
    char bytes[64];
    const int file = open(path.c_str(), O_RDONLY);
    return file < 0 ? 0L : read(file, bytes, sizeof bytes);
  }, std::string(argv[1]));
}
"""
)
tree = SCRATCH / "tree"
(tree / "unlisted").mkdir(parents=True)
must(TARN, "up", "--dir", tree / "unlisted/c", "--nodes", 3, "--threads", 1)
must(TARN, "down", "--dir", tree / "unlisted/c")
lab = Lab()
lab.stop_all()
if lab.account:
    must("chown", "-R", lab.account, tree)
(tree / "unlisted").chmod(0o311)
for node in range(3):
    lab.start_node(node, "--allow-read", tree)
if not until(lab.serves, 30):
    undecided("the cluster did not start")
bob = lab.user("bob")
files = ["unlisted/c/node-0/store/disk.reserve"]
readable = [file for file in files if said(bob.run(reader, tree / file)) == "64"]
(tree / "unlisted").chmod(0o755)
verdict(not readable, f"Bob's body could read {readable}")
