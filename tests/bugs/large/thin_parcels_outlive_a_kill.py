"""Reads, writes and += that scatter over far more blocks than a parcel has records match a serial loop, through a kill.

With so little memory, their records travel as singles, are packed and go to disk.
"""

import signal

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
#include <thread>
using tarn::Domain, tarn::Index;
constexpr Index kSide = 2048, kSize = kSide << 12, kCount = kSize / 8;
inline Index anywhere(Index k) { return Index((std::uint64_t(k + 1) * 0x9e3779b97f4a7c15 >> 20) % kSize); }
inline Index uneven(Index k) { return k % 4 == 0 ? anywhere(k % 64) : anywhere(k); }
int main() {
  const auto line = Domain(kSize).distributed(tarn::Distribution::block, {kSide});
  const auto next = tarn::create<Index>("next", line), found = tarn::create<Index>("found", Domain(kCount).distributed(tarn::Distribution::block, {256}));
  const auto sums = tarn::create<float>("sums", Domain(kSize).distributed(tarn::Distribution::cyclic, {kSide}));
  tarn::forall(line, [=](Index k) { next(k) = anywhere(k); });
  std::vector<Index> found_here(kSize), sums_here(kSize);
  std::chrono::steady_clock::duration took{};
  for (Index round = 0; round < 2; ++round) {
    const std::jthread halfway([=] {
      if (round == 1) std::this_thread::sleep_for(took / 2), std::puts("halfway"), std::fflush(stdout);
    });
    tarn::step([&] {
      const auto began = std::chrono::steady_clock::now();
      tarn::forall(found.domain(), [=](Index k) {
        const Index value = next(next(uneven(k + round)));
        found(k) = value;
        sums(value) += float(k % 3);
      });
      took = std::chrono::steady_clock::now() - began;
    });
    for (Index k = 0; k < kCount; ++k) {
      const Index value = anywhere(anywhere(uneven(k + round)));
      found_here[k] = value, sums_here[value] += k % 3;
    }
  }
  tarn::forall(Domain(kCount), [=](Index k) { found(uneven(k) % kCount) += k; });
  for (Index k = 0; k < kCount; ++k) found_here[uneven(k) % kCount] += k;
  tarn::forall(Domain(kCount / 4), [=](Index k) { sums(uneven(k % 100'000)) = float(k); });
  for (Index k = 0; k < kCount / 4; ++k) sums_here[uneven(k % 100'000)] = k;
  const auto digest = [](Index k, Index value, Index sum) { return anywhere(k + anywhere(value) * 7 + anywhere(sum) * 3); };
  Index expected = 0;
  for (Index k = 0; k < kSize; ++k) expected += digest(k, found_here[k], sums_here[k]);
  const Index got = tarn::reduce(line, tarn::sum, [=](Index k) { return digest(k, k < kCount ? Index{found(k)} : 0, Index(sums(k))); });
  std::puts(got == expected ? "the serial answer" : "a wrong answer");
}
"""
)
cluster = Cluster(4, "--threads", 2, "--memory", "48M")
child = cluster.start(job)
if (said := child.stdout.readline()) != "halfway\n":
    undecided(said + child.stderr.read())
cluster.signal(1, signal.SIGKILL)
said, errors = child.communicate(timeout=300)
verdict(said == "the serial answer\n", said + errors[-200:])
