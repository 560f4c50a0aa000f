"""NetCDF-4 calls that succeed in a body print none of HDF5's errors."""

import rig

program = rig.program(
    r"""
#include <netcdf.h>
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  std::printf("%ld", long(tarn::reduce(tarn::Domain(2), tarn::sum, [](tarn::Index) {
    const std::string path = std::getenv("TMPDIR") + std::string("/made.nc");
    int file = 0, axis = 0, variable = 0, status = 0;
    status |= nc_create(path.c_str(), NC_NETCDF4, &file);
    status |= nc_def_dim(file, "x", 3, &axis);
    status |= nc_def_var(file, "v", NC_FLOAT, 1, &axis, &variable);
    status |= nc_close(file);
    status |= nc_open(path.c_str(), NC_NOWRITE, &file);
    status |= nc_inq_varnatts(file, variable, &axis);
    status |= nc_close(file);
    return int(status == 0);
  })));
}
""",
    "-lnetcdf",
)
done = rig.Cluster().run(program, env={"TMPDIR": str(rig.SCRATCH)})
if done.stdout != "2":
    rig.undecided((done.stdout + done.stderr)[-300:])
rig.verdict("HDF5-DIAG" not in done.stderr, done.stderr[:300])
