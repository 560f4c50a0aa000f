"""A scan in place of a long line gives its operator only real terms, so a checked sum doesn't throw."""

from rig import Cluster, must, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <stdexcept>
using tarn::Index;
int main() {
  const tarn::Domain line{300'000};
  const auto counts = tarn::create<int>("counts", line), totals = tarn::create<int>("totals", line);
  tarn::forall(line, [=](Index i) { counts(i) = 7000; });
  const auto checked_sum = [](int total, int term) {
    if (__builtin_add_overflow(total, term, &total)) throw std::overflow_error("the total is too large");
    return total;
  };
  for (const auto& into : {totals, counts}) {
    try {
      tarn::scan(tarn::axis(0), counts, into, checked_sum);
      std::printf("%d\n", +into(299'999));
    } catch (const tarn::Error& error) { std::puts(error.what()); }
  }
}
"""
)
beside, in_place = must(built, env=Cluster().env).split("\n", 1)
if beside != "2100000000":
    undecided(f"the control gave {beside}")
verdict(
    in_place.strip() == beside, f"into another array it gave {beside}, and in place: {in_place}"
)
