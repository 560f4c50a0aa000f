// What omp_set_num_threads and its kin set. Each thread has its own.
#pragma once

#include "base/wire.hpp"

namespace tarn::ambient {

struct OpenMpSettings {
  int threads = 0;  // 0 unless the program uses OpenMP.
  int levels = 0;   // How deep teams may nest.
  int is_dynamic = 0;
  int schedule = 0;  // The kind and chunk of schedule(runtime).
  int chunk = 0;
  TARN_FIELDS(threads, levels, is_dynamic, schedule, chunk)

  bool operator==(const OpenMpSettings&) const = default;

  // The calling thread's.
  static OpenMpSettings capture();
  void install() const;

  // Likewise, on a thread that runs bodies. OpenMP itself is told there that no region has a team,
  // and openmp.hpp gives them theirs by `bodys_levels`.
  static OpenMpSettings capture_bodys();
  void install_for_bodies() const;
};

[[gnu::tls_model("initial-exec")]] extern constinit thread_local int bodys_levels;

}  // namespace tarn::ambient
