"""A loop that changes 48 million scattered elements of one group is saved. That is about 1% of a real machine's field.

As patches they would pass the limit on a group's staged writes. It takes a --memory of over about 24G to show that, since with less
the worker keeps whole blocks anyway. The array is of bytes, and nearly all unwritten, only to keep it small.
"""

from rig import Cluster, program, verdict

update = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
// So many blocks that the first 24,000 are all one group's.
constexpr Index kAll = 40'000'000, kBlocks = 24'000, kSide = 32768, kChanged = 2000;
int main() try {
  const auto a = tarn::create<std::int8_t>("a", tarn::Domain(kAll * kSide).distributed(tarn::Distribution::block, {kSide}));
  tarn::forall(tarn::Domain(kBlocks * kChanged), [=](Index k) { a(k / kChanged * kSide + k % kChanged * 16) = 1; });
  std::puts(a(kBlocks * kSide - kSide) == 1 ? "saved" : "a wrong value");
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
done = Cluster(3, "--threads", 2, "--memory", "64G").run(update, limit=300)
verdict(done.stdout.strip() == "saved", done.stdout or done.stderr[-200:])
