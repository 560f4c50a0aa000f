"""Work that a link of 3 Mbit/s would hold up for a minute or more goes on without that machine, and the report says why."""

from _network import Machines  # isort: skip

import re
import subprocess
import time

import rig

MACHINES, MBIT, LIMIT = 5, 3, 30
SOURCE = r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) {
  const std::string phase = words[1];
  const Index side = 4096, n = side * side;
  const auto a = tarn::create<unsigned long>(phase, tarn::Domain{side, side});
  const auto out = tarn::create<unsigned long>(phase + "-out", a.domain());
  const auto drawn = [](Index y, Index x) { return tarn::Random(y, x)(); };
  const auto fill = [&](auto array) { tarn::forall(a.domain(), [=](Index y, Index x) { array(y, x) = drawn(y, x); }); };
  const auto differences = [&](auto expected) {
    return tarn::reduce(a.domain(), tarn::sum, [=](Index y, Index x) { return long{out(y, x) != expected(y, x)}; });
  };
  const auto at = [=](Index y, Index x) { return Index(drawn(y, x) % n); };
  const auto other = tarn::create<unsigned long>(phase + "-other", a.domain());
  const auto look_up_twice = [&] {
    tarn::step(tarn::deferred, [&] {
      tarn::forall(a.domain(), [=](Index y, Index x) { out(y, x) = a(at(y, x) / side, at(y, x) % side) % 2; });
      tarn::forall(a.domain(), [=](Index y, Index x) { other(y, x) = a(at(x, y) / side, at(x, y) % side) % 2; });
    });
  };
  if (phase == "lookups") look_up_twice();  // From then on they run together.
  fill(a);
  std::puts("ready"), std::fflush(stdout), std::getchar();
  if (phase == "fetch") return a.get()[n - 1] != drawn(side - 1, side - 1);
  if (phase == "lookups") {
    look_up_twice();
    return differences([=](Index y, Index x) { return drawn(at(y, x) / side, at(y, x) % side) % 2; }) != 0;
  }
  if (phase == "save") fill(out);
  if (phase == "overlapped") {
    auto first = tarn::step_async([&] { fill(out); });
    auto second = tarn::step_async([&] { fill(a); });
    first.wait(), second.wait();
  }
  return differences(drawn) != 0;
}
"""
program = rig.program(SOURCE)
cluster = Machines(MACHINES)
told = []
for victim, phase in enumerate(("fetch", "lookups", "save", "overlapped"), 1):
    cluster.wait_until(lambda status: not any("slow" in node for node in status["nodes"]), 60)
    child = cluster.start(program, phase, env={"TARN_REPORT": "2"})
    if child.stdout.readline() != "ready\n":
        rig.undecided(child.stderr.read()[-300:])
    cluster.throttle(victim, MBIT)
    began = time.monotonic()
    try:
        said = child.communicate("\n", LIMIT)[1]
    except subprocess.TimeoutExpired:
        child.kill()
        rig.verdict(False, f"{phase} had not ended after {LIMIT} s: {child.stderr.read()[-300:]}")
    cluster.throttle(victim, 0)
    causes = re.findall(r"again=(.*)", said)
    told.append(f"{phase}: {time.monotonic() - began:.1f} s, {causes}")
    if child.returncode or not any(f"node {victim}" in cause for cause in causes):
        rig.verdict(False, f"{told[-1]}, exit {child.returncode}: {said[-300:]}")
    if phase == "lookups" and not re.search(r"together=2 setbacks=", said):
        rig.verdict(False, f"the deferred loops show no setback: {said[-400:]}")
rig.verdict(True, "; ".join(told))
