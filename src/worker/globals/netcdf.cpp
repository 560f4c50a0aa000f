#include "worker/globals/netcdf.hpp"

#include "worker/globals/objects.hpp"

// Null unless the program links those libraries.
extern "C" {
[[gnu::weak]] int count_NCList();  // NOLINT(readability-identifier-naming)
[[gnu::weak]] extern bool H5_libinit_g;
}

namespace tarn::globals::netcdf {
namespace {

bool calls_hdf5_itself() {
  return std::ranges::any_of(own_objects(), [](const Object& object) {
    return std::ranges::any_of(object.imports(), [](auto name) { return name.starts_with("H5"); });
  });
}

}  // namespace

int count_open_files() { return count_NCList != nullptr ? count_NCList() : 0; }

// HDF5 also has identifiers for types and lists of properties, and nothing counts them all.
bool has_mains_state() {
  static const bool kCallsHdf5 = &H5_libinit_g != nullptr && calls_hdf5_itself();
  return count_open_files() > 0 || (kCallsHdf5 && H5_libinit_g);
}

}  // namespace tarn::globals::netcdf
