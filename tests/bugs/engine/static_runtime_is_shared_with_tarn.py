"""Tarn's threads never use a C++ library whose variables are the program's.

With -static-libstdc++ every loop stays parallel. A program that insists on the archive is always refused.
"""

from rig import SCRATCH, TARN, Cluster, must, program, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main() {
  long total = 0;
  for (int round = 0; round < 20; ++round) total += tarn::reduce(tarn::Domain(100), tarn::sum, [](tarn::Index k) { return k; });
  std::cout << total;
}
"""
compiled = program(SOURCE, "-c", name="program.o")
must(TARN, "c++", compiled, "-o", "asked", "-static-libstdc++")
must(TARN, "c++", compiled, "-o", "insisted", "-l:libstdc++.a")
cluster = Cluster()
asked, insisted = (cluster.run(SCRATCH / name) for name in ("asked", "insisted"))
verdict(
    (asked.returncode, asked.stdout, asked.stderr) == (0, "99000", "")
    and (insisted.returncode, insisted.stdout) == (1, "")
    and "libstdc++.a" in insisted.stderr,
    f"{asked.stdout} {asked.stderr[:120]}; with the archive: {insisted.stderr[:120]}",
)
