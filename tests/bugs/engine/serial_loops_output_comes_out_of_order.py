"""A serial loop's std::cout is in order with `main`'s, also after `sync_with_stdio(false)`."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <iostream>
long line;
int main(int count, char**) {
  if (count > 1) std::ios::sync_with_stdio(false);
  for (int table = 0; table < 2; ++table) {
    std::cout << "table " << table << ":\n";
    tarn::forall(tarn::Domain(3), [](tarn::Index) { std::cout << ++line << '\n'; });
  }
}
"""
RIGHT = "table 0: 1 2 3 table 1: 4 5 6".split()
built, cluster = program(SOURCE), Cluster(3)
if (control := cluster.run(built).stdout).split() != RIGHT:
    undecided(f"the control gave {control}")
said = cluster.run(built, "unsynchronised").stdout
verdict(said.split() == RIGHT, said)
