"""Subtracting 0 from a NaN gives the standard one in every layout."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <bit>
#include <cstdio>
using tarn::Index;
int main() {
  int made = 0;
  for (const double loss : {1.0, 0.0})
    for (const Index width : {96, 4}) {
      const auto a = tarn::create<double>(std::to_string(made++), tarn::Domain(96, 96).distributed(tarn::Distribution::block, {32, width}));
      a.put(std::vector(96 * 96, std::bit_cast<double>(0xfff8'0000'0000'0000)));
      tarn::forall(a.domain(), [=](Index y, Index x) { a(y, x) -= loss; });
      int other = 0;
      for (const double value : a.get()) other += std::bit_cast<std::uint64_t>(value) != 0x7ff8'0000'0000'0000;
      std::printf("%d ", other);
    }
}
"""
counts = Cluster(3).run(program(SOURCE)).stdout.split()
if counts[:2] != ["0", "0"] or len(counts) != 4:
    undecided(f"the control gave {counts}")
verdict(
    counts[2] == counts[3],
    f"NaNs that are not the standard one: {counts[2]} with wide blocks, {counts[3]} with narrow ones",
)
