// One thread's part of a launch. It starts iterations and shipped calls on fibers, and resumes them
// when what they wait for arrives.
//
// run.cpp schedules. run_strands.cpp starts, suspends and ends fibers. run_elements.cpp reads and
// writes. run_visits.cpp moves iterations to their data.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <memory>

#include "worker/ambient/ambient.hpp"
#include "worker/calls.hpp"
#include "worker/cursor.hpp"
#include "worker/dense_rows.hpp"
#include "worker/executor.hpp"
#include "worker/guests.hpp"
#include "worker/incoming.hpp"
#include "worker/lanes.hpp"
#include "worker/partials.hpp"
#include "worker/parts.hpp"
#include "worker/reads.hpp"
#include "worker/relief.hpp"
#include "worker/visits.hpp"
#include "worker/workspace/outbox.hpp"

namespace tarn::worker {

// What each of some suspended fibers is resumed with: a place in `values`.
struct Answers {
  Buffer values;
  std::size_t stride = 0;
  std::vector<std::uint32_t> offsets;  // If not empty, instead of the stride.
};

// Objects that are borrowed often and briefly.
template <class T>
class Pool {
 public:
  T* take() {
    if (spare_.empty()) return &all_.emplace_back();
    T* object = spare_.back();
    spare_.pop_back();
    return object;
  }
  void give(T* object) { spare_.push_back(object); }

 private:
  std::deque<T> all_;
  std::vector<T*> spare_;
};

class Run {
 public:
  // The first thread's Run is the one that makes a single call.
  Run(Executor& executor, std::shared_ptr<Launch> launch, bool first);
  Run(const Run&) = delete;
  ~Run();

  // The one whose fiber is running on this thread.
  static Run& current() { return *running; }

  Executor& executor() const { return executor_; }
  Launch& launch() const { return *launch_; }
  placement::Model& model() { return model_; }
  Traffic& traffic() { return outcome_.traffic; }
  ambient::Ambient& ambient() { return ambient_; }
  Reads& reads() { return reads_; }
  Calls& calls() { return calls_; }
  Replays& replays() { return replays_; }
  Lanes& lanes() { return lanes_; }
  Cursor& cursor() { return cursor_; }
  Visits& visits() { return visits_; }
  Guests& guests() { return guests_; }
  Relief& relief() { return relief_; }
  placement::Average& visit_ns() const { return visit_ns_; }  // For one of this loop's visitors.
  std::uint64_t next_id() { return ++message_id_; }
  DenseRows& dense_rows() { return dense_rows_; }
  // How many iterations can share the wait for a reply.
  std::size_t concurrency() const;
  // Whether each reads so much that the reads of one block, though mixed with others', are dense.
  bool has_long_iterations() const {
    return launch_->kernel().has_long_iterations || has_long_visits_;
  }

  bool has_iterations_to_start() const { return !cursor_.is_exhausted(); }
  bool is_in_shipped_call() const { return strand_.kind == Strand::Kind::kCall; }

  // From the scheduler.

  // Does a little of what can be done now, and returns whether there was any.
  bool advance();
  void serve(std::shared_ptr<Incoming> batch);
  void host(const std::shared_ptr<Party>& party);
  void run_sample(const std::shared_ptr<Party>& sample);
  void add(Outcome outcome) { outcome_.add(std::move(outcome)); }  // To the next report.
  void borrow(std::shared_ptr<Loan> loan) { loans_.push_back(std::move(loan)); }
  void wake(Parked fibers, Answers answers) {
    ready_.push_back({std::move(fibers), std::move(answers)});
  }
  // A function that any thread may call in order to run `task` here.
  Task later(std::function<void(Run&)> task) {
    return [executor = &executor_, launch = launch_, task = std::move(task)] {
      executor->post(launch, task);
    };
  }

  struct Awaiting {
    Parked fibers;
    double load_ns = 0;  // As the model has counted it.
    std::size_t bytes = 0;
    std::size_t reply_bytes = 0;  // As expected.
    placement::Model::Exchange exchange;
  };
  // Calls another worker, and wakes the fibers with what `answers` makes of the reply, on this
  // thread.
  template <class Message>
  void exchange(NodeId node, const Message& message, Awaiting awaiting,
                std::function<Answers(typename Message::Reply&)> answers) {
    launch_->call<Message>(
        node, message,
        [executor = &executor_, launch = launch_, ticket = await(node, std::move(awaiting)),
         answers](auto reply, Duration taken) {
          executor->post(launch,
                         [reply = std::move(reply), ticket, taken, answers](Run& run) mutable {
                           run.answered(ticket, reply.load, taken, answers(reply));
                         });
        });
  }

  // From a fiber.

