"""A loop that throws a plain Error has saved nothing, also if two threads run serial loops."""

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
