#include "worker/openmp.hpp"

#include <absl/container/flat_hash_set.h>

#include "worker/execute/thread_scheduler.hpp"
#include "worker/globals/linking.hpp"

// Null unless the program uses OpenMP. The last is clang's.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] int omp_get_max_threads();
[[gnu::weak]] int omp_get_num_threads();
[[gnu::weak]] int omp_get_thread_num();
[[gnu::weak]] int omp_get_level();
[[gnu::weak]] void omp_set_num_threads(int threads);
[[gnu::weak]] void GOMP_parallel(void (*region)(void*), void* data, unsigned threads,
                                 unsigned flags);
[[gnu::weak]] void __kmpc_push_num_threads(void* place, int thread, int threads);
}
// NOLINTEND(readability-identifier-naming)

namespace tarn::worker::openmp {
namespace {

using Region = void (*)(void*);

// What the region that this thread is running has asked.
struct Questions {
  bool thread_number = false;
  bool team_size = false;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local Questions asked;

// Those that have gone by their thread's number alone.
class CountingRegions {
 public:
  bool has(Region region) {
    const std::lock_guard lock(mutex_);
    return regions_.contains(region);
  }
  void add(Region region) {
    const std::lock_guard lock(mutex_);
    regions_.insert(region);
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_set<Region> regions_;
};
CountingRegions& counting_regions = *new CountingRegions;

void allow_teams() {
  if (ambient::Ambient* ambient = ambient::Ambient::current()) ambient->allow_teams();
}

int get_max_threads() {
  allow_teams();
  return omp_get_max_threads();
}

void set_num_threads(int threads) {
  allow_teams();
  omp_set_num_threads(threads);
}

void set_num_threads_in_fortran(const int* threads) { set_num_threads(*threads); }

void push_num_threads(void* place, int thread, int threads) {
  allow_teams();
  __kmpc_push_num_threads(place, thread, threads);
}

int get_num_threads() {
  asked.team_size = true;
  return omp_get_num_threads();
}

int get_thread_num() {
  asked.thread_number = true;
  return omp_get_thread_num();
}

void run_region(Region region, void* data, unsigned threads, unsigned flags) {
  const ambient::Ambient* ambient = ambient::Ambient::current();
  if (ambient == nullptr || omp_get_level() > 0) return GOMP_parallel(region, data, threads, flags);
  if (threads > 1 || counting_regions.has(region)) allow_teams();
  asked = {};
  GOMP_parallel(region, data, threads, flags);
  if (ambient->has_teams() || threads == 1 || omp_get_max_threads() == 1 || !asked.thread_number ||
      asked.team_size)
    return;
  counting_regions.add(region);
  ThreadScheduler& thread = ThreadScheduler::current();
  thread.launch().give_up(fault(Code::kBusy, "an OpenMP region must run again with its team"));
  thread.fibers().quit();
}

}  // namespace

void hook_own_modules() {
  if (omp_get_level == nullptr) return;
  for (const std::string_view fortran : {"", "_"}) {
    globals::redirect(fmt::format("omp_get_max_threads{}", fortran), get_max_threads);
    globals::redirect(fmt::format("omp_get_num_threads{}", fortran), get_num_threads);
    globals::redirect(fmt::format("omp_get_thread_num{}", fortran), get_thread_num);
  }
  globals::redirect("omp_set_num_threads", set_num_threads);
  for (const char* name : {"omp_set_num_threads_", "omp_set_num_threads_8_"})
    globals::redirect(name, set_num_threads_in_fortran);
  globals::redirect("GOMP_parallel", run_region);
  globals::redirect("__kmpc_push_num_threads", push_num_threads);
}

}  // namespace tarn::worker::openmp
