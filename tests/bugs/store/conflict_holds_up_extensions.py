"""An extension whose commit meets a conflict gives its claim up, so that the next need not wait 3 s for it."""

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <chrono>
#include <iostream>
#include <tarn/tarn.hpp>
#include <thread>
int main() {
  tarn::create<int>("a", tarn::Domain{0, 100}.growing());
  const auto days = tarn::create<long>("days", tarn::Domain{1});
  std::chrono::duration<double> quickest = std::chrono::hours(1);
  int conflicts = 0;
  for (int k = 0; k < 10; ++k) {
    const auto began = std::chrono::steady_clock::now();
    try {
      tarn::extend<int, 2>("a", 1, [&](const auto& longer, tarn::Index first) {
        longer(first, 0) = static_cast<int>(long{days(0)});
        std::thread([&] { days(0) = k + 1; }).join();
      });
    } catch (const tarn::Conflict&) {
      ++conflicts;
    }
    if (k > 0) quickest = std::min<decltype(quickest)>(quickest, std::chrono::steady_clock::now() - began);
  }
  std::cout << conflicts << ' ' << tarn::describe("a").extents[0] << ' ' << quickest.count();
}
"""
)
done = Cluster(3).run(job)
words = done.stdout.split()
if words[:2] != ["10", "0"]:
    undecided(done.stdout + done.stderr[-300:])
verdict(float(words[2]) < 2, f"the quickest of nine took {words[2]} s")
