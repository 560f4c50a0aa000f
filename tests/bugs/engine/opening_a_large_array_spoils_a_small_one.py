"""A repeated loop leaves the level that it doesn't write as it was, when a large array changes the number of its threads."""

from rig import Cluster, program, undecided, verdict

model = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) try {
  const std::string name = words[1];
  const auto a = tarn::create<std::int32_t>(name, tarn::Domain(2, 192, 256).distributed(tarn::Distribution::block, {2, 32, 256}));
  tarn::forall(a.domain(), [=](Index z, Index y, Index x) { a(z, y, x) = z == 0 ? 3 : 0; });
  for (int step = 0; step < 6; ++step) {
    if (step == 3) tarn::create<double>(name + "-output", tarn::Domain(std::stol(words[2]), 1000, 1000));
    tarn::step([&] {
      for (int t = 0; t < 50; ++t)
        tarn::forall(a.domain(), [=](Index z, Index y, Index x) {
          if (z == 1) a(z, y, x) = a(1, (y + 1) % 192, x) + a(0, y, x);
        });
    });
  }
  const std::vector<std::int32_t> all = a.get({{0, 0, 0}, {2, 192, 256}});
  long wrong = 0;
  for (Index k = 0; k < std::ssize(all); ++k) wrong += all[k] != (k < 192 * 256 ? 3 : 900);
  std::printf("%ld\n", wrong);
} catch (const tarn::Error& error) {
  std::printf("error: %s\n", error.what());
}
""",
    "-w",
)
cluster = Cluster(3, "--threads", 8, "--memory", "64M")
if (control := cluster.run(model, "control", 1).stdout.strip()) != "0":
    undecided(f"beside a small array: {control}")
wrong = cluster.run(model, "state", 1000).stdout.strip()
if not wrong.isdigit():
    undecided(wrong)
verdict(wrong == "0", f"{wrong} of 98304 saved elements are wrong")
