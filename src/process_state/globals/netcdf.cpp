#include "process_state/globals/netcdf.hpp"

#include "process_state/globals/objects.hpp"

// Null unless the program links those libraries.
extern "C" {
[[gnu::weak]] const char* nc_inq_libvers();
[[gnu::weak]] int count_NCList();  // NOLINT(readability-identifier-naming)
// NOLINTNEXTLINE(readability-identifier-naming)
[[gnu::weak]] int H5Eset_auto2(std::int64_t stack, void* report, void* data);
[[gnu::weak]] extern bool H5_libinit_g;
}

namespace tarn::globals::netcdf {
namespace {

// Through its interface for C, C++ or Fortran.
bool calls_hdf5_itself() {
  static const bool kCalls = std::ranges::any_of(own_objects(), [](const Object& object) {
    return std::ranges::any_of(object.imports(), [](std::string_view name) {
      return name.starts_with("H5") || name.starts_with("_ZN2H5") || name.starts_with("__h5");
    });
  });
  return kCalls;
}

}  // namespace

int count_open_files() { return count_NCList != nullptr ? count_NCList() : 0; }

void prepare_thread() {
  if (nc_inq_libvers != nullptr && H5Eset_auto2 != nullptr) H5Eset_auto2(0, nullptr, nullptr);
}

bool can_tell_state() {
  return (nc_inq_libvers == nullptr || count_NCList != nullptr) &&
         (&H5_libinit_g != nullptr || !calls_hdf5_itself());
}

// HDF5 also has identifiers for types and lists of properties, and nothing counts them all.
bool has_mains_state() {
  return !can_tell_state() || count_open_files() > 0 || (calls_hdf5_itself() && H5_libinit_g);
}

}  // namespace tarn::globals::netcdf
