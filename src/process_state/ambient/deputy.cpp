#include "process_state/ambient/deputy.hpp"

#include <dlfcn.h>

#include <array>
#include <atomic>
#include <utility>

#include "process_state/ambient/ambient.hpp"
#include "process_state/globals/linking.hpp"

namespace tarn::ambient::deputy {
namespace {

constexpr const char* kNeedsProgram = "its body uses something that only the program has";

// A deputy has only a copy of a lock, which keeps none of the program's threads out.
constexpr std::array kSynchronisers{
    "pthread_mutex_lock",
    "pthread_mutex_trylock",
    "pthread_mutex_timedlock",
    "pthread_mutex_clocklock",
    "pthread_mutex_unlock",
    "pthread_rwlock_rdlock",
    "pthread_rwlock_wrlock",
    "pthread_rwlock_unlock",
    "pthread_spin_lock",
    "pthread_spin_trylock",
    "pthread_barrier_wait",
    "pthread_cond_signal",
    "pthread_cond_broadcast",
    "sem_post",
    "sem_wait",
    "sem_trywait",
    "sem_timedwait",
    "mtx_lock",
    "mtx_unlock",
    "cnd_signal",
    "cnd_broadcast",
    "_ZNSt18condition_variable10notify_oneEv",
    "_ZNSt18condition_variable10notify_allEv",
    "_ZNSt28__atomic_futex_unsigned_base19_M_futex_notify_allEPj",
    "_ZNSt28__atomic_futex_unsigned_base19_M_futex_wait_"
    "untilEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE",
    "_ZNSt28__atomic_futex_unsigned_base26_M_futex_wait_until_"
    "steadyEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE"};

constexpr std::array kOfOwnProcess{"getpid",
                                   "getppid",
                                   "gettid",
                                   "getuid",
                                   "geteuid",
                                   "gethostname",
                                   "pthread_self",
                                   "pthread_setspecific",
                                   "__cxa_thread_atexit",
                                   "__cxa_at_quick_exit",
                                   "on_exit",
                                   "signal",
                                   "sigaction",
                                   "sigprocmask",
                                   "pthread_sigmask",
                                   "raise",
                                   "kill",
                                   "alarm",
                                   "umask",
                                   "setrlimit",
                                   "setrlimit64",
                                   "fork",
                                   "posix_spawn",
                                   "posix_spawnp",
                                   "setvbuf"};

constinit std::atomic<bool> is_appointed = false;
constinit std::atomic<bool> program_has_threads = false;
constinit std::atomic<bool> used_own_process = false;

void note_own_process() {
  if (globals::heap::is_in_bodys_code) used_own_process = true;
}

// Every argument and result of those functions is passed as a whole number is.
using Word = std::intptr_t;

template <const auto& kNames, std::size_t kNumber, void (*kNote)()>
Word noted(Word a, Word b, Word c, Word d, Word e, Word f) {
  static const auto kReal = reinterpret_cast<Word (*)(Word, Word, Word, Word, Word, Word)>(
      dlsym(RTLD_DEFAULT, kNames[kNumber]));
  kNote();
  return kReal(a, b, c, d, e, f);
}

template <const auto& kNames, void (*kNote)()>
void watch() {
  []<std::size_t... kNumbers>(std::index_sequence<kNumbers...>) {
    (globals::redirect(kNames[kNumbers], noted<kNames, kNumbers, kNote>), ...);
  }
  (std::make_index_sequence<kNames.size()>());
}

}  // namespace

void watch_calls() {
  watch<kSynchronisers, note_synchronisation>();
  watch<kOfOwnProcess, note_own_process>();
}

void appoint(const Settings* settings) {
  is_appointed = settings != nullptr;
  program_has_threads = settings != nullptr && settings->has_threads;
  used_own_process = false;
}

void send_to_program() {
  if (is_appointed) note_threads_cause(kNeedsProgram);
}

void send_to_program_now() {
  if (is_appointed && (globals::heap::is_in_bodys_code || starter()))
    refuse_from_body(kNeedsProgram);
}

void note_synchronisation() {
  if (program_has_threads) send_to_program_now();
}

bool has_used_own_process() { return used_own_process; }

}  // namespace tarn::ambient::deputy
