"""A user who fills the disks with a temporary or with arrays loses their own deleted arrays, and nobody else's."""

import atexit

from _lab import User, said, small_disk
from rig import SCRATCH, TARN, must, program, run, undecided, verdict

disk = small_disk("size=300M")
fill = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** words) try {
  const auto scramble = [](tarn::Array<double, 1> a) {
    tarn::forall(a.domain(), [=](tarn::Index i) { a(i) = tarn::Random(1, i).uniform(); });
  };
  const tarn::Domain domain(std::stol(words[2]) << 17);
  if (words[1] == std::string("temporary")) tarn::step([&] { scramble(tarn::temporary<double>(domain)); });
  else for (int k = 0; k < std::stoi(words[3]); ++k) scramble(tarn::create<double>(words[1] + std::to_string(k), domain));
} catch (const tarn::Error& error) {
  std::cout << error.what() << std::endl;
}
"""
)
atexit.register(run, TARN, "down", "--dir", disk / "cluster")
must(TARN, "up", "--dir", disk / "cluster", "--nodes", 3, "--threads", 1, "--memory", "32M")
for name in "ann", "bob":
    User(disk / "cluster").must(TARN, "user", "key", name, "--to", SCRATCH / name)
ann, bob = User(SCRATCH / "ann"), User(SCRATCH / "bob")
ann.must(fill, "thesis", 8, 1), ann.must(TARN, "rm", "thesis0")
bob.must(fill, "draft", 1, 1), bob.must(TARN, "rm", "draft0")
for words in ("temporary", 340), ("large", 8, 20):
    if "disk" not in (ending := bob.must(fill, *words)):
        undecided(f"Bob did not fill the disk: {ending}")
kept = bob.must(TARN, "ls", "--deleted")
done = ann.tarn("undelete", "thesis0")
verdict(done.returncode == 0 and "draft0" not in kept, f"Ann: {said(done)}. Bob keeps [{kept}]")
