"""Once Ann stops sharing an array, every loop of Bob's program fails, also those that use only his own arrays.

Promise: "a connected program gets no error from a fault but Conflict", and a body fails "only its own loop" (docs/guarantees.md);
stopping a share takes away the right to that array (docs/operate/users.md).
What happens: Bob's job reads a value from Ann's array as it starts, and lets the handle go out of scope. Later Ann runs
`tarn share sst bob --stop`. From then on each loop, reduction and step of the job fails with "bob may not read an array that
belongs to ann", though none touches it. There is no way to close an array, so the job can only end.
Expected: only what uses Ann's array fails. That is what happens if she removes it, which is the control.
How often: always.
Cause: src/caller/loops/basis.cpp, take_basis, snapshots every array that the program has ever opened, and leaves one out only
after kNotFound, not after kDenied.
"""

# Open bug: expected to fail.

from _lab import PYTHON, Lab
from rig import TARN, program, undecided, verdict

job = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
int main(int, char** argv) {
  const double start = tarn::open<double, 1>(argv[1])(0);
  auto own = tarn::create<double>(argv[2], tarn::Domain{100000});
  tarn::forall(own.domain(), [=](tarn::Index i) { own(i) = start; });
  std::cout << "ready" << std::endl;
  std::cin.get();
  std::string last = "went on";
  for (int attempt = 0; attempt < 3; ++attempt) {
    try {
      tarn::step([&] { tarn::forall(own.domain(), [=](tarn::Index i) { own(i) = own(i) + 1; }); });
      tarn::forall(own.domain(), [=](tarn::Index i) { own(i) = own(i) * 2; });
    } catch (const tarn::Error& error) {
      last = error.what();
    }
  }
  std::cout << last << std::endl;
}
"""
)
lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")


def after(name: str, *command: str) -> str:
    ann.must(PYTHON, "-c", f"import tarn; tarn.create('{name}', (100000,))[...] = 3")
    ann.must(TARN, "share", name, "bob")
    running = bob.start(job, name, f"bob-{name}")
    if (line := running.stdout.readline()) != "ready\n":
        undecided(f"Bob's job did not start: {line}")
    ann.must(TARN, *command)
    return running.communicate("\n", timeout=60)[0].strip()


if (control := after("wind", "rm", "wind")) != "went on":
    undecided(f"the control failed: {control}")
outcome = after("sst", "share", "sst", "bob", "--stop")
verdict(
    outcome == "went on", f"after Ann stopped sharing, Bob's loops over his own array: {outcome}"
)
