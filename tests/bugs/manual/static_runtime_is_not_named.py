"""A program that uses iostreams and is linked with -static-libstdc++ runs its loops, or the error names that option."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <iostream>
int main() {
  std::cout << "";
  try {
    std::printf("%ld", long(tarn::reduce(tarn::Domain(100), tarn::sum, [](tarn::Index k) { return k; })));
  } catch (const tarn::Error& error) {
    std::printf("%s", error.what());
  }
}
"""

(rig.SCRATCH / "program.cpp").write_text(SOURCE)
done = rig.run(rig.TARN, "c++", "program.cpp", "-o", "program", "-static-libstdc++")
if done.returncode == 0:
    done = rig.Cluster().run("./program", limit=30)
said = done.stdout + done.stderr
rig.verdict(said == "4950" or "static-libstdc++" in said, said[:250])
