// The state that a body can use without being handed it: its thread's and its process's.
//
// Iterations may run in any order and place only if each starts from the caller's Settings and
// leaves nothing for the next. An Ambient gives them those, and objects if one does otherwise.
// docs/internals/globals.md has the method.
#pragma once

#include <cerrno>
#include <cfenv>
#include <clocale>
#include <optional>
#include <string>

#include "process_state/ambient/descriptors.hpp"
#include "process_state/ambient/settings.hpp"
#include "process_state/ambient/threads.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/heap.hpp"
#include "tarn/detail/context.hpp"

namespace tarn::ambient {

// What the running iteration has on this thread, and so can't take elsewhere.
struct Held {
  bool environment = false;       // It has called <cfenv> or uselocale.
  bool thread = false;            // It has started one, which may point into its stack.
  bool openmp = false;            // It has changed its OpenMpSettings.
  std::uint16_t known_flags = 0;  // The exception flags that owe nothing to earlier iterations.
  std::uint16_t locks = 0;        // Of libraries, which the next iteration would wait for.

  bool is_empty() const { return !(environment | thread | openmp) && locks == 0; }
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local Held held;

// Every way from a body into the runtime has one. It hides what the runtime, and the iterations
// that run while this one is suspended, do to errno, the exception flags and the locale.
class Kept {
 public:
  Kept() {
    if (held_.environment) [[unlikely]] {
      std::fegetexceptflag(&flags_, FE_ALL_EXCEPT);
      locale_ = uselocale(LC_GLOBAL_LOCALE);
    }
  }
  Kept(const Kept&) = delete;
  ~Kept() {
    if (held_.environment) [[unlikely]] {
      std::fesetexceptflag(&flags_, FE_ALL_EXCEPT);
      uselocale(locale_);
      held = held_;
    }
    errno = error_number_;
    globals::heap::is_in_bodys_code = was_in_bodys_code_;
  }

 private:
  const int error_number_ = errno;
  const Held held_ = held;
  const bool was_in_bodys_code_ = std::exchange(globals::heap::is_in_bodys_code, false);
  std::fexcept_t flags_{};
  locale_t locale_{};
};

enum class Remedy : std::uint8_t {
  kNone,       // The loop must fail.
  kSerial,     // It must run serially or, if it already does, in the program.
  kRehearsal,  // Some iteration fails, and only a serial launch can tell which.
};

struct Objection {
  std::string cause;  // With the cure.
  Remedy remedy = Remedy::kNone;
};

// What the latest iteration of a serial launch has left.
struct Left {
  ThreadState state;
  globals::Context places;        // The thread's variables.
  bool has_unseen_state = false;  // Bodies have started threads, or left files or formats.
  bool has_used_files = false;
};

// One thread's, for one launch. It must be made on that thread.
class Ambient {
 public:
  // While one lives, the thread has the launch's settings, and may run its fibers.
  class Occupancy {
   public:
    explicit Occupancy(Ambient& ambient);
    Occupancy(const Occupancy&) = delete;
    ~Occupancy();
  };

  // In a serial launch nothing is watched, and each iteration gets what the one before it left.
  Ambient(const Settings& settings, bool is_serial, std::shared_ptr<FileLog> files);
  Ambient(const Ambient&) = delete;
  ~Ambient();

  // The one whose turn it is on this thread, or null.
  static Ambient* current();
  bool is_serial() const { return is_serial_; }

  // On a fiber, around any run of the user's code: a row, a shipped call or a tile. After an
  // iteration has been abandoned, begin() alone is enough.
  void begin() {
    if (is_watchful_) [[unlikely]]
      begin_watchfully();
  }
  void end() {
    if (needs_look()) [[unlikely]]
      end_watchfully();
  }
  // At the end of an iteration that has set Context::attention, which it clears unless the next
  // needs it too.
  void end_iteration() {
    detail::context.attention = false;
    look_at_flags();
    if (needs_look()) [[unlikely]]
      end_iteration_watchfully();
  }

