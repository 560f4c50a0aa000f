#include "process_state/capture.hpp"

#include "process_state/ambient/fortran.hpp"

namespace tarn::process_state {

void watch_program(openmp::RunRegion run) {
  ambient::watch_fortran_options();
  openmp::hook_own_modules(run);
}

ambient::Settings capture_settings() {
  ambient::Settings settings = ambient::Settings::capture();
  openmp::describe_teams(settings);
  return settings;
}

}  // namespace tarn::process_state
