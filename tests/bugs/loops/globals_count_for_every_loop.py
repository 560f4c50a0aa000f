"""A step is refused because one unchanged global table is counted again for each of its loops.

Promise (docs/program/errors.md, Limits): what a step may keep in the program is its "puts, element writes and arguments".
docs/program/loops.md: a body may read globals.

What happens: the program has a global vector of 4 MB. A step of 300 small sweeps, with no puts, element writes or arguments, throws at
the 200th or so on three nodes of 256M: "a step keeps its puts, element writes and arguments until it is saved, and may keep 768 MiB".

Expected: it is saved, as it is with a small table (the control). Shows every time.

Cause: src/caller/loops/operation.cpp, Operation::bytes() adds the size of the captured globals for every loop, changed or not.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <numeric>
#include <string>
#include <vector>
using tarn::Index;
std::vector<double> table;
int main(int, char** arguments) {
  table.resize(std::stoi(arguments[1]));
  std::iota(table.begin(), table.end(), 0);
  auto a = tarn::create<double>(arguments[1], tarn::Domain{1000});
  try {
    tarn::step([&] {
      for (int sweep = 0; sweep < 300; ++sweep) tarn::forall(a.domain(), [=](Index k) { a(k) += table[k]; });
    });
    std::printf("%g\n", +a(1));
  } catch (const tarn::Error& error) {
    std::puts(error.what());
  }
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if (control := rig.must(program, 1000, env=cluster.env).strip()) != "300":
    rig.undecided(f"the control said {control}")
said = rig.must(program, 500000, env=cluster.env).strip()
rig.verdict(said == "300", f"with a global table of 4 MB, a step of 300 loops said: {said}")
