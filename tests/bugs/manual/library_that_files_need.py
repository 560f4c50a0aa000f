"""A body has main's settings of a library, also if Tarn's code for files loads that too."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <cstdio>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
extern "C" void __gmpf_set_default_prec(unsigned long);
extern "C" unsigned long __gmpf_get_default_prec();
int main() try {
#ifdef FILES
  tarn::remove_with_coordinates("old");
#endif
  __gmpf_set_default_prec(512);
  std::printf("%lu\n", tarn::reduce(tarn::Domain{1000}, tarn::min, [](tarn::Index) { return __gmpf_get_default_prec(); }));
} catch (const tarn::Error& error) {
  std::printf("error: %s\n", error.what());
}
"""
cluster = Cluster()
if (
    control := cluster.run(program(SOURCE, "-l:libgmp.so.10", name="plain")).stdout.strip()
) != "512":
    undecided(f"the control gave {control}")
said = cluster.run(program(SOURCE, "-l:libgmp.so.10", "-DFILES", name="files")).stdout.strip()
verdict(
    said == "512" or said.startswith("error: reduce"), f"main set 512 bits, and bodies saw {said}"
)
