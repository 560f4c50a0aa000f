#include "process_state/ambient/openmp_settings.hpp"

// Null unless the program uses OpenMP.
extern "C" {
[[gnu::weak]] int omp_get_max_threads();
[[gnu::weak]] int omp_get_max_active_levels();
[[gnu::weak]] int omp_get_dynamic();
[[gnu::weak]] void omp_get_schedule(int* kind, int* chunk);
[[gnu::weak]] void omp_set_num_threads(int threads);
[[gnu::weak]] void omp_set_max_active_levels(int levels);
[[gnu::weak]] void omp_set_dynamic(int is_dynamic);
[[gnu::weak]] void omp_set_schedule(int kind, int chunk);
}

namespace tarn::ambient {

constinit thread_local int bodys_levels = 0;

OpenMpSettings OpenMpSettings::capture() {
  if (omp_get_max_threads == nullptr) return {};
  OpenMpSettings settings{omp_get_max_threads(), omp_get_max_active_levels(), omp_get_dynamic()};
  omp_get_schedule(&settings.schedule, &settings.chunk);
  return settings;
}

void OpenMpSettings::install() const {
  if (threads == 0) return;
  constexpr int kStatic = 1;
  omp_set_num_threads(threads);
  omp_set_max_active_levels(levels);
  omp_set_dynamic(is_dynamic);
  omp_set_schedule(kStatic, chunk);  // The kind `auto` keeps the chunk that it finds.
  omp_set_schedule(schedule, chunk);
}

OpenMpSettings OpenMpSettings::capture_bodys() {
  OpenMpSettings settings = capture();
  settings.levels = bodys_levels;
  return settings;
}

void OpenMpSettings::install_for_bodies() const {
  OpenMpSettings told = *this;
  bodys_levels = std::exchange(told.levels, 0);
  told.install();
}

}  // namespace tarn::ambient
