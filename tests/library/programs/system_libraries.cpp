// `guarded-system_libraries SCENARIO` sets state in one of Debian's libraries, and prints whether a
// loop then gives what a plain one does, or why it fails.
#include <cblas.h>
#include <dlfcn.h>
#include <gsl/gsl_errno.h>
#include <gsl/gsl_sf_gamma.h>
#include <gsl/gsl_sf_log.h>
#include <gsl/gsl_spline.h>
#include <mpfr.h>
#include <netcdf.h>
#include <udunits2.h>

#include <array>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <stdexcept>
#include <string>
#include <tarn/tarn.hpp>
#include <vector>

namespace {

using tarn::Index;

constexpr Index kSize = 600;

// `prepare` comes before each of the two loops.
template <class Value>
void compare(
    Value value, void (*prepare)() = [] {}) {
  prepare();
  const auto line = tarn::Domain{kSize}.distributed(tarn::Distribution::block_cyclic, {16});
  const std::vector<double> got = tarn::collect(line, [=](Index i) -> double { return value(i); });
  prepare();
  Index wrong = 0;
  for (Index i = 0; i < kSize; ++i) wrong += got[i] != value(i) ? 1 : 0;
  std::printf("%ld wrong\n", wrong);
}

double status_of_log(Index i) {
  gsl_sf_result result;
  return gsl_sf_log_e(static_cast<double>(i % 3), &result);
}

void throw_reason(const char* reason, const char*, int, int) { throw std::domain_error(reason); }

// By default an error aborts. Workers that have the library must also get a later setting.
void error_handler() {
  gsl_set_error_handler_off();
  compare([](Index i) { return status_of_log(i) + gsl_sf_lngamma(1.5 + static_cast<double>(i)); });
  gsl_set_error_handler(throw_reason);
  compare([](Index i) {
    try {
      return status_of_log(i);
    } catch (const std::domain_error&) {
      return -1.0;
    }
  });
}

double third_of(Index i) {
  mpfr_t x;
  mpfr_init_set_si(x, i, MPFR_RNDN);
  mpfr_div_si(x, x, 3, mpfr_get_default_rounding_mode());
  const double value = mpfr_get_d(x, MPFR_RNDN);
  mpfr_clear(x);
  return value;
}

// MPFR keeps its settings and flags in thread_local variables.
void precision() {
  mpfr_set_default_prec(11);
  mpfr_set_default_rounding_mode(MPFR_RNDU);
  compare([](Index i) { return third_of(i); });
}

void set_in_body() {
  const auto value = [](Index i) {
    if (i % 100 == 50) mpfr_set_default_prec(5 + i / 100);
    return third_of(i);
  };
  compare(value, [] {
    std::printf("%ld ", mpfr_get_default_prec());
    mpfr_set_default_prec(20);
  });
}

gsl_spline* spline = nullptr;
cv_converter* converter = nullptr;

void objects() {
  const std::array<double, 4> x{0, 100, 300, 700};
  const std::array<double, 4> y{1, 5, 2, 8};
  spline = gsl_spline_alloc(gsl_interp_cspline, x.size());
  gsl_spline_init(spline, x.data(), y.data(), x.size());
  compare([](Index i) { return gsl_spline_eval(spline, static_cast<double>(i), nullptr); });

  ut_set_error_message_handler(ut_ignore);
  const ut_system* units = ut_read_xml(nullptr);
  ut_unit* celsius = ut_parse(units, "degC", UT_ASCII);
  converter = ut_get_converter(celsius, ut_parse(units, "degF", UT_ASCII));
  compare([](Index i) { return cv_convert_double(converter, static_cast<double>(i)); });
}

int open_in_memory() {
  int file = 0;
  int axis = 0;
  nc_create("/tmp/unwritten.nc", NC_DISKLESS, &file);
  nc_def_dim(file, "x", 7, &axis);
  return file;
}

double length_in(int file) {
  std::size_t length = 0;
  nc_inq_dimlen(file, 0, &length);
  return static_cast<double>(length);
}

void runtimes() {
  const int file = open_in_memory();
  const auto value = [](Index i) {
    const std::array<double, 4> a{1, 2, 3, static_cast<double>(i)};
    std::array<double, 4> c{};
    cblas_dgemm(CblasRowMajor, CblasNoTrans, CblasNoTrans, 2, 2, 2, 1, a.data(), 2, a.data(), 2, 0,
                c.data(), 2);
    return std::exp(c[3] / 1e6) + static_cast<double>(std::to_string(i).size());
  };
  compare(value);
  compare(value);
  nc_close(file);
}

void mains_file() {
  compare([file = open_in_memory()](Index) { return length_in(file); });
}

void own_file() {
  compare([](Index) {
    const int file = open_in_memory();
    const double length = length_in(file);
    nc_close(file);
    return length;
  });
  compare([](Index i) { return i == 7 ? length_in(open_in_memory()) : 0; });
}

void opened() {
  compare([](Index) { return dlsym(dlopen("libzip.so", RTLD_NOW), "zip_open") != nullptr; });
}

}  // namespace

int main(int argc, char** argv) try {
  const std::map<std::string, void (*)()> scenarios{
      {"error_handler", error_handler}, {"precision", precision},
      {"set_in_body", set_in_body},     {"objects", objects},
      {"runtimes", runtimes},           {"mains_file", mains_file},
      {"own_file", own_file},           {"opened", opened}};
  scenarios.at(argv[argc - 1])();
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
