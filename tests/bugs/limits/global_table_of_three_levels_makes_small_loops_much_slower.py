"""Small loops in the program that read a global `vector<vector<vector<double>>>` take no time for the rows that they don't read."""

# Open bug: expected to fail.
from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <ctime>
std::vector<std::vector<std::vector<double>>> table;
int main(int, char** words) {
  table.assign(std::atoi(words[1]), {{1, 2}, {1, 2}});
  const auto heat = tarn::create<double>(std::string("heat") + words[1], tarn::Domain{100});
  const auto began = std::clock();
  tarn::step([&] {
    for (int day = 0; day < 400; ++day) tarn::forall(heat.domain(), [=](tarn::Index k) { heat(k) = heat(k) + table[k][1][1]; });
  });
  std::printf("%g %.3f\n", +heat(7), (std::clock() - began) / 1e6);
}
""",
    "-O2",
)
cluster = Cluster()
said = [
    cluster.run(built, rows, env={"TARN_POLICY": "program"}).stdout.split()
    for rows in (100, 60_000)
]
if any(one[:1] != ["800"] for one in said):
    undecided(f"the program said {said}")
seconds = [float(one[1]) for one in said]
verdict(
    max(seconds) < 0.1,
    f"with 100 and 60,000 rows, 400 loops take {seconds} s of the program's processor time",
)
