"""A step whose serial loops leak much is saved when they must run again. Creating an array makes them, as a fault does."""

from rig import Cluster, program, verdict

subject = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
#include <list>
using tarn::Domain, tarn::Index;

std::list<Index> kept;
long calls;

int main() {
  const auto a = tarn::create<long>("a", Domain(30000));
  const auto leak = [=] {
    tarn::forall(a.domain(), [=](Index k) {
      [[maybe_unused]] void* volatile leaked = std::malloc(24);
      if (k % 5000 == 0) kept.push_back(k);
      a(k) = ++calls;
    });
  };
  for (int round = 0; round < 3; ++round) {
    leak();
    tarn::step([&] {
      leak(), leak();
      tarn::create<long>("other" + std::to_string(round), Domain(1))(0) = 1;
    });
  }
  std::cout << calls << ' ' << a(29999) << ' ' << kept.size();
}
"""
)
done = Cluster(3).run(subject)
verdict(done.stdout == "270000 270000 54", done.stdout + done.stderr[-200:])
