"""A serial loop is saved after another thread's exclusive step, however slow that is."""

from rig import Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <tarn/tarn.hpp>
#include <thread>
long calls;
int main(int, char** words) {
  const auto a = tarn::create<long>(std::string("a") + words[1], tarn::Domain(64));
  const auto report = [](auto work) {
    try { work(); } catch (const tarn::Error& error) { std::printf("%s; ", error.what()); }
  };
  std::thread slow([&] {
    report([&] { tarn::step(tarn::exclusive(a), [&] { const long old = a(0); sleep(std::atoi(words[1])); a(0) = old + 10; }); });
  });
  sleep(1);
  report([&] { tarn::forall(a.domain(), [=](tarn::Index i) { ++calls; a(i) = a(i) + 1; }); });
  slow.join();
  std::printf("%ld", +a(0));
}
"""
)
cluster = Cluster(3)
if (control := must(job, 5, env=cluster.env)) != "11":
    undecided(f"beside a step of 5 s: {control}")
found = must(job, 35, env=cluster.env)
verdict(found == "11", f"beside a step of 35 s: {found}")
