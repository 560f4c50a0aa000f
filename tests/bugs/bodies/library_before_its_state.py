"""No body goes on into a library that has not got main's state, or is not safe on several threads."""

from _serial import holds

holds(
    r"""
#include <gsl/gsl_rng.h>
#include <netcdf.h>

void test() {
  gsl_rng_default_seed = 7;
  compare("the seed", tarn::reduce(Domain(50), tarn::max, [](Index) {
    while (true) {
      gsl_rng* random = gsl_rng_alloc(gsl_rng_minstd);
      const unsigned long first = gsl_rng_get(random);
      gsl_rng_free(random);
      if (first == 7 * 16807) return first;
    }
  }), 7 * 16807);

  int file = 0;
  nc_create("unwritten.nc", NC_DISKLESS, &file);
  fails("main's file", "main has a NetCDF file open", [=] {
    tarn::forall(Domain(50), [=](Index) {
      for (int axes = 0; nc_inq_ndims(file, &axes) != NC_NOERR;) {
      }
    });
  });
}
""",
    "-Wl,--no-as-needed",
    "-lgsl",
    "-lnetcdf",
)
