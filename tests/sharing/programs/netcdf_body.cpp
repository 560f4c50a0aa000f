// `netcdf-body FILE` sums the first element of the variable "v", which each of 100 iterations
// reads.
#include <netcdf.h>

#include <cstdio>
#include <mutex>
#include <stdexcept>
#include <string>
#include <tarn/tarn.hpp>

int main(int argc, char** argv) try {
  const auto read = [](tarn::Index, const std::string& path) {
    static std::mutex mutex;  // netcdf-c is not thread-safe.
    const std::lock_guard lock(mutex);
    int file = 0;
    int variable = 0;
    const std::size_t first = 0;
    double value = 0;
    const auto check = [](int code) {
      if (code != NC_NOERR) throw std::runtime_error(nc_strerror(code));
    };
    check(nc_open(path.c_str(), NC_NOWRITE, &file));
    check(nc_inq_varid(file, "v", &variable));
    check(nc_get_var1_double(file, variable, &first, &value));
    check(nc_close(file));
    return value;
  };
  std::printf("%g\n",
              tarn::reduce(tarn::Domain(100), tarn::sum, read, std::string(argv[argc - 1])));
  return 0;
} catch (const tarn::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
