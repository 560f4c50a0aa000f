// The loops and writes that a deferred step has yet to run.
//
// A loop keeps the program's state as it was at its call. They all run at the next wait, in order,
// alone or in convoys, on the thread that waits.
#pragma once

#include <cfenv>
#include <deque>
#include <exception>

#include "caller/library/job_draft.hpp"
#include "caller/loops/open_step.hpp"

namespace tarn::library {

class Deferral {
 public:
  // What its closure can see of an entry, while that runs.
  struct Entry {
    std::function<void()> run;  // By itself. It throws if it fails.
    std::optional<worker::CodeAddress> kernel;
    std::size_t bytes = 0;
    // These two are for a loop that may join a convoy. `take` is given its partial results.
    std::optional<loops::Operation> loop;
    std::function<void(std::vector<worker::Partial>)> take;

    std::optional<EarlierState> state;  // Of a loop, unless the program has not moved on since.
    bool ends_step = false;
    femode_t modes{};
    loops::PastUses::Key key;
  };

  // While it lives, the calling thread's operations go to this deferral, or else run at once.
  class Scope {
   public:
    explicit Scope(Deferral* deferral) : outer_(std::exchange(own, deferral)) {}
    Scope(const Scope&) = delete;
    ~Scope() { own = outer_; }

   private:
    Deferral* const outer_;
  };

  Deferral(loops::Program& program, loops::OpenStep& step) : program_(program), step_(step) {}

  // The calling thread's. Null unless it is in a deferred step, and outside that step's entries.
  static Deferral* open();
  // The entry that this thread is running, unless all loops are serial anyway.
  static const Entry* running();
  // For a loop that is running: what it has written to statics must reach those that are waiting.
  static void pass_on(const globals::PendingWrites& statics);
  static void note(const worker::Outcome& outcome);

  // These don't throw. With `at_once` it is run before the program's state can change.
  void add_loop(Entry entry, bool at_once = false);
  void add_write(std::function<void()> write, std::size_t bytes = 0);
  bool is_settled() const { return entries_.empty() && !failure_; }
  void run_all();
  // Runs all now, if one more element's write would.
  void make_room();
  // Runs all, and throws the earliest failure, now and at every later call.
  void wait();
  // Before the last wait of a step that is saved next.
  void note_end();

 private:
  void add(Entry entry);
  void share_statics(Entry& entry) const;
  loops::Operation next_convoy();
  bool run_together(loops::Operation convoy);
  void run_alone();

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local Deferral* own = nullptr;

  loops::Program& program_;
  loops::OpenStep& step_;
  std::deque<Entry> entries_;
  std::size_t bytes_ = 0;
  int error_number_ = 0;  // The program's errno, while entries run.
  std::exception_ptr failure_;
};

// For whatever gives the program a value, or must come after the step's loops.
void await_deferred();

}  // namespace tarn::library
