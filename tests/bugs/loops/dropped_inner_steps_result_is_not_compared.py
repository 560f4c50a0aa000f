"""A step saves no noise beside a total that a writing reduction, in a dropped inner step, made of other noise."""

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
#include <numeric>
using tarn::Index;
int main(int, char** words) {
  const std::string form = words[1];
  const tarn::Domain line{1000};
  const auto noise = tarn::create<long>(form + "/noise", line), trial = tarn::create<long>(form + "/trial", line);
  const auto total = tarn::create<long>(form + "/total", tarn::Domain{1});
  try {
    tarn::step([&] {
      tarn::forall(line, [=](Index k) {
        noise(k) = tarn::Random(std::chrono::steady_clock::now().time_since_epoch().count(), k).uniform() * 1000;
      });
      long sum = 0;
      try {
        tarn::step([&] {
          const bool is_apart = form == "apart";
          if (is_apart) tarn::forall(line, [=](Index k) { trial(k) = noise(k); });
          sum = tarn::reduce(line, tarn::sum, [=](Index k) { if (!is_apart) trial(k) = noise(k); return +noise(k); });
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
cluster = Cluster()
apart, together = (cluster.run(built, form).stdout.split() for form in ("apart", "together"))
if len(apart) != 2 or len(together) != 2:
    undecided(f"the runs printed {apart} and {together}")
verdict(
    len(set(apart)) == len(set(together)) == 1,
    f"the saved noise adds up to {together[0]}, and its saved total is {together[1]}. The control has {apart}",
)
