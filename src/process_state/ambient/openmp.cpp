#include "process_state/ambient/openmp.hpp"

#include <cxxabi.h>
#include <dlfcn.h>

#include "process_state/ambient/ambient.hpp"
#include "process_state/globals/linking.hpp"
#include "worker/diagnostics/stops.hpp"

// Null unless the program uses OpenMP. The last is clang's.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] int omp_get_max_threads();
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
[[gnu::weak]] bool GOMP_barrier_cancel();
[[gnu::weak]] void GOMP_critical_start();
[[gnu::weak]] void GOMP_critical_end();
[[gnu::weak]] int __kmpc_global_thread_num(void* place);
}
// NOLINTEND(readability-identifier-naming)

namespace tarn::openmp {
namespace {

using ambient::Ambient;
using Region = void (*)(void*);

constexpr int kNoLimit = std::numeric_limits<int>::max();

constinit RunRegion region_runner = nullptr;
// Whether this thread is in a body's team, in a worker.
[[gnu::tls_model("initial-exec")]] constinit thread_local bool is_bodys_member = false;
// That of this thread's innermost OwnTasks.
[[gnu::tls_model("initial-exec")]] constinit thread_local int own_tasks_level = 0;

// The caller's. Threads that bodies start have no launch to ask.
constinit std::mutex defaults_mutex;
constinit ambient::OpenMpSettings default_settings;
constinit std::atomic<int> thread_limit = kNoLimit;
constinit std::array<std::atomic<int>, 8> default_inner_threads{};  // 0 where it is inherited.
constinit std::atomic<bool> had_team = false;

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
constexpr std::array kSpellings{"", "_", "_8_"};  // C's and Fortran's.
constexpr std::size_t kSettingNames = kSettingCalls.size() * kSpellings.size();
using SettingCall = long (*)(long, long);
constinit std::array<SettingCall, kSettingNames> real_setting_calls{};

long call_setting(std::size_t name, long a, long b) {
  adopt_defaults();
  Ambient* const ambient = Ambient::current();
  if (ambient == nullptr && !is_bodys_member) return real_setting_calls[name](a, b);
  const int told = omp_get_max_active_levels();
  omp_set_max_active_levels(ambient::bodys_levels);
  const long result = real_setting_calls[name](a, b);
  ambient::bodys_levels = omp_get_max_active_levels();
  omp_set_max_active_levels(told);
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

// Asked once the modules are loaded.
bool has_thread_locals() {
  static const bool kHas = ambient::has_own_thread_locals();
  return kHas;
}

// A worker's team comes and goes, and its variables may own what is the caller's.
int call_at_thread_exit(void (*destroy)(void*), void* object, void* module) {
  return is_bodys_member && is_other_member() ? 0
                                              : abi::__cxa_thread_atexit(destroy, object, module);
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
  Work work;
};

void run_region(Start start, Region region, void* data, unsigned threads, void* reductions) {
  const auto fork = [&](Work work) {
    Share share{reductions, work};
    start([](void* given) { static_cast<Share*>(given)->work(); }, &share);
  };
  const bool is_bodys_threads = ambient::starter() && !is_bodys_member;
  const bool is_mains = globals::heap::phase() == globals::heap::Phase::kInMain;
  const auto share = [&] {
    const auto depth = static_cast<std::size_t>(omp_get_level());
    if (is_bodys_threads && depth <= default_inner_threads.size() &&
        default_inner_threads[depth - 1] > 0)
      omp_set_num_threads(default_inner_threads[depth - 1]);
    if (is_mains && depth == 1 && has_thread_locals()) ambient::note_callers_member();
    if (is_mains && omp_get_thread_num() != 0) {
      if (!had_team) had_team = true;
      globals::heap::track_as_member();
    }
    region(data);
  };
  region_runner(fork, share, threads);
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

bool keeps_tasks() { return own_tasks_level > 0 && own_tasks_level == omp_get_level(); }

void make_task(Region task, void* data, void* copy, long size, long alignment, bool may_defer,
               unsigned flags, void* depends, int priority, void* event) {
  static const auto kReal =
      reinterpret_cast<decltype(&make_task)>(dlsym(RTLD_DEFAULT, "GOMP_task"));
  kReal(task, data, copy, size, alignment, may_defer && !keeps_tasks(), flags, depends, priority,
        event);
}

constexpr std::array kTaskLoops{"GOMP_taskloop", "GOMP_taskloop_ull"};

template <std::size_t kWhich>
void make_tasks(Region task, void* data, void* copy, long size, long alignment, unsigned flags,
                long count, int priority, long begin, long end, long step) {
  constexpr unsigned kMayDefer = 1U << 10;  // GOMP_TASK_FLAG_IF
  static const auto kReal =
      reinterpret_cast<decltype(&make_tasks<kWhich>)>(dlsym(RTLD_DEFAULT, kTaskLoops[kWhich]));
  kReal(task, data, copy, size, alignment, keeps_tasks() ? flags & ~kMayDefer : flags, count,
        priority, begin, end, step);
}

void start_critical() {
  GOMP_critical_start();
  ++ambient::held.locks;
}

void end_critical() {
  --ambient::held.locks;
  GOMP_critical_end();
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

[[noreturn]] void leave_to_caller(const char* cause) {
  ambient::ask_for_caller(cause);
  diagnostics::stop(cause);
}

}  // namespace

void hook_own_modules(RunRegion run) {
  if (omp_get_level == nullptr) return;
  region_runner = run;
  default_settings = ambient::OpenMpSettings::capture();
  thread_limit = omp_get_thread_limit();
  for (const std::string_view fortran : {"", "_"}) {
    globals::redirect(fmt::format("omp_get_thread_limit{}", fortran), get_thread_limit);
  }
  hook_setting_calls(std::make_index_sequence<kSettingNames>{});
  hook_starters(std::make_index_sequence<kStarters.size()>{});
  globals::redirect("GOMP_task", make_task);
  globals::redirect(kTaskLoops[0], make_tasks<0>);
  globals::redirect(kTaskLoops[1], make_tasks<1>);
  globals::redirect("__cxa_thread_atexit", call_at_thread_exit);
  globals::redirect("GOMP_critical_start", start_critical);
  globals::redirect("GOMP_critical_end", end_critical);
}

bool is_in_region() { return omp_get_level != nullptr && omp_get_level() > 0; }

bool is_other_member() {
  for (int level = is_in_region() ? omp_get_level() : 0; level > 0; --level)
    if (omp_get_ancestor_thread_num(level) != 0) return true;
  return false;
}

// Unlike a plain barrier, it lets go of a region that has been cancelled.
void finish_tasks() { GOMP_barrier_cancel(); }

OwnTasks::OwnTasks()
    : outer_level_(std::exchange(own_tasks_level, is_in_region() ? omp_get_level() : 0)) {}

OwnTasks::~OwnTasks() { own_tasks_level = outer_level_; }

bool has_had_team() { return had_team; }

void run_bodys_region(const ambient::Settings& mains, Fork fork, Work region, unsigned threads,
                      void (*in_team)(Fork, Work)) {
  const int levels = ambient::bodys_levels;
  const auto work = [&] {
    const auto depth = static_cast<std::size_t>(omp_get_level());
    if (depth <= mains.inner_threads.size()) omp_set_num_threads(mains.inner_threads[depth - 1]);
    ambient::bodys_levels = levels;
    region();
    ambient::bodys_levels = levels;
  };
  if (threads == 1 || (threads == 0 && omp_get_max_threads() == 1) ||
      mains.callers_teams + omp_get_active_level() >= levels)
    return fork(work);
  if (omp_get_active_level() > 0)
    leave_to_caller(
        "the body starts an OpenMP region within another, and main lets those have teams of their "
        "own. Set OMP_MAX_ACTIVE_LEVELS=1");
  // Within a region of one thread, a team has new threads and not those of the pool.
  const bool is_of_pool = omp_get_level() == 0;
  if (is_of_pool && mains.thread.team.is_withheld)
    leave_to_caller(
        "the body starts an OpenMP team, and main's has set more thread_local or threadprivate "
        "variables than can be sent. Set OMP_NUM_THREADS=1");

  const int told = omp_get_max_active_levels();
  omp_set_max_active_levels(std::max(told, 1));
  in_team(fork, [&, modes = ambient::current_modes(), notes = globals::heap::is_in_bodys_code] {
    ambient::set_modes(modes);  // A thread of the pool may have been made for another loop.
    const auto share = [&] {
      is_bodys_member = true;
      const bool noted = std::exchange(globals::heap::is_in_bodys_code, notes);
      work();
      finish_tasks();
      globals::heap::is_in_bodys_code = noted;
      is_bodys_member = false;
    };
    if (!is_of_pool) {
      share();
      return ambient::stop_counting_thread();  // Nothing waits for it to end.
    }
    if (!has_thread_locals() || omp_get_thread_num() == 0) return share();
    if (mains.thread.team.run_as_member(share))
      ambient::ask_for_caller(
          "its body's OpenMP threads write thread_local or threadprivate variables");
  });
  omp_set_max_active_levels(told);
}

// Within one of main's regions, another has one thread unless teams may nest.
void describe_teams(ambient::Settings& settings) {
  if (omp_get_level == nullptr) return;
  settings.callers_teams = omp_get_active_level();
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

}  // namespace tarn::openmp
