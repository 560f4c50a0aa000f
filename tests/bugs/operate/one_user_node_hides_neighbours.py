"""A node with --one-user hides a node that starts under its --allow-read, before any other user has come.

Promise: docs/operate/confinement.md, a worker never reads any node's folder or keys, and such a node gets to serve.
"""

from _lab import Lab, said, until
from rig import SCRATCH, must, program, undecided, verdict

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
  }, std::string(argv[1])) << std::endl;
  if (argv[2] != nullptr) std::cin.get();
}
"""
)
tree = SCRATCH / "tree"
tree.mkdir()
lab = Lab(3, "--one-user", "--allow-read", tree)
if lab.account:
    must("chown", lab.account, tree)
waiting = lab.start(reader, "/dev/null", "wait")
if waiting.stdout.readline() != "0\n":
    undecided("the operator's program did not run")


class Second(Lab):
    account = property(lambda _: lab.account, lambda *_: None)

    def serves(self) -> bool:
        return bool(self.ended()) or super().serves()


faults = []
second = Second(3, data=tree / "second")
if second.ended():
    faults.append(f"a new node ended: {second.last_words(second.ended()[0])[-170:]}")
second.stop_all()
waiting.kill()
until(lambda: False, 2)

third = Second(3, data=tree / "third")
if third.ended():
    undecided(third.last_words(third.ended()[0]))
until(lambda: False, 4)
third.stop_all()
bob = lab.user("bob")
files = ["third/node-0/store/disk.reserve"]
if readable := [file for file in files if said(bob.run(reader, tree / file)) == "64"]:
    faults.insert(0, f"Bob's body could read {readable}")
verdict(not faults, "; ".join(faults) or "the neighbours started, and stayed hidden")
