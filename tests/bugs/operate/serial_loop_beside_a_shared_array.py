"""A serial loop keeps its locks on the user's own arrays, though it has another's open that it may only read.

That one's owner is held up only for a few seconds.
"""

import time

from _lab import Lab
from rig import TARN, program, undecided, verdict

job = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
int visits;
int main(int, char** words) {
  const std::string role = words[1];
  if (role == "create") tarn::create<long>(words[2], tarn::Domain(4));
  if (role == "add") tarn::open<long, 1>(words[2])(0) += 100;
  if (role == "show") std::cout << +tarn::open<long, 1>(words[2])(0);
  if (role != "loop") return 0;
  tarn::open<long, 1>("shared");
  const auto own = tarn::open<long, 1>("own");
  tarn::forall(own.domain(), [=](tarn::Index k) {
    own(k) = own(k) + 1;
    if (++visits == 2) std::cout << "in the loop" << std::endl, std::cin.get();
  });
}
"""
)
lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")
ann.must(job, "create", "shared")
ann.must(TARN, "share", "shared", "bob")
bob.must(job, "create", "own")

loop = bob.start(job, "loop")
if "in the loop\n" not in loop.stdout:
    undecided("the loop did not begin")
rival = bob.start(job, "add", "own")
owner = ann.run(job, "add", "shared")
time.sleep(1)  # For the rival to pass too, if it can.
said = loop.communicate("\n")[0]
rival.wait()
own = bob.must(job, "show", "own")
verdict(
    (owner.returncode, loop.returncode, own) == (0, 0, "101"),
    f"the owner's write exited {owner.returncode}, and the user's array has {own}. {said}",
)
