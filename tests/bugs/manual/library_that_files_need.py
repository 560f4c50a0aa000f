"""Once a program uses <tarn/files.hpp>, bodies silently lose main's settings of any library that Tarn's file code happens to load.

Promise: docs/program/loops.md, "A body finds a library as `main` left it, with its settings".
What happens: main sets GMP's default precision to 512 bits. Bodies see 512 (the control). With one call of Tarn's file functions
linked in, they see GMP's initial 64, with no error: netcdf-c needs libcurl, which needs GnuTLS, which needs GMP. UDUNITS, libxml2
and ICU are in the same place.
Expected: 512, or an error.
How often: every time.
Cause: src/worker/globals/objects.cpp, program_objects(), leaves out all that a "libtarn_" library needs, even if the program links
it too.
"""

# Open bug: expected to fail.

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
