"""A loop that is run a second time, and then reads other blocks, gives the right sum."""

from rig import Cluster, program, undecided, verdict

lookups = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Domain, tarn::Index;
constexpr Index kPart = 6'000'000, kSize = 8 * kPart;

inline Index place_in_part(std::uint64_t k) {
  k = (k + 1) * 0x9e3779b97f4a7c15;
  return (((k ^ k >> 29) * 0xbf58476d1ce4e5b9) >> 16) % kPart;
}

int main(int in_steps, char**) {
  tarn::remove("table");
  const auto table = tarn::create<std::int64_t>("table", Domain{kSize});
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % kPart; });
  int failed = 0;
  std::string said;
  for (int pair = 0; pair < 32; ++pair) {
    const Index count = 400'000 + pair, near = pair % 4 * (kSize / 4);
    const auto stations = Domain{count}.distributed(tarn::Distribution::block, {count});
    Index expected = 0;
    for (Index k = 0; k < count; ++k) expected += place_in_part(k);
    for (const Index next : {near, (near + kSize / 2) % kSize}) {
      const auto look_up = [&] {
        const Index sum = tarn::reduce(stations, tarn::sum, [=](Index k) {
          const Index found = table(near + place_in_part(k));
          return found % 1000 == 0 && k > count / 8 ? +table(next + found) : found;
        });
        if (sum != expected) throw std::runtime_error("a wrong sum");
      };
      try {
        in_steps > 1 ? void(tarn::step(look_up)) : look_up();
      } catch (const std::exception& error) {
        ++failed;
        said = error.what();
      }
    }
  }
  std::printf("%d of 64 loops failed. %s\n", failed, said.c_str());
}
"""
)
cluster = Cluster(4, "--threads", 1, "--memory", "512M")
control = cluster.run(lookups, "in steps")
if not control.stdout.startswith("0 of"):
    undecided(f"the control: {control.stdout} {control.stderr[-200:]}")
done = cluster.run(lookups)
verdict(done.stdout.startswith("0 of"), done.stdout or done.stderr[-200:])