  Bits read(Slot slot, Index i, Index j, Index k, Index l);
  Bits read_absent(Slot slot, BlockNumber block, std::uint64_t shifted, const void* return_address);
  void assign(Slot slot, const Point4& index, Bits value);
  void add(Slot slot, const Point4& index, Bits increment);
  void end_iteration();
  // Whether the iteration has. Context::written may say so when it has not.
  bool has_written();
  // While it scouts, the iteration is noted and left, if it can be.
  bool is_scouting() const { return detail::context.tables == visits_.blind_tables(); }
  void scout(Errand errand, BlockNumber block, std::uint64_t place, const void* return_address);
  // The running iteration's party, if it came here in order to make a call about this block.
  const Party* visitor_to(const workspace::BlockKey& key) const;
  // Makes that call, and returns its packed result.
  const std::byte* call_here(const detail::Kernel& kernel, placement::Site& site, Bytes packed);

  const View& checked_view(Slot slot, const Point4& index) {
    const View* view = launch_->view(slot);
    if (view == nullptr || !view->array->layout.contains(index)) [[unlikely]]
      refuse_index(view, index[0], index[1], index[2], index[3]);
    return *view;
  }
  void check_may_wait() {
    if (strand_.kind >= Strand::Kind::kFold) [[unlikely]]
      refuse(
          "a stencil's body or a reduction's operator may do only arithmetic: it can't use arrays, "
          "tarn::on or tarn::lanes");
  }
  void check_size(const char* what, std::size_t size);
  // Fails the loop, and throws so that the body unwinds.
  [[noreturn]] void refuse(std::string cause, bool crashed = false);
  void fail_with_current_exception();
  // Ends the fiber of a launch that has been given up.
  [[noreturn]] void abandon() { fibers_.finish(); }

  const void* suspend(Parked& into);
  Bits await_bits(Parked& into);

  // Around a call that runs here, to measure some of them.
  void begin_call(placement::Site& site, bool may_count = true);
  void begin_fetching_call(placement::Site& site, const detail::Anchor& anchor, std::size_t size);
  void end_call();
  void note_wait();
  void note_shared_work(double ns);
  std::byte* result_space(std::size_t size);
  // As their namesakes in detail.
  static detail::Version version() { return std::exchange(entering, detail::Version::kGeneral); }
  void examine_window(const void* return_address);
  [[noreturn]] void leave_window();
  // The iteration's writes go with a shipped call, and come back with its result.
  void export_writes(CallRecords& records);
  const std::byte* take_result(const CallRecord& result);

 private:
  // The measurement of one call.
  struct Sample {
    placement::Site* site = nullptr;
    std::uint16_t depth = 0;
    bool counts_reads = false;  // Or else it is timed.
    std::int32_t waits = 0;
    std::uint64_t reads = 0;
    Time started;                // Moved on by the time that it is suspended.
    std::size_t bytes_held = 0;  // As counted among the bytes awaited.
    std::optional<Part> part;    // Of a call that fetches. It is neither timed nor counted.
  };

  // What a fiber is doing. With detail::Context, it is saved while the fiber is suspended.
  struct Strand {
    enum class Kind : std::uint8_t {
      kRows,       // Runs the cursor's iterations.
      kReplays,    // Runs abandoned iterations again.
      kVisits,     // Runs the iterations that were sent here.
      kIteration,  // Was suspended, and only finishes one.
      kCall,
      kFold,
      kTile,
      kDense,  // Is kRows, but in the kernel's dense version.
    };
    Kind kind = Kind::kRows;
    std::uint16_t depth = 0;     // Of calls.
    std::uint32_t position = 0;  // A call's in its batch, or a replay's or visitor's in its piece.
    union {
      OpenPiece* piece = nullptr;
      Incoming* batch;
      const stencil_form::Tile* tile;
    };
    workspace::OwnWrites* writes = nullptr;
    Sample* sample = nullptr;
    void** window_exit = nullptr;
  };

  struct WindowUse {
    bool allowed = false;
    bool is_traceable = false;
    std::uint64_t tries = 0;
    std::uint64_t strays = 0;
  };

  struct Ready {
    Parked fibers;
    Answers answers;
    std::size_t next = 0;
  };

  static std::uint64_t bit_of(Slot slot) { return std::uint64_t{1} << (slot % 64); }

  // run.cpp
  void start_single_call();
  std::uint64_t await(NodeId node, Awaiting awaiting);
  void answered(std::uint64_t ticket, Load load, Duration taken, Answers answers);
  bool resume_ready();
  bool start_replays();
  bool start_calls();
  bool has_room_to_wait();
  bool start_iterations();
  bool start_tile();
  bool fold_ended();
  bool deliver_writes();
  bool report_if_done();
  bool start_loan();
  placement::Site& site_of(const Incoming& batch) const {
    return executor_.site(batch.kernel(), batch.call(0).header.size);
  }

