#include "worker/openmp.hpp"

#include <absl/container/flat_hash_set.h>
#include <cxxabi.h>
#include <dlfcn.h>

#include "process_state/globals/linking.hpp"
#include "worker/diagnostics/stops.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/segments.hpp"

// Null unless the program uses OpenMP. The last is clang's.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] int omp_get_max_threads();
[[gnu::weak]] int omp_get_num_threads();
[[gnu::weak]] int omp_get_thread_num();
[[gnu::weak]] int omp_get_thread_limit();
[[gnu::weak]] int omp_get_level();
[[gnu::weak]] int omp_get_active_level();
[[gnu::weak]] int omp_get_max_active_levels();
[[gnu::weak]] int omp_get_ancestor_thread_num(int level);
[[gnu::weak]] void omp_set_max_active_levels(int levels);
[[gnu::weak]] void omp_set_num_threads(int threads);
[[gnu::weak]] void GOMP_parallel(void (*region)(void*), void* data, unsigned threads,
                                 unsigned flags);
[[gnu::weak]] void GOMP_teams(unsigned teams, unsigned thread_limit);
[[gnu::weak]] void GOMP_barrier();
[[gnu::weak]] void GOMP_critical_start();
[[gnu::weak]] void GOMP_critical_end();
[[gnu::weak]] int __kmpc_global_thread_num(void* place);
}
// NOLINTEND(readability-identifier-naming)

