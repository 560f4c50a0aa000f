"""Promise: "any Error but OutcomeUnknown means that nothing was written" (docs/guarantees.md); a quota refuses at the start, "and never a
loop halfway" (docs/operate/users.md); "the new part counts towards the owner's quota" (docs/program/growing.md).
"""


from _lab import Lab
from rig import TARN, program, undecided, verdict

daily = program(
    r"""
#include <cmath>
#include <iostream>
#include <tarn/tarn.hpp>
int main(int, char** argv) {
  const std::string folder = argv[1];
  auto days = tarn::create<std::int64_t>(folder + "days", tarn::Domain{1});
  tarn::create<double>(folder + "sst", tarn::Domain{0, 100000}.growing());
  try {
    tarn::extend<double, 2>(folder + "sst", 10, [&](const auto& longer, tarn::Index first) {
      auto scratch = tarn::create<double>(folder + "scratch", tarn::Domain{10, 100000});
      tarn::forall(scratch.domain(), [=](tarn::Index t, tarn::Index i) { longer(first + t, i) = std::sqrt(t * 1e5 + i); });
      days(0) += 10;
    });
  } catch (const tarn::Error& error) {
    std::cerr << error.what();
  }
  std::cout << +days(0) << " " << tarn::describe(folder + "sst").extents[0];
}
"""
)
lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")
lab.must(TARN, "user", "quota", "bob", "20M")
lab.must(TARN, "user", "quota", "ann", "10M")
if (control := bob.must(daily, "bob/")) != "10 10":
    undecided(f"the control gave {control}")
done = ann.run(daily, "ann/")
days, length = done.stdout.split()
verdict(
    days == length,
    f"the counter says {days} days and the array has {length}, after: {done.stderr[:150]}",
)
