"""A deferred step throws only a tarn::Error if another thread has extended an array that its waiting loops use."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <thread>
using tarn::Index;
int main(int, char** words) {
  const std::string name = words[1];
  const auto a = tarn::create<double>(name, tarn::Domain(6, 3000).growing());
  try {
    tarn::step(name == "deferred" ? tarn::StepOptions(tarn::deferred) : tarn::StepOptions{}, [&] {
      tarn::forall(a.domain(), [=](Index y, Index x) { a(y, x) += 1; });
      tarn::forall(a.domain(), [=](Index y, Index x) { a(y, x) += 2; });
      std::thread([&] { tarn::extend<double, 2>(name, 1, [](const auto& l, Index first) { l(first, 0) = 5; }); }).join();
    });
    std::puts("saved");
  } catch (const tarn::Error&) {
    std::puts("tarn::Error");
  }
}
"""
built, cluster = program(SOURCE), Cluster(3)
if (control := cluster.run(built, "plain")).returncode:
    undecided(f"the plain step: {control.stderr}")
done = cluster.run(built, "deferred")
verdict(done.returncode == 0, f"exit {done.returncode}: {done.stdout} {done.stderr}")
