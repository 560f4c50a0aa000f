"""A repeated loop that assigns half of each block leaves the other half as it was, after a node is killed."""

import signal

from rig import Cluster, program, undecided, verdict

model = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index kWidth = 256;
int main() try {
  std::vector<tarn::Array<double, 2>> arrays;
  for (const Index rows : {192, 288, 384, 576}) {
    const auto a = tarn::create<double>("a" + std::to_string(rows), tarn::Domain(rows, kWidth).distributed(tarn::Distribution::block, {32, kWidth}));
    tarn::forall(a.domain(), [=](Index y, Index x) { a(y, x) = 7; });
    arrays.push_back(a);
  }
  for (int round = 1; round <= 2; ++round) {
    for (const auto a : arrays)
      for (int step = 0; step < 3; ++step)
        tarn::step([&] {
          for (int t = 0; t < 50; ++t)
            tarn::forall(a.domain(), [=](Index y, Index x) {
              if (x < kWidth / 2) a(y, x) = a(y, (x + 1) % (kWidth / 2)) + 1;
            });
        });
    long wrong = 0;
    double example = 0;
    for (const auto a : arrays) {
      const std::vector<double> all = a.get({{0, 0}, {a.domain().size() / kWidth, kWidth}});
      for (Index k = 0; k < std::ssize(all); ++k)
        if (all[k] != (k % kWidth < kWidth / 2 ? 7 + 150 * round : 7)) ++wrong, example = all[k];
    }
    std::printf("%ld %g\n", wrong, example);
    std::fflush(stdout);
    std::getchar();
  }
} catch (const tarn::Error& error) {
  std::printf("error: %s\n", error.what());
}
""",
    "-w",
)


def attempt(kills: bool) -> list[str]:
    cluster = Cluster(3, "--threads", 2, "--memory", "1G")
    running = cluster.start(model)
    if (before := running.stdout.readline()).split()[:1] != ["0"]:
        undecided(f"before any fault: {before}")
    if kills:
        cluster.signal(1, signal.SIGKILL)
    after = running.communicate("\n\n", timeout=80)
    cluster.down()
    if not after[0][:1].isdigit():
        undecided(str(after))
    return after[0].split()


if (control := attempt(False))[0] != "0":
    undecided(f"with no fault, {control[0]} elements are wrong")
wrong, example = attempt(True)
verdict(
    wrong == "0",
    f"after one node was killed, {wrong} saved elements are wrong"
    + (f", such as {example}" if wrong != "0" else ""),
)
