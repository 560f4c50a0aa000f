"""Once an array is no longer shared, a program's loops over its other arrays go on."""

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
