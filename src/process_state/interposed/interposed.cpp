// The functions of the thread's and process's state that are interposed, apart from those in the
// files beside this.
#include "process_state/interposed/interposed.hpp"

#include <execinfo.h>
#include <pthread.h>
#include <search.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>

#include "process_state/ambient/exception_flags.hpp"
#include "process_state/ambient/fortran_units.hpp"
#include "process_state/globals/start.hpp"
#include "worker/diagnostics/stops.hpp"

// The linker gives the bounds of this library's code.
extern "C" [[gnu::visibility("hidden")]] const char __ehdr_start, __etext;

#ifdef __SANITIZE_THREAD__
extern "C" int __sanitizer_get_ownership(const volatile void* block);  // g++ has no header for it.
#endif

namespace tarn::ambient {
namespace {

bool is_tarns(const void* code) { return code >= &__ehdr_start && code < &__etext; }

// ThreadSanitizer reads files to name a race, even one that it then suppresses. Whatever is
// allocated meanwhile is on a heap of its own, and could not be freed later.
bool is_sanitizer_reading() {
#ifdef __SANITIZE_THREAD__
  void* const volatile block = std::malloc(1);
  const bool is_foreign = __sanitizer_get_ownership(block) == 0;
  std::free(block);
  return is_foreign;
#else
  return false;
#endif
}

// The runtime, too, calls through the system's libraries, as when it starts a std::thread. So the
// nearest caller that isn't one of those decides. It is slow.
bool is_for_tarn(const void* code) {
  std::array<void*, 16> frames{};
  const auto last = frames.begin() + backtrace(frames.data(), frames.size());
  const auto nearest = std::find_if(std::find(frames.begin(), last, code), last, [](void* frame) {
    return is_tarns(frame) ||
           find_range(globals::start().own_modules, globals::address_of(frame)) != nullptr;
  });
  return nearest != last && is_tarns(*nearest) && !passes_on_a_statement(*nearest);
}

int start_thread(const void* code, ThreadMain main, void* argument,
                 absl::FunctionRef<int(ThreadMain, void*)> create) {
  if (is_tarns(code)) return create(main, argument);
  if (LoopInCaller::is_running() ||
      (globals::has_started() && globals::heap::phase() == globals::heap::Phase::kInMain)) {
    const bool is_bodys = detail::context.in_body || LoopInCaller::has_started_this_thread();
    if ((has_callers_threads() && !is_bodys) || is_for_tarn(code)) return create(main, argument);
    note_callers_thread();
    return is_bodys ? LoopInCaller::start_thread(main, argument, create) : create(main, argument);
  }
  // The runtime passes on the call that starts an OpenMP team.
  const bool is_for_team = Ambient::current() != nullptr && Ambient::is_in_team();
  if (!(detail::context.in_body || starter()) || (!is_for_team && is_for_tarn(code)))
    return create(main, argument);
  if (Ambient* ambient = Ambient::current()) ambient->hold({.thread = true});
  return start_bodys_thread(main, argument, create);
}

void refuse_random(const void* code, const char* name) {
  if (is_bodys(code))
    refuse(
        "the body used {}, whose numbers depend on where and how often an iteration runs. Use "
        "tarn::Random(seed, index)",
        name);
}

void refuse_change(const void* code, const char* name) {
  if (is_bodys(code))
    refuse("the body called {}, which would change only its own worker. Call it in main", name);
}

bool is_programs(const void* code) {
  return globals::has_started() &&
         find_range(globals::start().own_modules, globals::address_of(code)) != nullptr;
}

// `learnt` and `lost` are the exception flags that now do, and no longer do, follow from this
// iteration alone.
void hold_environment(const void* code, int learnt = 0, int lost = 0) {
  if (Ambient* ambient = ambient_of(code)) {
    ambient->hold({.environment = true});
    ambient->note_flags_cleared(learnt);
    held.known_flags &= ~lost;
  } else if (learnt != 0 && is_programs(code)) {
    flag_knowledge.note_clearing(learnt);
  }
}

void check_flags_known(const void* code, int flags) {
  if (Ambient* ambient = ambient_of(code)) ambient->note_flags_tested(flags);
}

// It has no way to report an error.
void check_main_knows(const void* code, int flags_not_set) {
  const int unknown = flags_not_set & flag_knowledge.unknown;
  if (unknown == 0 || !is_programs(code)) return;
  fmt::print(stderr,
             "tarn: fetestexcept can't tell whether a parallel loop raised {}. Call feclearexcept "
             "before that loop\n",
             name_of_flag(unknown));
  std::exit(EXIT_FAILURE);
}

// Whether it is for the worker to answer. If not, the variable is not set.
bool check_variable(const void* code, const char* name) {
  if (!is_bodys(code) || std::strcmp(name, "TMPDIR") == 0) return true;
  if (caller_has_variable(name))
    refuse(
        "the body read the environment variable {}, which stays with main. Read it there and pass "
        "the value, or unset it there if a library reads it",
        name);
  return false;
}

// A body has a $TMPDIR on a worker, and so it has in a program that was given none.
char* or_default(const void* code, const char* name, char* value) {
  static std::array folder = std::to_array("/tmp");
  const bool is_needed = value == nullptr && !is_tarns(code) && std::strcmp(name, "TMPDIR") == 0 &&
                         (detail::context.in_body || LoopInCaller::has_started_this_thread());
  return is_needed ? folder.data() : value;
}

// These block all signals, so the refusal of their system call would end the worker.
bool refuses_program(const void* code, const char* name) {
  if (!is_bodys(code)) return false;
  refuse("the body called {}, but a worker can start no program. Run it from main", name);
  return true;
}

}  // namespace

Ambient* ambient_of(const void* code) {
  Ambient* ambient = is_tarns(code) ? nullptr : Ambient::current();
  return ambient == nullptr || is_sanitizer_reading() ? nullptr : ambient;
}

Descriptors* descriptors_of(const void* code) {
  Descriptors* descriptors = is_tarns(code) ? nullptr : Descriptors::current();
  return descriptors == nullptr || is_sanitizer_reading() ? nullptr : descriptors;
}

bool is_bodys(const void* code) {
  return !is_tarns(code) && (Ambient::current() != nullptr || is_bodys_thread()) &&
         !is_sanitizer_reading() && !is_for_tarn(code);
}

#define TARN_RANDOM(Result, name, parameters, arguments) \
  TARN_INTERPOSE(Result, name, parameters, refuse_random(caller, #name "()"); return real arguments)

TARN_RANDOM(int, rand, (), ())
TARN_RANDOM(long, random, (), ())
TARN_RANDOM(double, drand48, (), ())
TARN_RANDOM(long, lrand48, (), ())
TARN_RANDOM(long, mrand48, (), ())
TARN_RANDOM(void, srand, (unsigned seed), (seed))
TARN_RANDOM(void, srandom, (unsigned seed), (seed))
TARN_RANDOM(void, srand48, (long seed), (seed))
TARN_RANDOM(char*, initstate, (unsigned seed, char* state, std::size_t size), (seed, state, size))
TARN_RANDOM(char*, setstate, (char* state), (state))
TARN_RANDOM(void*, seed48, (void* seed), (seed))
TARN_RANDOM(std::uint32_t, arc4random, (), ())
TARN_RANDOM(std::uint32_t, arc4random_uniform, (std::uint32_t limit), (limit))
TARN_RANDOM(void, arc4random_buf, (void* out, std::size_t size), (out, size))
TARN_RANDOM(int, getentropy, (void* out, std::size_t size), (out, size))
TARN_RANDOM(ssize_t, getrandom, (void* out, std::size_t size, unsigned flags), (out, size, flags))
TARN_INTERPOSE(unsigned, _ZNSt13random_device9_M_getvalEv, (void* device),
               refuse_random(caller, "std::random_device");
               return real(device))

#define TARN_CHANGE(Result, name, parameters, arguments) \
  TARN_INTERPOSE(Result, name, parameters, refuse_change(caller, #name); return real arguments)

TARN_CHANGE(int, setenv, (const char* name, const char* value, int replace), (name, value, replace))
TARN_CHANGE(int, putenv, (char* entry), (entry))
TARN_CHANGE(int, unsetenv, (const char* name), (name))
TARN_CHANGE(int, chdir, (const char* path), (path))
TARN_CHANGE(int, fchdir, (int folder), (folder))
TARN_CHANGE(int, clearenv, (), ())
TARN_CHANGE(int, hcreate, (std::size_t size), (size))
TARN_CHANGE(void, hdestroy, (), ())
TARN_CHANGE(void, lcong48, (void* constants), (constants))
TARN_INTERPOSE(
    void*, hsearch, (ENTRY item, ACTION action),
    if (is_bodys(caller))
        refuse("the body called hsearch, whose table stays with main. Use a std::unordered_map");
    return real(item, action))
TARN_INTERPOSE(char*, setlocale, (int category, const char* name),
               if (name != nullptr) refuse_change(caller, "setlocale");
               return real(category, name))
TARN_INTERPOSE(char*, getenv, (const char* name),
               return check_variable(caller, name) ? or_default(caller, name, real(name)) : nullptr)
TARN_INTERPOSE(char*, secure_getenv, (const char* name),
               return check_variable(caller, name) ? or_default(caller, name, real(name)) : nullptr)

TARN_INTERPOSE(int, system, (const char* command),
               return refuses_program(caller, "system") ? -1 : real(command))
TARN_INTERPOSE(std::FILE*, popen, (const char* command, const char* mode),
               return refuses_program(caller, "popen") ? nullptr : real(command, mode))
#define TARN_SPAWN(name)                                                            \
  TARN_INTERPOSE(int, name, (void* a, void* b, void* c, void* d, void* e, void* f), \
                 return refuses_program(caller, #name) ? EPERM : real(a, b, c, d, e, f))
TARN_SPAWN(posix_spawn)
TARN_SPAWN(posix_spawnp)

#define TARN_FENV(name, parameters, arguments, learnt, lost)                    \
  TARN_INTERPOSE(int, name, parameters, hold_environment(caller, learnt, lost); \
                 return real arguments)

TARN_FENV(fesetround, (int mode), (mode), 0, 0)
TARN_FENV(fesetmode, (const femode_t* modes), (modes), 0, 0)
TARN_FENV(feenableexcept, (int flags), (flags), 0, 0)
TARN_FENV(fedisableexcept, (int flags), (flags), 0, 0)
TARN_FENV(feclearexcept, (int flags), (flags), flags, 0)
TARN_FENV(feholdexcept, (std::fenv_t * saved), (saved), FE_ALL_EXCEPT, 0)
TARN_FENV(fesetenv, (const std::fenv_t* saved), (saved), 0, FE_ALL_EXCEPT)
TARN_FENV(feupdateenv, (const std::fenv_t* saved), (saved), 0, FE_ALL_EXCEPT)
TARN_FENV(fesetexceptflag, (const std::fexcept_t* saved, int flags), (saved, flags), 0, flags)
TARN_INTERPOSE(int, fetestexcept, (int flags), check_flags_known(caller, flags);
               check_main_knows(caller, flags & ~real(flags)); return real(flags))
TARN_INTERPOSE(int, fegetexceptflag, (std::fexcept_t * saved, int flags),
               check_flags_known(caller, flags);
               return real(saved, flags))

TARN_INTERPOSE(int, pthread_create,
               (pthread_t * thread, const pthread_attr_t* options, void* (*start)(void*),
                void* argument),
               return start_thread(caller, start, argument, [&](ThreadMain main, void* given) {
                 return real(thread, options, main, given);
               }))

// The C library doesn't call the one above for it. Its function's result only passes through.
TARN_INTERPOSE(int, thrd_create, (void* thread, ThreadMain start, void* argument),
               return start_thread(caller, start, argument, [&](ThreadMain main, void* given) {
                 return real(thread, main, given);
               }))

// As libgfortran does after an error in reading or writing.
TARN_INTERPOSE(void, exit, (int code),
               if (is_bodys(caller))
                   diagnostics::stop(fmt::format("the body called exit({})", code));
               if (LoopInCaller::before_exit != nullptr) LoopInCaller::before_exit(code);
               real(code))

}  // namespace tarn::ambient
