"""A user who has lost every right to an array keeps it locked, so that its owner can't write it.

Promise: changes to shares "apply at once, also to programs that have the array open", and "`tarn::exclusive` needs the right to
write"; somebody who may only read holds writers up for 5 s at most (docs/operate/users.md).
What happens: Bob may write Ann's array, and his program hangs inside an exclusive step. Ann runs `tarn share sst bob --stop`,
which succeeds. His lock is still renewed, for as long as his program lives, and her writes to her own array wait without end.
`tarn status` shows no program, so there is nothing to cancel.
Expected: his lock lapses within seconds, and her write goes through. The control is the same write once his program has ended.
How often: always.
Cause: src/store/server/gate.cpp checks the right only for blocks::Lock. blocks::Renew names no array, and a group doesn't look at its
locks when a right is taken away.
"""

# Open bug: expected to fail.

import time

from _lab import PYTHON, Lab, said
from rig import TARN, program, undecided, verdict

stuck = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
int main() {
  auto sst = tarn::open<double, 1>("sst");
  tarn::step(tarn::exclusive(sst), [&] {
    std::cout << "holding " << +sst(0) << std::endl;
    std::cin.get();
  });
}
"""
)
lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")
ann.must(PYTHON, "-c", "import tarn; tarn.create('sst', (1000,))[...] = 3")
ann.must(TARN, "share", "sst", "bob", "--write")
running = bob.start(stuck)
if (line := running.stdout.readline()) != "holding 3\n":
    undecided(f"Bob's program did not start: {line}")
ann.must(TARN, "share", "sst", "bob", "--stop")

write = "import tarn; tarn.open('sst').fetch_add(0, 1)"
began = time.monotonic()
done = ann.python(write, limit=45)
waited = time.monotonic() - began
running.kill()
ann.must(PYTHON, "-c", write)
verdict(
    done.returncode == 0 and waited < 20,
    f"with Bob's share stopped, Ann's write to her own array took {waited:.0f} s, and ended with: {said(done)}",
)
