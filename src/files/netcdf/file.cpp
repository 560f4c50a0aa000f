#include "files/netcdf/file.hpp"

namespace tarn::files::netcdf {
namespace {

// Takes the place of HDF5's own handler, which closes the files that a program left open. That can
// only be done before HDF5 is first used, so it is done as this library is loaded.
struct AtExit {
  bool is_safe = true;

  AtExit() noexcept { H5dont_atexit(); }
  AtExit(const AtExit&) = delete;
  AtExit& operator=(const AtExit&) = delete;
  ~AtExit() {
    if (is_safe) H5close();
  }
} at_exit;

}  // namespace

void note_failed_close() { at_exit.is_safe = false; }

}  // namespace tarn::files::netcdf