namespace tarn::worker::openmp {
namespace {

using ambient::Ambient;
using Region = void (*)(void*);

constexpr int kNoLimit = std::numeric_limits<int>::max();

// What the region that this thread is running has asked.
struct Questions {
  bool thread_number = false;
  bool team_size = false;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local Questions asked;
// How many of the regions that this thread is in would have a team in main, and have none here.
[[gnu::tls_model("initial-exec")]] constinit thread_local int teams_left_out = 0;
// Such a region has turned out to need it.
[[gnu::tls_model("initial-exec")]] constinit thread_local bool has_missed_team = false;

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

bool asks_for_size = false;
// The caller's. Threads that bodies start have no launch to ask.
constinit std::mutex defaults_mutex;
constinit ambient::OpenMpSettings default_settings;
constinit std::atomic<int> thread_limit = kNoLimit;
constinit std::array<std::atomic<int>, 8> default_inner_threads{};  // 0 where it is inherited.
constinit std::atomic<bool> main_has_run_region = false;

void allow_teams() {
  if (Ambient* ambient = Ambient::current()) ambient->allow_teams();
}

ambient::OpenMpSettings defaults() {
  const std::lock_guard lock(defaults_mutex);
  return default_settings;
}

// A thread that a body has started begins with the settings that one of main's would.
void adopt_defaults() {
  [[gnu::tls_model("initial-exec")]] static constinit thread_local bool has_adopted = false;
  if (!ambient::starter() || omp_get_level() > 0 || std::exchange(has_adopted, true)) return;
  defaults().install();
  // No other call sets the limit, which nested teams share.
  if (thread_limit != kNoLimit) GOMP_teams(0, thread_limit);
}

// Each of these reads or changes the OpenMpSettings, and takes up to two whole numbers or pointers.
constexpr std::array kSettingCalls{
    "omp_get_max_threads",       "omp_set_num_threads", "omp_get_max_active_levels",
    "omp_set_max_active_levels", "omp_get_nested",      "omp_set_nested",
    "omp_get_dynamic",           "omp_set_dynamic",     "omp_get_schedule",
    "omp_set_schedule"};
constexpr std::size_t kCallsOfSize = 2;           // The first ones.
constexpr std::array kSpellings{"", "_", "_8_"};  // C's and Fortran's.
constexpr std::size_t kSettingNames = kSettingCalls.size() * kSpellings.size();
using SettingCall = long (*)(long, long);
constinit std::array<SettingCall, kSettingNames> real_setting_calls{};

long call_setting(std::size_t name, long a, long b) {
  adopt_defaults();
  Ambient* const ambient = Ambient::current();
  if (ambient == nullptr && Team::member() == nullptr) return real_setting_calls[name](a, b);
  const int told = omp_get_max_active_levels();
  omp_set_max_active_levels(ambient::bodys_levels);
  const long result = real_setting_calls[name](a, b);
  const int before = std::exchange(ambient::bodys_levels, omp_get_max_active_levels());
  omp_set_max_active_levels(told);
  if (name / kSpellings.size() < kCallsOfSize || ambient::bodys_levels > before) allow_teams();
  if (ambient != nullptr) ambient->note_openmp_call();
  return result;
}

template <std::size_t... kName>
void hook_setting_calls(std::index_sequence<kName...> /*all*/) {
  constexpr std::array<SettingCall, kSettingNames> kHooks{
      [](long a, long b) { return call_setting(kName, a, b); }...};
  for (std::size_t k = 0; k < kSettingNames; ++k) {
    const std::string name =
        std::string(kSettingCalls[k / kSpellings.size()]) + kSpellings[k % kSpellings.size()];
    real_setting_calls[k] = reinterpret_cast<SettingCall>(dlsym(RTLD_DEFAULT, name.c_str()));
    globals::redirect(name, kHooks[k]);
  }
  dlerror();  // Some have no third spelling.
}

int get_thread_limit() { return thread_limit; }

int get_num_threads() {
  asked.team_size = true;
  return omp_get_num_threads();
}

int get_thread_num() {
  asked.thread_number = true;
  return omp_get_thread_num();
}

// Asked once the modules are loaded.
bool has_thread_locals() {
  static const bool kHas = ambient::has_own_thread_locals();
  return kHas;
}

int call_at_thread_exit(void (*destroy)(void*), void* object, void* module) {
  if (Team::member() == nullptr || omp_get_ancestor_thread_num(1) == 0)
    return abi::__cxa_thread_atexit(destroy, object, module);
  ThreadScheduler::current().ambient().team().leave_destructor(destroy, object, module);
  return 0;
}

// Each of these takes a region, its data, a number of threads, and up to five more whole numbers.
constexpr std::array kStarters{"GOMP_parallel_reductions",
                               "GOMP_parallel",
                               "GOMP_parallel_sections",
                               "GOMP_parallel_loop_static",
                               "GOMP_parallel_loop_dynamic",
                               "GOMP_parallel_loop_guided",
                               "GOMP_parallel_loop_runtime",
                               "GOMP_parallel_loop_nonmonotonic_dynamic",
                               "GOMP_parallel_loop_nonmonotonic_guided",
                               "GOMP_parallel_loop_nonmonotonic_runtime",
                               "GOMP_parallel_loop_maybe_nonmonotonic_runtime"};
using Start = absl::FunctionRef<void(Region, void* data)>;

// The first starter finds its reductions in the first word of a region's data.
struct Share {
  void* reductions;
  Team::Work work;
};

using Fork = absl::FunctionRef<void(Team::Work)>;

// Within a region of one thread, a team has new threads and not those of the pool.
void run_with_team(Fork fork, Team::Work region) {
  ThreadScheduler& thread = ThreadScheduler::current();
  Launch& launch = thread.launch();
  ambient::KeptTeam& kept = thread.ambient().team();
  const bool is_of_pool = omp_get_level() == 0;
  if (is_of_pool && kept.values().is_withheld)
    ambient::refuse_from_body(fmt::format(
        "the body starts an OpenMP team, and main's has set more than {} MiB of thread_local or "
        "threadprivate variables, which is too much to send. Set OMP_NUM_THREADS=1",
        ambient::TeamValues::kMostBytes >> 20));
  const int levels = omp_get_max_active_levels();
  omp_set_max_active_levels(std::max(levels, 1));
  Team::run(fork, [&, modes = ambient::current_modes()] {
    ambient::set_modes(modes);  // A thread of the pool may have been made for another loop.
    const auto share = [&] {
      region();
      GOMP_barrier();  // Tasks that are left would otherwise run outside the Team.
    };
    if (!is_of_pool) {
      share();
      return ambient::stop_counting_thread();  // Nothing waits for it to end.
    }
    if (!has_thread_locals() || omp_get_thread_num() == 0) return share();
    if (kept.run_as_member(share) && !launch.is_serial())
      launch.ask_for_serial(
          "its body's OpenMP threads write thread_local or threadprivate variables");
  });
  omp_set_max_active_levels(levels);
}

// For a region that would have a team in main.
void run_without_team(Fork fork, Team::Work work, Region region) {
  ++teams_left_out;
  fork(work);
  --teams_left_out;
  if (!asked.thread_number || asked.team_size) return;
  counting_regions.add(region);
  has_missed_team = true;
}

// Not within a region, as the worker would then be replaced, and forget.
[[noreturn]] void run_again_with_team() {
  ThreadScheduler& thread = ThreadScheduler::current();
  // After a try in segments the workers are replaced in any case.
  const Code code = segments::divide(thread.launch().message()) ? Code::kNeedsSerial : Code::kBusy;
  thread.launch().give_up(fault(code, "an OpenMP region must run again with its team"));
  thread.fibers().quit();
}

// On a body's fiber, or on a thread of its team.
void run_bodys_region(Fork fork, Region region, void* data, unsigned threads) {
  const ambient::Settings& mains = ThreadScheduler::current().launch().message().job.ambient;
  const int levels = ambient::bodys_levels;
  const auto work = [&] {
    const auto depth = static_cast<std::size_t>(omp_get_level());
    if (depth <= mains.inner_threads.size()) omp_set_num_threads(mains.inner_threads[depth - 1]);
    ambient::bodys_levels = levels;
    region(data);
    ambient::bodys_levels = levels;
  };
  const int teams_around = omp_get_active_level() + teams_left_out;
  if (threads == 1 || (threads == 0 && omp_get_max_threads() == 1) ||
      mains.callers_teams + teams_around >= levels)
    return fork(work);
  if (threads > 1 || counting_regions.has(region)) allow_teams();
  if (Team::member() == nullptr && !Ambient::current()->has_teams())
    return run_without_team(fork, work, region);
  if (teams_around > 0)
    diagnostics::stop(
        "the body starts an OpenMP region within another, and main lets those have teams of their "
        "own, which a worker can't give them. Set OMP_MAX_ACTIVE_LEVELS=1");
  run_with_team(fork, work);
}

void run_region(Start start, Region region, void* data, unsigned threads, void* reductions) {
  const auto fork = [&](Team::Work work) {
    Share share{reductions, work};
    start([](void* given) { static_cast<Share*>(given)->work(); }, &share);
  };
  if (Fibers::is_on_fiber() || Team::member() != nullptr) {
    const Questions outer = std::exchange(asked, {});
    run_bodys_region(fork, region, data, threads);
    asked = outer;
    if (omp_get_level() == 0 && std::exchange(has_missed_team, false)) run_again_with_team();
    return;
  }
  if (ambient::starter())
    return fork([&] {
      const auto depth = static_cast<std::size_t>(omp_get_level());
      if (depth <= default_inner_threads.size() && default_inner_threads[depth - 1] > 0)
        omp_set_num_threads(default_inner_threads[depth - 1]);
      region(data);
    });
  const bool is_callers = Ambient::current() == nullptr;
  if (is_callers && !main_has_run_region) main_has_run_region = true;
  if (!is_callers || omp_get_level() > 0 || !has_thread_locals()) return start(region, data);
  fork([&] {
    ambient::note_callers_member();
    region(data);
  });
}

// Only the first gives a result.
template <std::size_t kWhich>
unsigned start_region(Region region, void* data, unsigned threads, long a, long b, long c, long d,
                      long e) {
  static const auto kReal =
      reinterpret_cast<decltype(&start_region<kWhich>)>(dlsym(RTLD_DEFAULT, kStarters[kWhich]));
  adopt_defaults();
  const auto limit = static_cast<unsigned>(thread_limit);
  if ((threads > 0 ? threads : static_cast<unsigned>(omp_get_max_threads())) > limit)
    threads = limit;
  unsigned result = 0;
  const auto start = [&](Region chosen, void* given) {
    result = kReal(chosen, given, threads, a, b, c, d, e);
  };
  run_region(start, region, data, threads, kWhich == 0 ? *static_cast<void**>(data) : nullptr);
  return result;
}

template <std::size_t... kWhich>
void hook_starters(std::index_sequence<kWhich...> /*all*/) {
  (globals::redirect(kStarters[kWhich], start_region<kWhich>), ...);
}

void start_critical() {
  GOMP_critical_start();
  ++ambient::held.locks;
}

void end_critical() {
  --ambient::held.locks;
  GOMP_critical_end();
}

// A static initialiser may have asked already.
bool may_ask_for_size() {
  return std::ranges::any_of(globals::own_objects(), [](const globals::Object& object) {
    return std::ranges::any_of(object.imports(), [](std::string_view name) {
      return name.starts_with("omp_get_max_threads") || name.starts_with("omp_set_num_threads") ||
             name.starts_with("omp_get_num_procs");
    });
  });
}

// OMP_NUM_THREADS may give each level a size. Past its end a region inherits one, here kInherited.
// A region of one thread starts no other.
void list_inner_threads(std::vector<int>& sizes) {
  constexpr int kInherited = std::numeric_limits<int>::max();
  const auto look = [](void* given) {
    if (omp_get_max_threads() == kInherited) return;
    auto& found = *static_cast<std::vector<int>*>(given);
    found.push_back(omp_get_max_threads());
    list_inner_threads(found);
  };
  const int own = omp_get_max_threads();
  omp_set_num_threads(kInherited);
  GOMP_parallel(look, &sizes, 1, 0);
  omp_set_num_threads(own);
}

}  // namespace

void hook_own_modules() {
  if (omp_get_level == nullptr) return;
  asks_for_size = may_ask_for_size();
  default_settings = ambient::OpenMpSettings::capture();
  thread_limit = omp_get_thread_limit();
  for (const std::string_view fortran : {"", "_"}) {
    globals::redirect(fmt::format("omp_get_thread_limit{}", fortran), get_thread_limit);
    globals::redirect(fmt::format("omp_get_num_threads{}", fortran), get_num_threads);
    globals::redirect(fmt::format("omp_get_thread_num{}", fortran), get_thread_num);
  }
  hook_setting_calls(std::make_index_sequence<kSettingNames>{});
  hook_starters(std::make_index_sequence<kStarters.size()>{});
  globals::redirect("__cxa_thread_atexit", call_at_thread_exit);
  globals::redirect("GOMP_critical_start", start_critical);
  globals::redirect("GOMP_critical_end", end_critical);
}

// Within one of main's regions, another has one thread unless teams may nest.
void describe_teams(ambient::Settings& settings) {
  if (omp_get_level == nullptr) return;
  settings.callers_teams = omp_get_active_level();
  settings.has_teams = (main_has_run_region || asks_for_size) &&
                       settings.callers_teams < settings.thread.openmp.levels;
  if (check_runtime().ok()) list_inner_threads(settings.inner_threads);
  settings.openmp_defaults = {defaults(), thread_limit};
}

void adopt(const ambient::Settings& settings) {
  if (settings.openmp_defaults.settings.threads == 0) return;
  const std::lock_guard lock(defaults_mutex);
  default_settings = settings.openmp_defaults.settings;
  thread_limit = settings.openmp_defaults.thread_limit;
  for (std::size_t k = 0; k < std::min(settings.inner_threads.size(), default_inner_threads.size());
       ++k)
    default_inner_threads[k] = settings.inner_threads[k];
}

Status check_runtime() {
  if (__kmpc_global_thread_num == nullptr) return {};
  return fault(Code::kInvalid,
               "the program is linked with LLVM's OpenMP runtime, which can't start in a worker. "
               "Compile OpenMP's code with g++ or gfortran");
}

}  // namespace tarn::worker::openmp