  // run_strands.cpp
  template <void (Run::*kBody)()>
  static void enter(void* run);
  void start(Strand strand);
  void run_rows();
  static void drive(Run& run);
  detail::Row take_up(OpenPiece& piece, Index position);
  Index run_dense();
  void run_call();
  void run_fold();
  void run_tile();
  void stopped(Fibers::Ending ending);
  void heed_objection();
  void end_strand();
  void drop_sample();
  void fail(std::string cause, bool crashed);

  // run_windows.cpp
  bool run_version(detail::Version version, void (*call)(const std::byte*),
                   const std::byte* packed);
  bool try_unchecked(const detail::WindowCalls& calls, WindowUse& use, const std::byte* packed);
  bool try_in_window(const detail::Kernel& kernel, const workspace::BlockKey& key,
                     const std::byte* packed);

  // run_visits.cpp
  bool start_guests();
  void see_off(const Party& ended);

  // run_elements.cpp
  [[noreturn]] void refuse_index(const View* view, Index i, Index j, Index k, Index l);
  [[noreturn]] void refuse_writes();
  const std::byte* read_from_part(const View& view, const Point4& index);
  void remember_first_read();
  Bits read_own(const View& view, layout::Place place);
  workspace::OwnWrites& own_writes(Slot slot);
  OwnElement own_element(const View& view, layout::Place place, bool create);
  void assign(const View& view, layout::Place place, Bits value);
  void import_writes(const CallRecord& record);
  void pass_on_writes(Index iteration);
  void drop_writes();
  bool is_sample() const {
    return strand_.kind <= Strand::Kind::kIteration && strand_.piece != nullptr &&
           strand_.piece->party != nullptr && strand_.piece->party->is_sample();
  }
  bool may_log() const {
    return strand_.kind < Strand::Kind::kFold && !is_sample() && !visits_.is_sampling();
  }
  void open_increments();
  static void drop_increments() {
    detail::context.increments.next -= std::exchange(detail::context.increments.own, 0);
  }
  void pass_on_increments();
  void keep_increments();

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local Run* running = nullptr;
  [[gnu::tls_model(
      "initial-exec")]] static constinit inline thread_local detail::Version entering{};

  Executor& executor_;
  Fibers& fibers_;
  const std::shared_ptr<Launch> launch_;
  ambient::Ambient ambient_{launch_->message().job.ambient, launch_->is_serial()};
  placement::Model model_;
  const BlockTargets no_targets_;
  const std::size_t most_own_writes_ = launch_->workspace().most_own_writes();
  void* const exceptions_;  // This thread's C++ exception state.

  Strand strand_;
  std::vector<detail::Increment> increments_;  // Context::increments points into it.
  std::vector<detail::Mark> may_increment_ = std::vector<detail::Mark>(launch_->message().slots);
  std::size_t suspended_ = 0;
  Cursor cursor_;
  DenseRows dense_rows_{*launch_};
  Replays replays_{reinterpret_cast<const void*>(&drive)};
  Reads reads_{*this};
  Parts parts_{*this};
  Calls calls_{*this};
  Lanes lanes_{*this};
  Visits visits_{*this};
  Guests guests_{*this};
  Relief relief_{*this};
  placement::Average& visit_ns_ = executor_.site(launch_->kernel(), 0).body_ns;
  double timed_ns_ = 0;  // Not yet in it.
  Index timed_visitors_ = 0;
  std::vector<std::byte> local_result_;
  workspace::Outbox outbox_;
  Partials partials_;
  Pool<workspace::OwnWrites> own_writes_;
  Pool<Sample> samples_;
  absl::node_hash_map<const detail::Kernel*, WindowUse> windows_;
  WindowUse* examined_ = nullptr;
  BlockNumber window_block_ = 0;

  std::deque<Ready> ready_;
  absl::flat_hash_map<std::uint64_t, Awaiting> awaiting_;
  std::uint64_t tickets_ = 0;
  std::size_t bytes_awaited_ = 0;
  CallQueue unstarted_;
  absl::flat_hash_map<Incoming*, std::shared_ptr<Incoming>> incoming_;
  std::size_t deliveries_ = 0;
  std::uint64_t message_id_;

  bool making_single_call_ = false;
  bool has_begun_ = false;
  bool has_long_visits_ = false;
  bool reported_ = false;
  bool reports_to_guest_ = false;
  std::shared_ptr<Party> last_guest_;
  std::deque<std::shared_ptr<Loan>> loans_;
  std::shared_ptr<Loan> loan_;  // The one that is running.
  Outcome outcome_;
};

}  // namespace tarn::worker
