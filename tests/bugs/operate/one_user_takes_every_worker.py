"""One user's idle programs can't take every place for a worker: another user's loop still runs."""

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
