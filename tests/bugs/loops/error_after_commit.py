"""A loop throws a plain Error after its writes have been saved, if two threads run serial loops.

Promise (docs/guarantees.md): "Any Error but OutcomeUnknown means that nothing was written". docs/program/loops.md lets
a body write a static, and any thread run loops.

What happens: each of two threads has its own array and its own static vector, which its body appends to. They share
nothing. Now and then a loop throws a plain Error ("its arrays were written, but not the static variables"), and its
increments have been saved. A program that tries again counts them twice.

Expected: each array counts just the loops that returned, and each vector holds just their items, as with one thread (the
control). About one loop in 30 shows it.

Cause: src/caller/library/launches.cpp, run(): globals::take_back() comes after the commit, and outside the turn that
Workers::wait_for_globals() gives, so both workers' allocations may claim one address.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>
using tarn::Index;
template <int N> std::vector<Index> seen;
template <int N> void work(const tarn::Array<long, 1>& count, long& unaccounted) {
  long returned = 0;
  for (int round = 0; round < 300; ++round) {
    try {
      tarn::forall(tarn::Domain{100}, [=](Index k) { seen<N>.push_back(k); count(0) += 1; });
      returned += 100;
    } catch (const tarn::Error&) {
    }
    if (round % 5 == 4) returned -= seen<N>.size(), count(0) -= long(seen<N>.size()), seen<N> = std::vector<Index>();
  }
  unaccounted = std::abs(count(0) - returned) + std::abs(returned);
}
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  const auto a = tarn::create<long>(kind + "/a", tarn::Domain{1}), b = tarn::create<long>(kind + "/b", tarn::Domain{1});
  long in_a = 0, in_b = 0;
  std::thread other([&] { work<0>(a, in_a); });
  if (kind == "in-turn") other.join();
  work<1>(b, in_b);
  if (other.joinable()) other.join();
  std::printf("%ld\n", in_a + in_b);
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if int(rig.must(program, "in-turn", env=cluster.env)) != 0:
    rig.undecided("the control lost count")
extra = int(rig.must(program, "at-once", env=cluster.env))
rig.verdict(extra == 0, f"{extra} increments were saved by loops that threw a plain Error")
