"""A loop whose writes fit runs, though it makes them all early in a domain that would not fit."""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>
using tarn::Domain, tarn::Index;

inline std::uint64_t scramble(std::uint64_t k) {
  k = (k + 1) * 0x9e3779b97f4a7c15;
  return ((k ^ k >> 29) * 0xbf58476d1ce4e5b9) >> 16;
}

int main() try {
  constexpr Index kSize = Index{1} << 30, kWritten = Index{45} << 20;
  const auto a = tarn::create<Index>("a", Domain{kSize}.distributed(tarn::Distribution::block_cyclic, {1 << 16}));
  const auto value = [](Index k) { return scramble(k) << 15 ^ scramble(~k); };
  tarn::step([&] {
    tarn::forall(a.domain(), [=](Index k) {
      if (k < kWritten) a(k) = value(k);
    });
    const Index wrong = tarn::reduce(Domain{kWritten}, tarn::sum, [=](Index k) { return Index{a(k) != Index(value(k))}; });
    std::printf("%ld wrong\n", wrong), std::fflush(stdout);
    std::_Exit(0);  // Three replicas would not fit.
  });
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
done = Cluster(3, "--threads", 1, "--memory", "16M", "--disk", "160M").run(job, limit=200)
verdict(done.stdout == "0 wrong\n", done.stdout + done.stderr[-200:])
