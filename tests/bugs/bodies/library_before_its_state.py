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
  int axis = 0;
  nc_def_dim(file, "x", 7, &axis);
  allow_serial("libnetcdf");
  compare("main's file", tarn::reduce(Domain(50), tarn::sum, [=](Index) {
    int axes = 0;
    while (nc_inq_ndims(file, &axes) != NC_NOERR) {
    }
    return axes;
  }), 50);
}
""",
    "-Wl,--no-as-needed",
    "-lgsl",
    "-lnetcdf",
)
