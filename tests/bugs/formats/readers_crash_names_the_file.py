"""A crash in a library that reads a file ends `tarn import` with an error that names the file."""

from _small_files import is_refused, netcdf, said
from rig import SCRATCH, TARN, Cluster, must, verdict

(SCRATCH / "crash.c").write_text("int nc_get_vara() { return *(volatile int*)0; }")
must("gcc", "-shared", "-o", "crash.so", "crash.c")
cluster = Cluster()
file = netcdf("fatal.nc", v=("x", [1.0]))
done = cluster.run(
    TARN, "import", file, "--var", "v", "--as", "v", env={"LD_PRELOAD": str(SCRATCH / "crash.so")}
)
verdict(is_refused(cluster, done, "v") and file in done.stderr, said(done))
