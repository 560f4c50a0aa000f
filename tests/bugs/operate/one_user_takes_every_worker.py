"""One user's idle programs take every place for a worker, and nobody else, not even the operator, can run a loop.

Promise: keys, quotas and limits keep a cluster's users apart (docs/operate/users.md). No page
for users or operators has this limit.
What happens: Ann's job array starts 256 tasks. Each runs one tiny loop and then waits, keeping its worker on every node. Every loop of every
other user now fails with "running 256 programs, which is its limit", and so do `tarn stats` and a fill from Python. Adding nodes doesn't help.
Expected: Ann is refused first, or idle workers make way. The control is Bob's loop beforehand.
How often: always.
Cause: src/node/supervisor.cpp, Supervisor::start, has one limit for all users.
"""

# Open bug: expected to fail.

import select

from _lab import Lab, said
from rig import program, undecided, verdict

task = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
int main(int count, char**) {
  try {
    std::cout << tarn::reduce(tarn::Domain{1000}, tarn::sum, [](tarn::Index i) { return i; }) << std::endl;
  } catch (const tarn::Error& error) {
    std::cout << error.what() << std::endl;
  }
  if (count > 1) std::cin.get();
}
"""
)
lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")
if (control := said(bob.run(task))) != "499500":
    undecided(f"the control gave: {control}")
started = 0
while started < 260:
    output = ann.start(task, "wait").stdout
    if not select.select([output], [], [], 10)[0] or output.readline() != "499500\n":
        break
    started += 1
outcome = said(bob.run(task, limit=30))
verdict(outcome == "499500", f"beside {started} idle programs of Ann's, Bob's loop gave: {outcome}")
