"""A crash in a library that reads a file ends an import with an error that names the file."""

from _small_files import is_refused, netcdf, said
from rig import SCRATCH, TARN, Cluster, must, program, verdict

SOURCE = """
#include <tarn/files.hpp>
int main() { tarn::import_files({"fatal.nc"}, "v", "v"); }
"""

(SCRATCH / "crash.c").write_text("int nc_get_vara() { return *(volatile int*)0; }")
must("gcc", "-shared", "-o", "crash.so", "crash.c")
cluster = Cluster()
file = netcdf("fatal.nc", v=("x", [1.0]))
for command in (TARN, "import", file, "--var", "v", "--as", "v"), (program(SOURCE),):
    done = cluster.run(*command, env={"LD_PRELOAD": str(SCRATCH / "crash.so")})
    if not is_refused(cluster, done, "v") or file not in done.stderr:
        verdict(False, f"{command[0]}: {said(done)}")
verdict(True, said(done))
