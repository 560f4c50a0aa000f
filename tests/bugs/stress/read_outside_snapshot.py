"""A correct loop that is run a second time, and then reads other blocks, often fails with "a read lies outside the snapshot".

Promise: a body "may read and write any element of any open array" (docs/program/loops.md); with no fault there is no error but Conflict, and the policy and layout change
time only (docs/guarantees.md).

What happens: a reduction makes scattered lookups in one part of a table, of which a few lead on to a second element. It is run twice, and the second time those second elements
lie in another part. In a fifth to a half of such pairs, on a healthy cluster with default settings, the second run throws "reduce at ... failed: a read lies outside the
snapshot". A random program met it too, in a plain transposition. The control runs the same loops in steps, which make no guess.

Expected: the right sum each time. docs/internals/loops.md: "If it strays, it starts again on all of them".

Cause: a loop's snapshot holds only the groups that it touched last time (src/caller/loops/footprints.cpp). A worker that strays gives up with kNotFound and Outcome::needed (Launch::home_of).
Its peers get only the Status, from Courier::accept, Courier::close and Loader::fail_all, and give up with that (Peers::fail). If the strayer has already answered this
round, or its reply comes second, the caller sees kNotFound without `needed`, and Chain::recover (src/caller/loops/chain.cpp) passes it to the user. "a write lies outside the
snapshot" can take the same way.
"""

# Open bug: expected to fail.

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
