"""A step throws Conflict for a change to what it only incremented, or to a block that it never read.

Promise (docs/program/steps.md, "Other programs"): if another program changes "what it only assigned or incremented, both
count, and the step comes second". It throws Conflict for "a block that it read".

What happens:
  increment  `rain(0) += 0.1` on an array of floats conflicts with another writer's increment. `+= 0.1f` merges.
  scan       a plain `for` over blocks 0 to 2 conflicts with a write to block 60. One over blocks 0 and 1 doesn't.

Expected: all four steps are saved. Shows every time.

Cause: include/tarn/element.hpp, add_number(): outside a body, a double that no float equals becomes a read and a
compare_exchange. src/caller/loops/open_step.cpp, fetch(): up to 64 blocks that are read ahead count as read.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <functional>
#include <thread>
void attempt(std::function<void()> own, std::function<void()> rival) {
  try {
    tarn::step([&] { own(), std::thread(rival).join(); });
    std::puts("saved");
  } catch (const tarn::Conflict&) {
    std::puts("Conflict");
  }
}
int main() {
  auto rain = tarn::create<float>("rain", tarn::Domain{10});
  auto list = tarn::create<int>("list", tarn::Domain{100000}.distributed(tarn::Distribution::block, {1000}));
  const auto scan = [&](int count) {
    int total = 0;
    for (int k = 0; k < count; ++k) total += list(k);
    list(0) = total + 1;
  };
  attempt([&] { rain(0) += 0.1f; }, [&] { rain(0) += 1; });
  attempt([&] { scan(2000); }, [&] { list(60000) += 1; });
  attempt([&] { rain(0) += 0.1; }, [&] { rain(0) += 1; });
  attempt([&] { scan(3000); }, [&] { list(60000) += 1; });
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
said = rig.must(program, env=cluster.env).split()
if said[:2] != ["saved", "saved"]:
    rig.undecided(f"the controls gave {said[:2]}")
rig.verdict(
    said[2:] == ["saved", "saved"],
    f"a step that only incremented: {said[2]}; one that read other blocks: {said[3]}",
)
