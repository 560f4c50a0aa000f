"""With several nodes on a host, a worker of one can't read the others' stores."""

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
