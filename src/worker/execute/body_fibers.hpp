// The life of a fiber that runs the user's code: how it starts, is suspended, ends and fails.
#pragma once

#include "process_state/ambient/ambient.hpp"
#include "process_state/globals/allocate.hpp"
#include "worker/execute/cursor.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/execute/held_writes.hpp"
#include "worker/execute/suspended_memory.hpp"
#include "worker/execute/team.hpp"

namespace tarn::worker {

// The Itanium C++ ABI's __cxa_eh_globals.
struct ExceptionState {
  void* caught = nullptr;
  unsigned uncaught = 0;
};

class Incoming;
class ThreadScheduler;
struct CallSample;

// Every way from a body into the runtime that may lock or allocate has one, so that the body sees
// neither, and can still be abandoned afterwards.
class InRuntime {
 public:
  InRuntime() = default;
  InRuntime(const InRuntime&) = delete;
  ~InRuntime() {
    globals::heap::allocations = allocations_;
    globals::heap::tally.is_counting = was_counting_;
  }

 private:
  const ambient::Kept kept_;
  const Team::RuntimeLock turn_;
  const std::uint64_t allocations_ = globals::heap::allocations;
  const bool was_counting_ = std::exchange(globals::heap::tally.is_counting, false);
};

// From a handler: the cause of a failure.
std::string describe_current_exception();

// What a fiber is doing. With detail::Context, it is saved while the fiber is suspended.
struct FiberState {
  enum class Kind : std::uint8_t {
    kRows,       // Runs the cursor's iterations.
    kRecords,    // Runs those of the RecordRunner's list.
    kIteration,  // Was either, and only finishes one.
    kCall,
    kFold,
    kTile,
    kLanes,    // Runs a function for the calls that wait for it.
    kStaged,   // Runs batches of the RecordRunner's list.
    kPlanned,  // Runs pieces by their plans.
    kDense,    // Is kRows, but in the kernel's dense version.
  };
  Kind kind = Kind::kRows;
  std::uint16_t depth = 0;                  // Of calls.
  std::uint32_t position = 0;               // A call's in its batch.
  const detail::Target* targets = nullptr;  // Null if it has no elements of its own.
  union {
    OpenPiece* piece = nullptr;  // Null for an iteration of a list.
    Incoming* batch;
    const stencil_form::Tile* tile;
  };
  HeldWrites* writes = nullptr;
  CallSample* sample = nullptr;
  void** window_exit = nullptr;
};

class BodyFibers {
 public:
  explicit BodyFibers(ThreadScheduler& thread);

  // From the scheduler. Each runs a fiber until it stops.
  void start(FiberState state);
  void resume(Parked& parked, const void* value);
  std::size_t suspended() const { return suspended_; }
  // Whether there is memory for another iteration to start and be suspended.
  bool has_room() const { return memory_.has_room(suspended_, room()); }
  std::size_t room() const;  // For what suspended iterations hold.

  // From a fiber.
  FiberState& state() { return state_; }
  bool is_in_shipped_call() const { return state_.kind == FiberState::Kind::kCall; }
  // The row-major position of the iteration that it works for. For lanes, it is the highest.
  Index iteration() const;
  // If not, it must do without, as in a serial loop: the whole thread waits for what it reads.
  // `more` is what the runtime will hold for it meanwhile.
  bool may_suspend(std::size_t more = 0);
  const void* suspend(Parked& into, std::size_t more = 0);
  bool has_exception() const;  // That is being thrown or handled.
  // Leaves the rest of the row or list to another fiber.
  void detach_iteration();
  void end_iteration();

  const View& checked_view(Slot slot, const Point4& index) {
    const View* view = launch_.blocks().view(slot);
    if (view == nullptr || !view->array->layout.contains(index)) [[unlikely]]
      refuse_index(view, index[0], index[1], index[2], index[3]);
    return *view;
  }
  void check_may_wait() {
    if (state_.kind >= FiberState::Kind::kFold) [[unlikely]]
      refuse(
          "a stencil's body or a reduction's operator may do only arithmetic: it can't use arrays, "
          "tarn::on or tarn::lanes");
  }
  void check_size(const char* what, std::size_t size);
  // These fail the loop, and throw so that the body unwinds.
  [[noreturn]] void refuse(std::string cause, bool crashed = false, Reason reason = Reason::kNone);
  [[noreturn]] void refuse_index(const View* view, Index i, Index j, Index k, Index l);
  void fail_with_current_exception();
  // Ends the fiber of a launch that has been given up.
  [[noreturn]] void quit() {
    Team::crash_unless_on_fiber();
    fibers_.finish();
  }

 private:
  template <void (BodyFibers::*kBody)()>
  static void enter(void* self);
  void set_context();
  Index watched_iteration() const;  // For Whereabouts.
  std::size_t bytes_held() const;   // By the running fiber, beside its stack.
  void warm_up();
  void run_rows();
  void run_records();
  void run_call();
  void run_fold();
  void run_tile();
  void run_lanes();
  void run_staged();
  void run_planned();
  void stopped(Fibers::Ending ending);
  void fail_with(Failure failure);
  void heed_objection();
  void end_fiber();
  void note_math_error();
  void fail(std::string cause, bool crashed, Reason reason = Reason::kNone);

  ThreadScheduler& thread_;
  Launch& launch_;
  Fibers& fibers_;
  void* const exceptions_;  // This thread's C++ exception state.
  const std::vector<detail::Target> no_targets_;
  bool is_warming_up_;  // For a segment of a serial loop.
  FiberState state_;
  std::size_t suspended_ = 0;
  int first_waits_ = 0;  // How often the loop's first iteration has kept the thread.
  SuspendedMemory memory_;
};

}  // namespace tarn::worker
