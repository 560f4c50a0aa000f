#include "process_state/ambient/deputy.hpp"

#include <dlfcn.h>

#include <array>
#include <atomic>
#include <utility>

#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/foreign_calls.hpp"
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

constinit std::atomic<bool> is_appointed = false;
constinit std::atomic<bool> program_has_threads = false;

// Every argument and result of those functions is passed as a whole number is.
using Word = std::intptr_t;

template <std::size_t kNumber>
Word synchronise(Word a, Word b, Word c, Word d, Word e, Word f) {
  static const auto kReal = reinterpret_cast<Word (*)(Word, Word, Word, Word, Word, Word)>(
      dlsym(RTLD_DEFAULT, kSynchronisers[kNumber]));
  note_synchronisation();
  return kReal(a, b, c, d, e, f);
}

}  // namespace

void watch_calls() {
  []<std::size_t... kNumbers>(std::index_sequence<kNumbers...>) {
    (globals::redirect(kSynchronisers[kNumbers], synchronise<kNumbers>), ...);
  }
  (std::make_index_sequence<kSynchronisers.size()>());
}

void appoint(const Settings* settings) {
  is_appointed = settings != nullptr;
  program_has_threads = settings != nullptr && settings->has_threads;
  forget_foreign_calls();
}

void send_to_program() {
  if (is_appointed) note_threads_cause(kNeedsProgram);
}

void send_to_program_now() {
  if (is_appointed && (globals::heap::is_in_bodys_code || starter()))
    refuse_from_body(kNeedsProgram);
}

bool go_on_as_trial() {
  if (is_appointed) note_foreign_call();
  return is_appointed;
}

void note_synchronisation() {
  if (program_has_threads) send_to_program_now();
}

}  // namespace tarn::ambient::deputy
