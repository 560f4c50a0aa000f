"""Without a majority, a reduction along axes fails as soon as any other loop does (docs/program/errors.md)."""

import signal

from rig import Cluster, program, verdict

job = program(
    r"""
#include <chrono>
#include <iostream>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) {
  const std::string how = words[1];
  const auto a = tarn::create<long>(how, tarn::Domain(12, 100).distributed(tarn::Distribution::block, {1, 100}));
  const auto rows = tarn::create<long>(how + "/rows", tarn::Domain(12));
  const auto value = [=](Index y, Index x) { return long{a(y, x)}; };
  std::cout << "ready" << std::endl;
  std::cin.get();
  const auto began = std::chrono::steady_clock::now();
  try {
    if (how == "whole") rows(0) = tarn::reduce(a.domain(), tarn::sum, value);
    if (how == "along") tarn::reduce(a.domain(), tarn::along(rows, 1), tarn::sum, value);
  } catch (const tarn::Error&) {
    std::cout << (std::chrono::steady_clock::now() - began) / std::chrono::seconds(1) << std::endl;
  }
}
"""
)
cluster = Cluster(3)
running = {how: cluster.start(job, how) for how in ("whole", "along")}
for child in running.values():
    child.stdout.readline()
for node in (1, 2):
    cluster.signal(node, signal.SIGKILL)
for child in running.values():
    print(file=child.stdin, flush=True)
waits = {how: int(child.stdout.readline()) for how, child in running.items()}
verdict(waits["along"] < waits["whole"] + 45, f"seconds until the error: {waits}")
