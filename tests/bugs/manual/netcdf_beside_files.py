"""Bodies that call NetCDF are serial or refused also in a program that uses <tarn/files.hpp>."""

from rig import SCRATCH, Cluster, program, undecided, verdict

SOURCE = r"""
#include <cstdio>
#include <string>
#include <netcdf.h>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
using tarn::Index;
double value_in(int file) {
  double value = 0;
  nc_get_var_double(file, 0, &value);
  return value;
}
int main(int, char** words) try {
#ifdef FILES
  tarn::remove_with_coordinates("old");
#endif
  const std::string path = words[1];
  int file = 0, variable = 0;
  const double two = 2;
  nc_create(path.c_str(), NC_CLOBBER, &file);
  nc_def_var(file, "v", NC_DOUBLE, 0, nullptr, &variable);
  nc_enddef(file);
  nc_put_var_double(file, variable, &two);
  nc_close(file);
  if (std::string(words[2]) == "mains") {
    nc_open(path.c_str(), NC_NOWRITE, &file);
    std::printf("%g\n", tarn::reduce(tarn::Domain{300}, tarn::sum, [=](Index) { return value_in(file); }));
    return 0;
  }
  std::printf("%g\n", tarn::reduce(tarn::Domain{30000}, tarn::sum, [](Index, const std::string& name) {
    int own = 0;
    nc_open(name.c_str(), NC_NOWRITE, &own);
    const double value = value_in(own);
    nc_close(own);
    return value;
  }, path));
} catch (const tarn::Error& error) {
  std::printf("error: %.150s\n", error.what());
}
"""
cluster = Cluster(3, "--threads", 4, "--memory", "512M")


def trial(name: str, *flags: str) -> tuple[bool, str]:
    exe = program(SOURCE, "-lnetcdf", *flags, name=name)
    own, mains = (
        cluster.run(exe, SCRATCH / "in.nc", mode, limit=40).stdout.strip()
        for mode in ("own", "mains")
    )
    return (
        own == "60000" and (mains == "600" or mains.startswith("error")),
        f"main's ID gave {mains[:40]} for 600; own files gave, for 60000, {own}",
    )


right, saw = trial("plain")
if not right:
    undecided(f"the control: {saw}")
verdict(*trial("files", "-DFILES"))
