"""`lower_to` compares a value that is too large for the array's type as it is, and not as a wrapped number.

Each cell of an int32 map keeps its first day of frost, and a day without frost offers the largest Index.
"""

from rig import SCRATCH, TARN, Cluster, run, undecided, verdict

(SCRATCH / "frost.cpp").write_text(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <limits>
using tarn::Index;
int main(int, char** words) {
  const auto first = tarn::create<DAY>(words[1], tarn::Domain{3});
  tarn::forall(first.domain(), [=](Index cell) { first(cell) = 9999; });
  try {
    tarn::forall(tarn::Domain{365, 3}, [=](Index day, Index cell) {
      const bool has_frost = day >= 280 + 10 * cell;
      first(cell).lower_to(has_frost ? day : std::numeric_limits<Index>::max());
    });
    for (const long day : first.get()) std::printf("%ld ", day);
  } catch (const tarn::Error&) { std::printf("refused"); }
}
"""
)
cluster, seen = Cluster(), []
for kind in "int64_t", "int32_t":
    built = run(TARN, "c++", "frost.cpp", f"-DDAY=std::{kind}", "-o", kind, limit=600)
    seen.append("refused" if built.returncode else cluster.run(SCRATCH / kind, kind).stdout.strip())
if seen[0] != "280 290 300":
    undecided(f"the control failed: {seen}")
verdict(
    seen[1] in (seen[0], "refused"),
    f"the first frosts are on days {seen[0]}, and the int32 map has {seen[1]}",
)
