"""A `put` that throws `bad_alloc`, in a step of small loops that then goes on, writes nothing."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
using tarn::Index;
int main(int, char** words) {
  constexpr Index kRow = 1 << 20;
  const auto a = tarn::create<int>(words[1], tarn::Domain{3, kRow}.distributed(tarn::Distribution::block, {1, kRow - 1000}));
  a.put(std::vector<int>(3 * kRow, 7));
  const std::vector<int> field(2 * (kRow - 1500), 9);
  bool threw = false;
  tarn::step([&] {
    for (int day = 0; day < 400; ++day) tarn::forall(tarn::Domain{8}, [=](Index k) { a(2, k) = day; });
    try {
      std::vector<std::unique_ptr<char[]>> work;  // All but about 2 MB of what the limit allows.
      work.reserve(1 << 16);
      while (char* more = new (std::nothrow) char[1 << 20]) work.emplace_back(more);
      work.resize(work.size() - 2);
      a.put({{0, 1500}, {2, kRow - 1500}}, field);
    } catch (const std::bad_alloc&) {
      threw = true;
    }
  });
  const std::vector<int> saved = a.get({{0, 0}, {2, kRow}});
  std::printf("%d %ld %ld\n", threw, std::ranges::count(saved, 0), std::ranges::count(saved, 9));
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "256M")


def ends(name: str, **env: str) -> list[int]:
    done = cluster.run("sh", "-c", f'ulimit -v {2 << 20}; exec "$0" {name}', built, env=env)
    if done.returncode:
        undecided(f"{name} ended with {done.returncode}: {done.stderr[-300:]}")
    return [int(word) for word in done.stdout.split()]


control, (threw, zeros, nines) = ends("control", TARN_POLICY="workers"), ends("a")
if control[1]:
    undecided(f"the control gave {control}")
verdict(
    not zeros and not (threw and nines),
    f"the put {'threw' if threw else 'returned'}, and {zeros} elements that held 7 were saved as 0. On the workers: {control[1]}, and it threw: {control[0]}",
)
