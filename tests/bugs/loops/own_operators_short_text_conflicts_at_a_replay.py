"""A step whose body repeats itself, and adds to an array, doesn't conflict at a replay because its operator's struct ends in unset bytes."""

# Open bug: expected to fail.
from rig import Cluster, must, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cmath>
#include <cstdio>
using tarn::Index;
struct Station { double value; char name[24]; };
int main(int, char** words) {
  const bool is_zeroed = std::string(words[1]) == "zeroed";
  tarn::remove("counts"), tarn::remove("x");
  const auto all = tarn::Domain{300, 37}.distributed(tarn::Distribution::block, {100, 16});
  const auto counts = tarn::create<long>("counts", tarn::Domain{16});
  const auto x = tarn::create<double>("x", all);
  tarn::forall(all, [=](Index i, Index j) { x(i, j) = std::sin(i * 37 + j); });
  int conflicts = 0;
  for (int tries = 0; tries < 10; ++tries) try {
    tarn::step([&] {
      tarn::reduce(all, [](Station a, Station b) { return a.value >= b.value ? a : b; }, [=](Index i, Index j) {
        counts(j % 16) += 1;
        Station one;
        if (is_zeroed) one = {};
        one.value = x(i, j);
        std::snprintf(one.name, sizeof one.name, "s%ld", j);
        return one;
      });
      tarn::temporary<long>(tarn::Domain{4}).get();  // So that the loop runs again.
    });
  } catch (const tarn::Conflict&) { ++conflicts; }
  std::printf("%d", conflicts);
}
""",
    "-O2",
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
control, plain = (must(built, how, env=cluster.env) for how in ("zeroed", "plain"))
if control != "0":
    undecided(f"the control had {control} conflicts")
verdict(plain == "0", f"{plain} of 10 steps conflicted, and none with a zeroed struct")
