"""A step doesn't conflict over a double that it added to a float, or blocks that it only read ahead."""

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
