"""With two nodes on a host, a worker of one can read the other's store, and so every user's private arrays.

Promise: a worker "never reads the node's folder, the keys, ... other workers' folders", whatever --allow-read gives
(docs/operate/confinement.md); "others can't open, list, read or write" an array (docs/operate/users.md).
What happens: a host runs several nodes (`tarn init --nodes-per-host`), in /data/node-K, with `--allow-read /data` for the input
files that bodies read. Each node hides only its own folder. Bob's body opens the other nodes' logs and block files, which hold
Ann's private values, and their workers' folders. The same holds with no option if the folders are under /usr, such as /usr/local/var.
Expected: no node's folder can be read, or such a node refuses to start. The control is the node's own folder, which is refused.
How often: always.
Cause: src/node/node.cpp, start_supervisor, lists only options_.folder as hidden, and all nodes have one user ID.
"""

# Open bug: expected to fail.

from _lab import PYTHON, Lab, said
from rig import SCRATCH, program, verdict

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
data = SCRATCH / "data"
data.mkdir()
(data / "input.txt").write_text("input\n")
lab = Lab(3, "--allow-read", data, data=data)
ann, bob = lab.user("ann"), lab.user("bob")
ann.must(
    PYTHON,
    "-c",
    "import numpy, tarn; tarn.create('private', (600000,))[...] = numpy.random.rand(600000)",
)
bob.must(reader, data / "input.txt")
readable = [
    node
    for node in range(3)
    if said(bob.run(reader, data / f"node-{node}/store/blobs.data")) == "64"
]
verdict(
    not readable,
    f"of three nodes on one host, Bob's body could read the block files of nodes {readable}",
)
