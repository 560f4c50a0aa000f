"""Sparse steps that follow one another faster than their patches are folded lose no write.

The first are saved as patches, and later ones partly as whole blocks, as the groups' room runs out.
Half of them have a second loop that reads the first one's writes.
"""

from rig import Cluster, program, verdict

update = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index kBlocks = 12'000, kSide = 65536, kChanged = 100, kSteps = 8;
int main() {
  const auto line = tarn::Domain(kBlocks * kSide).distributed(tarn::Distribution::block, {kSide});
  const auto a = tarn::create<std::int8_t>("a", line);
  for (Index step = 0; step < kSteps; ++step) {
    tarn::step([&] {
      tarn::forall(tarn::Domain(kBlocks * kChanged), [=](Index k) { a(k / kChanged * kSide + k % kChanged * 640 + step) = 1; });
      if (step % 2) tarn::forall(tarn::Domain(kBlocks), [=](Index k) { a(k * kSide + step) = a(k * kSide + 640 + step) + 1; });
    });
  }
  const Index sum = tarn::reduce(line, tarn::sum, [=](Index k) { return Index{a(k)}; });
  std::puts(sum == kSteps * kBlocks * kChanged + kSteps / 2 * kBlocks ? "right" : "wrong");
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "2G")
done = cluster.run(update, limit=300)
verdict(done.stdout.strip() == "right", done.stdout or done.stderr[-200:])