  // Whether the running iteration may be abandoned, or its call be shipped, with nothing lost.
  // In a serial launch it never may.
  bool may_move() const { return !needs_look() || is_as_it_began(); }
  // It is about to be, come what may.
  void note_move();
  // Whether others may run on its thread while it waits. The threads of a team that has ended don't
  // use its stack, but can't be told from those that do.
  bool may_suspend() const {
    return held.locks == 0 && (!uses_openmp_ || !(held.thread || held.openmp || is_in_region()));
  }
  // Its stack is about to be put aside. False if a thread still uses it, and then the fiber must
  // end instead.
  [[nodiscard]] bool note_suspension() {
    look_at_flags();
    return !needs_look() || check_stack_is_private();
  }
  // Before a fiber ends, as the exception flags may end with it.
  void look_at_flags() {
    if (watched_flags_ != 0) [[unlikely]]
      object_to_flags();
    if (reports_flags_) [[unlikely]]
      raised_flags_ |= std::fetestexcept(FE_ALL_EXCEPT);
  }
  // Those that the launch has raised so far, if the caller could read them unseen.
  int flags_to_report() {
    if (reports_flags_) [[unlikely]]
      look_at_flags();  // For lanes.
    return raised_flags_;
  }
  // Its fiber has been suspended, or has ended in any way.
  void note_stop() {
    globals::heap::is_in_bodys_code = false;
    if (held.environment) uselocale(LC_GLOBAL_LOCALE);
    if (held.thread || (uses_openmp_ && is_in_team())) leave_threads();
    if (held.locks != 0 || (uses_openmp_ && is_in_region())) spoil_worker();
    if (held.openmp) callers_.openmp.install_for_bodies();
    if (!is_serial_) held = {};
  }

  // In a serial launch: whether blocks that bodies allocate go back even if nothing points to them.
  void note_blocks(bool does) { notes_blocks_ = does; }
  // In a serial launch, after end().
  Left left_so_far() const;

  // Ask after end_iteration() and note_stop(), so that no result leaves the thread before it.
  bool has_objection() const { return has_news; }
  std::optional<Objection> take_objection();

  // From the functions that a body calls.
  void hold(Held more);
  void note_openmp_call();
  void note_flags_cleared(int flags);
  void note_flags_tested(int flags);
  void ask_for_serial(const char* cause);
  void ask_for_caller(const char* cause) { object({cause, Remedy::kSerial}); }
  void refuse(std::string cause);
  static bool is_in_team();  // Of more than this thread.
  void note_file_use(const char* path);
  bool may_share_files() const { return own_files_->may_share(); }
  int disk_fault() const { return own_files_->disk_fault(); }

  // For the handler of SIGSEGV: whether it has dealt with the fault, and the thread may go on.
  static bool absorb_fault(const void* address);
  // For that of SIGSYS. The C library may hold its locks, so the iteration fails only as it ends.
  static void absorb_refused_call(int number);

 private:
  static bool is_in_region();
  bool needs_look() const { return is_watchful_ | has_news | !held.is_empty(); }
  bool looks_at_each_iteration() const { return thread_locals_.compares() || sets_modes_inline_; }
  void begin_watchfully();
  void end_watchfully();
  void end_iteration_watchfully();
  bool is_as_it_began() const;
  bool check_stack_is_private();
  void object_to_flags();
  void look_for_traps();
  void look_at_locale();
  void look_at_openmp();
  void object(Objection objection);
  static void look_for_refusals() { has_news |= has_thread_refusal(); }
  bool leave_threads();  // True if that gives the launch up.
  void publish_left() const;

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local bool has_news = false;

  const ThreadState& callers_;
  ThreadLocalWatch& thread_locals_ = ThreadLocalWatch::of_this_thread();
  const bool is_serial_;
  const bool uses_openmp_;
  const int watched_flags_ = is_serial_ ? 0 : callers_.watched_flags();
  const bool sets_modes_inline_ = program_sets_modes_inline();
  const bool reports_flags_ = !is_serial_ && program_reads_flags_inline();
  int raised_flags_ = 0;
  const bool is_watchful_;  // Some changes would make no call and no fault.
  std::optional<Objection> objection_;
  // What the latest iteration of a serial launch left.
  std::optional<std::fenv_t> left_environment_;
  int left_error_number_ = callers_.error_number;
  globals::Address stack_ = 0;
  bool has_run_in_turn_ = false;
  bool notes_blocks_ = true;
  bool has_started_threads_ = false;
  bool has_used_files_ = false;
  const std::shared_ptr<FileLog> files_;
  const std::shared_ptr<OwnFileUses> own_files_ = std::make_shared<OwnFileUses>();
  const std::shared_ptr<Descriptors::Opened> opened_ = std::make_shared<Descriptors::Opened>();
};

// Fails the iteration that this thread, or the one that started it, is running. It returns only
// where a crash would end the worker.
void refuse_from_body(std::string cause);

// From a body or a thread that it has started: only the program itself can run its loop.
void ask_for_caller(const char* cause);
// Such a thread has no Ambient, so it leaves the cause here.
void note_threads_cause(const char* cause);
const char* threads_cause();  // Or null. Quick.

// From any thread, once that launch has ended. Empty on a worker that ran none of it.
std::optional<Left> take_left();

}  // namespace tarn::ambient
