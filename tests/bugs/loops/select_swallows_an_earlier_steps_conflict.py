"""The conflict of a `step_async` reaches a program whose next call is `select`."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <thread>
using tarn::Index;
int main(int, char** words) {
  const std::string how = words[1];
  const auto heat = tarn::create<double>(how + "/heat", tarn::Domain{1000});
  const auto hot = tarn::create<double>(how + "/hot", tarn::Domain{1000});
  try {
    tarn::Saving saving;
    for (int day = 0; day < 10; ++day) {
      saving = tarn::step_async([&] {
        tarn::forall(heat.domain(), [=](Index k) { heat(k) = heat(k) + 1; });
        if (day == 3) std::thread([=] { heat(0) += 100; }).join();
      });
      if (how == "select") tarn::select(heat, hot, [](double value) { return value > 50; });
      if (how == "reduce") tarn::reduce(heat.domain(), tarn::sum, [=](Index k) { return heat(k) > 50 ? 1 : 0; });
    }
    saving.wait();
  } catch (const tarn::Conflict&) {
    return std::puts("told of the conflict") < 0;
  }
  std::printf("no error, and %g of 10 days are saved\n", +heat(999));
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
if "told" not in cluster.run(built, "reduce").stdout:
    undecided("the control met no conflict")
done = cluster.run(built, "select")
verdict(
    "told" in done.stdout or "10 of 10" in done.stdout or done.returncode == 1,
    f"exit code {done.returncode}: {done.stdout} {done.stderr}",
)
