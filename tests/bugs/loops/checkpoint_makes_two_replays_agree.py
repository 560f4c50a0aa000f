"""After a loss of workers, a step still saves no noise beside a total that a dropped inner step made of other noise."""

import signal

from rig import Cluster, program, signal_each, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
#include <numeric>
#include <thread>
using tarn::Index;
int main(int, char** words) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string name = words[1];
  const tarn::Domain line{8};
  const auto noise = tarn::create<long>(name + "/noise", line), trial = tarn::create<long>(name + "/trial", line);
  const auto total = tarn::create<long>(name + "/total", tarn::Domain{1});
  try {
    tarn::step([&] {
      tarn::forall(line, [=](Index k) { noise(k) = 0; });
      std::puts("begun"), std::getchar();
      tarn::forall(line, [=](Index k) {
        if (k == 0) std::this_thread::sleep_for(std::chrono::milliseconds(400));  // Worth a checkpoint.
        noise(k) = tarn::Random(std::chrono::steady_clock::now().time_since_epoch().count(), k).uniform() * 1e6;
      });
      tarn::forall(line, [=](Index k) { noise(k) = 2 * noise(k); });
      long sum = 0;
      try {
        tarn::step([&] {
          tarn::forall(line, [=](Index k) { trial(k) = noise(k); });
          sum = tarn::reduce(line, tarn::sum, [=](Index k) { return +trial(k); });
          throw std::runtime_error("the trial is rejected");
        });
      } catch (const std::runtime_error&) {
      }
      total(0) = sum;
    });
  } catch (const tarn::Conflict&) {
  }
  const auto saved = noise.get();
  std::printf("%ld %ld\n", std::accumulate(saved.begin(), saved.end(), 0L), +total(0));
}
"""
)
cluster, seen = Cluster(), {}
for name in "calm", "lost":
    child = cluster.start(built, name)
    if child.stdout.readline() != "begun\n":
        undecided(str(child.communicate()))
    if name == "lost":
        signal_each(cluster.workers(), signal.SIGKILL)
    seen[name] = child.communicate("\n", timeout=120)[0].split()
if any(len(each) != 2 for each in seen.values()):
    undecided(f"the runs printed {seen}")
verdict(
    all(len(set(each)) == 1 for each in seen.values()),
    f"the saved noise's sum, and its saved total: {seen}",
)
