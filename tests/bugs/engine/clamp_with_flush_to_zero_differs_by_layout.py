"""With denormals-are-zero set, `std::clamp` saves the same values in every layout."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <pmmintrin.h>
#include <bit>
#include <cstdio>
using tarn::Index;
int main() {
  int made = 0;
  for (const bool flushes : {false, true}) {
    if (flushes) _mm_setcsr(_mm_getcsr() | _MM_FLUSH_ZERO_ON | _MM_DENORMALS_ZERO_ON);
    for (const Index width : {96, 4}) {
      const auto grid = tarn::Domain(96, 96).distributed(tarn::Distribution::block, {32, width});
      const auto in = tarn::create<double>(std::to_string(made++), grid), out = tarn::create<double>(std::to_string(made++), grid);
      in.put(std::vector(96 * 96, 1e-310));
      tarn::forall(grid, [=](Index y, Index x) { out(y, x) = std::clamp(+in(y, x), -1., 1.); });
      int zeros = 0;
      for (const double& value : out.get()) zeros += std::bit_cast<std::uint64_t>(value) == 0;
      std::printf("%d ", zeros);
    }
  }
}
"""
counts = Cluster(3).run(program(SOURCE)).stdout.split()
if counts[:2] != ["0", "0"] or len(counts) != 4:
    undecided(f"the control gave {counts}")
verdict(
    counts[2] == counts[3],
    f"of 9216 cells, {counts[2]} became 0 with wide blocks, and {counts[3]} with narrow ones",
)
