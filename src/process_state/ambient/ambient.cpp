#include "process_state/ambient/ambient.hpp"

#include <mutex>

#include "process_state/ambient/deputy.hpp"
#include "process_state/ambient/exception_flags.hpp"
#include "process_state/globals/allocate.hpp"
#include "worker/diagnostics/stops.hpp"

// Null unless the program uses OpenMP.
extern "C" {
[[gnu::weak]] int omp_get_level();
[[gnu::weak]] int omp_in_parallel();
[[gnu::weak]] int omp_pause_resource_all(int kind);
}

namespace tarn::ambient {

constinit thread_local Held held;

namespace {

[[gnu::tls_model("initial-exec")]] constinit thread_local Ambient* turn_taker = nullptr;
// The one whose values the thread_local variables have.
[[gnu::tls_model("initial-exec")]] constinit thread_local const Ambient* loaded = nullptr;

constexpr int kHardPause = 2;  // omp_pause_hard

// No other launch runs beside a serial one.
std::mutex left_mutex;
std::optional<Left> left;

constinit std::atomic<const char*> cause_from_thread = nullptr;

}  // namespace

Ambient::Ambient(const Settings& settings, bool is_serial, std::shared_ptr<FileLog> files)
    : callers_(settings.thread),
      is_serial_(is_serial),
      uses_openmp_(settings.thread.openmp.threads > 0),
      is_watchful_(is_serial || thread_locals_.compares() || sets_modes_inline_ ||
                   omp_get_level != nullptr),
      files_(std::move(files)) {
  note_runs_bodies();
  if (is_serial) take_left();
}

Ambient::~Ambient() {
  if (loaded == this) loaded = nullptr;
}

Ambient* Ambient::current() { return turn_taker; }

Ambient::Occupancy::Occupancy(Ambient& ambient) {
  if (std::exchange(loaded, &ambient) != &ambient) {
    Descriptors::of_this_thread().use(ambient.opened_, ambient.files_, ambient.own_files_);
    ambient.thread_locals_.load(ambient.callers_.thread_locals, ambient.is_serial_);
    ambient.callers_.openmp.install_for_bodies();
  }
  if (ambient.callers_.modes != Modes::kDefault) set_modes(ambient.callers_.modes);
  if (ambient.watched_flags_ != 0 || ambient.reports_flags_) std::feclearexcept(FE_ALL_EXCEPT);
  held = {.environment = ambient.is_serial_, .known_flags = 0};
  has_news = ambient.objection_.has_value();
  turn_taker = &ambient;
}

Ambient::Occupancy::~Occupancy() {
  Ambient& ambient = *std::exchange(turn_taker, nullptr);
  ambient.look_at_flags();  // For lanes.
  if (std::exchange(ambient.has_run_in_turn_, false)) ambient.publish_left();
  if (ambient.callers_.modes != Modes::kDefault) set_modes(Modes::kDefault);
}

Left Ambient::left_so_far() const {
  std::fesetenv(&*left_environment_);
  errno = left_error_number_;
  ThreadState state = ThreadState::capture();
  state.openmp = OpenMpSettings::capture_bodys();
  std::fesetenv(FE_DFL_ENV);
  return {std::move(state),
          {thread_local_places(), stack_},
          has_started_threads_ || may_share_files() || have_formats_changed() ||
              Descriptors::of_this_thread().has_open_file(),
          has_used_files_};
}

// A launch is reported in a later turn than its last iteration's.
void Ambient::publish_left() const {
  Left latest = left_so_far();
  const std::lock_guard lock(left_mutex);
  left = std::move(latest);
}

// A body that went on with a made-up result might never end.
void refuse_from_body(std::string cause) {
  deputy::send_to_program();
#ifndef __SANITIZE_THREAD__  // It can't follow a jump out of a call that it intercepts.
  if (globals::heap::tally.is_counting || starter()) diagnostics::stop(std::move(cause));
#endif
  if (Ambient* ambient = Ambient::current()) return ambient->refuse(std::move(cause));
  if (is_bodys_thread()) refuse_from_bodys_thread(std::move(cause));
}

void ask_for_caller(const char* cause) {
  Ambient* ambient = Ambient::current();
  ambient != nullptr ? ambient->ask_for_caller(cause) : note_threads_cause(cause);
}

void note_threads_cause(const char* cause) { cause_from_thread = cause; }

const char* threads_cause() { return cause_from_thread; }

std::optional<Left> take_left() {
  const std::lock_guard lock(left_mutex);
  return std::exchange(left, std::nullopt);
}

void Ambient::begin_watchfully() {
  if (!is_serial_) {
    detail::context.attention |= looks_at_each_iteration();
    return;
  }
  if (left_environment_) {
    std::fesetenv(&*left_environment_);
  } else {
    std::feclearexcept(FE_ALL_EXCEPT);
    fesetexcept(callers_.exception_flags & ~callers_.traps);
  }
  detail::context.attention |= callers_.traps != 0;
  errno = left_error_number_;
  stack_ = globals::address_of(__builtin_frame_address(0));
  globals::heap::is_in_bodys_code = notes_blocks_;
}

void Ambient::end_watchfully() {
  if (!is_serial_) return end_iteration_watchfully();
  globals::heap::is_in_bodys_code = false;
  left_error_number_ = errno;
  look_at_locale();
  look_for_traps();
  std::fegetenv(&left_environment_.emplace());
  has_run_in_turn_ = true;
  set_modes(callers_.modes);
  look_for_refusals();
}

void Ambient::end_iteration_watchfully() {
  look_for_refusals();
  if (is_serial_) return look_for_traps();
  if ((held.environment || sets_modes_inline_) && current_modes() != callers_.modes) {
    set_modes(callers_.modes);
    ask_for_serial(
        "an iteration leaves the rounding mode, flush-to-zero or traps changed for the next. "
        "Restore them before it ends, or set them in main");
  }
  if (held.environment) look_at_locale();
  if (held.openmp) look_at_openmp();
  held = {};
  has_news |= thread_locals_.find_change() != nullptr;
  detail::context.attention = looks_at_each_iteration();
}

bool Ambient::is_as_it_began() const {
  return held.is_empty() && !has_news && !is_in_region() &&
         thread_locals_.find_change() == nullptr &&
         (!sets_modes_inline_ || current_modes() == callers_.modes);
}

void Ambient::note_move() {
  if (may_move() || has_news) return;
  ask_for_serial(
      "the body has changed its thread's state, such as the rounding mode, where it calls "
      "tarn::lanes or reads from within tarn::on. Set that state in main");
}

bool Ambient::check_stack_is_private() {
  has_news |= thread_locals_.find_change() != nullptr;
  if (held.thread)
    ask_for_serial(
        "the body uses arrays after it has started a thread. Read the elements first, or let the "
        "loop supply the parallelism");
  return !held.thread || !leave_threads();
}

void Ambient::object_to_flags() {
  const int raised = std::fetestexcept(watched_flags_);
  if (raised == 0 || objection_) return;
  object(
      {fmt::format("the body may raise {}, which main has cleared or made trap, and only a serial "
                   "loop can tell. Clear only the flags that you test, or count NaNs with reduce",
                   name_of_flag(raised)),
       (raised & callers_.traps) != 0 ? Remedy::kRehearsal : Remedy::kSerial});
}

void Ambient::look_for_traps() {
  if (callers_.traps == 0) return;
  detail::context.attention = true;
  if (const int raised = std::fetestexcept(callers_.traps); raised != 0)
    object({fmt::format("the body raised {}, which main has made trap", name_of_flag(raised))});
}

void Ambient::look_at_locale() {
  if (uselocale(LC_GLOBAL_LOCALE) != LC_GLOBAL_LOCALE)
    refuse(
        "an iteration ends with the locale that it gave to uselocale. Put the old one back, or set "
        "it in main");
}

void Ambient::look_at_openmp() {
  if (OpenMpSettings::capture_bodys() == callers_.openmp) return;
  callers_.openmp.install_for_bodies();
  ask_for_serial(
      "an iteration leaves a setting of OpenMP's, such as its number of threads, changed for the "
      "next. Restore it before it ends, or set it in main");
}

void Ambient::note_openmp_call() {
  if (is_serial_ || is_in_region() || OpenMpSettings::capture_bodys() == callers_.openmp) return;
  held.openmp = detail::context.attention = true;
}

void Ambient::note_flags_cleared(int flags) {
  held.known_flags |= flags;
  if ((flags & (callers_.cleared_flags | callers_.traps)) != 0)
    ask_for_serial("both the body and main clear floating-point exception flags. Leave it to one");
}

void Ambient::note_flags_tested(int flags) {
  const int inherited = flags & FE_ALL_EXCEPT & ~held.known_flags;
  if ((inherited & callers_.unknown_flags) != 0) {
    refuse_from_body(
        "the body tests floating-point exception flags that an earlier loop may have raised. Call "
        "feclearexcept first");
  } else if (inherited != 0) {
    ask_for_serial(
        "the body tests floating-point exception flags that earlier iterations may have raised. "
        "Call feclearexcept first, in every iteration");
  }
}

void Ambient::hold(Held more) {
  held.environment |= more.environment;
  held.thread |= more.thread;
  has_started_threads_ |= more.thread && !is_in_team();  // A team's leave nothing unseen.
  detail::context.attention = true;
}

bool Ambient::is_in_region() { return omp_get_level != nullptr && omp_get_level() > 0; }

bool Ambient::is_in_team() { return omp_in_parallel != nullptr && omp_in_parallel() != 0; }

void Ambient::note_file_use(const char* path) {
  has_used_files_ = true;
  deputy::send_to_program_now();
  const Kept kept;
  if (path == nullptr || !is_in_workers_folder(path)) return;
  ask_for_caller(kSharesFile);
}

void Ambient::ask_for_serial(const char* cause) {
  if (!is_serial_) object({cause, Remedy::kSerial});
}

void Ambient::refuse(std::string cause) {
  deputy::send_to_program();
  object({std::move(cause)});
}

void Ambient::object(Objection objection) {
  if (!objection_) objection_ = std::move(objection);
  has_news = detail::context.attention = true;
}

bool Ambient::leave_threads() {
  look_for_refusals();  // One of them may have crashed the iteration.
  // The threads of a team that has ended only wait for the next.
  if (!is_in_region() && omp_pause_resource_all != nullptr) omp_pause_resource_all(kHardPause);
  if (!strand_threads() || is_serial_) return false;
  if (objection_ && objection_->remedy == Remedy::kNone) objection_.reset();
  object({.remedy = Remedy::kRehearsal});
  return true;
}

std::optional<Objection> Ambient::take_objection() {
  if (std::optional<std::string> cause = take_thread_refusal()) refuse(std::move(*cause));
  has_news = false;
  if (const std::byte* changed = is_serial_ ? nullptr : thread_locals_.find_change())
    objection_ = {explain_thread_local_write(changed), Remedy::kSerial};
  return std::exchange(objection_, std::nullopt);
}

bool Ambient::absorb_fault(const void* address) {
  if (!ThreadLocalWatch::allow_write(address)) return false;
  has_news = detail::context.attention = true;
  return true;
}

void Ambient::absorb_refused_call(int number) {
  note_refused_call(number);
  deputy::send_to_program();
  if (current() != nullptr) has_news = detail::context.attention = true;
}

}  // namespace tarn::ambient
