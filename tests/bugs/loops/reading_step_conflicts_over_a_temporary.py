"""A step that writes only a temporary sees one snapshot, and doesn't conflict if somebody writes meanwhile."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <algorithm>
#include <cstdio>
#include <thread>
using tarn::Index;
int main(int, char** words) try {
  const auto heat = tarn::create<double>(words[1], tarn::Domain{1001});
  tarn::forall(heat.domain(), [=](Index k) { heat(k) = 1000 - k; });
  const auto let_another_write = [=] { std::thread([=] { heat(0) = -1; }).join(); };
  double median = 0;
  tarn::step([&] {
    if (words[1][0] == 't') {
      const auto scratch = tarn::temporary<double>(heat.domain());
      tarn::forall(heat.domain(), [=](Index k) { scratch(k) = heat(k); });
      let_another_write();
      tarn::sort(scratch);
      median = scratch(500);
    } else {
      std::vector<double> values = tarn::collect(heat.domain(), [=](Index k) { return +heat(k); });
      let_another_write();
      std::ranges::sort(values);
      median = values[500];
    }
  });
  std::printf("median %g\n", median);
} catch (const tarn::Error& error) {
  std::printf("threw: %s\n", error.what());
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
if cluster.run(built, "collected").stdout != "median 500\n":
    undecided("the control failed")
done = cluster.run(built, "temporary")
verdict(done.stdout == "median 500\n", done.stdout + done.stderr)
