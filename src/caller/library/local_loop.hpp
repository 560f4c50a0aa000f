// Runs a serial loop in the caller itself: on the calling thread and its stack, in row-major order.
// So its body has all of the program's state, and debuggers and sanitizers see it.
#pragma once

#include <deque>

#include "caller/library/crew.hpp"
#include "caller/loops/kept_writes.hpp"
#include "caller/loops/open_step.hpp"
#include "worker/execute/lone_lane.hpp"
#include "worker/workspace/outbox.hpp"

namespace tarn::library {

// Whether every loop runs so: with TARN_DEBUG, or if a sanitizer watches the program but not Tarn.
bool runs_bodies_itself();
void prepare_local_loops();  // Before main, if so.

class LocalLoop {
 public:
  // Null unless one of its bodies is running on this thread.
  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local LocalLoop* current =
      nullptr;

  // As OpenStep::run(), for a loop that can be serial, or a single call. `error_number` is
  // errno, before and after.
  static Result<worker::Outcome> run(const loops::Program& program, loops::OpenStep& step,
                                     const loops::Operation& operation, int& error_number);

  // For its body, as their namesakes in tarn::detail.
  detail::Bits read(detail::Slot slot, const detail::Point4& index);
  detail::Bits read_absent(detail::Slot slot, BlockNumber block, std::uint64_t shifted);
  void assign(detail::Slot slot, const detail::Point4& index, detail::Bits value);
  void add(detail::Slot slot, const detail::Point4& index, detail::Write::Kind kind,
           detail::Bits increment);
  const loops::KnownArray& array_in(detail::Slot slot);
  void end_iteration();
  void place_call(const detail::Anchor& anchor);
  std::byte* result_space(std::size_t size);
  worker::LoneLane& lane() { return lane_; }

  // These fail the loop, even if the body goes on.
  [[noreturn]] void refuse(std::string cause);
  void fail_with_current_exception();

 private:
  LocalLoop(const loops::Program& program, loops::OpenStep& step, const detail::Kernel& kernel);

  void run_body(const loops::Operation& operation, bool is_guarded, int& error_number);
  void run_iterations(const loops::Operation& operation, int& error_number);
  void run_chunks(const Buffer& packed);
  template <class Access>
  auto in_turn(Access access) -> decltype(access());
  void pass_on_writes();
  void fail(std::string cause);
  layout::Place locate(detail::Slot slot, const detail::Point4& index);
  detail::Bits read(const loops::KnownArray& array, layout::Place place);
  void pin(const loops::KnownArray& array, BlockNumber block);
  void note_write(detail::Slot slot);
  Index iteration() const;

  const loops::Arrays::Census arrays_;
  loops::OpenStep& step_;
  const detail::Kernel& kernel_;
  std::optional<layout::Layout> iterations_;  // Unless it is a single call.
  workspace::OwnWrites own_writes_;           // The running iteration's.
  workspace::Outbox writes_;
  const std::size_t memory_bytes_;  // For writes.
  const std::shared_ptr<loops::KeptWrites> kept_ =
      std::make_shared<loops::KeptWrites>(memory_bytes_);
  // By slot, for the reads that a body makes inline. They lead to `pinned_`.
  std::vector<workspace::BlockTable<std::uintptr_t>> own_tables_;
  std::vector<const std::uintptr_t*> tables_;
  std::deque<std::pair<std::uintptr_t*, Buffer>> pinned_;  // The oldest first.
  std::size_t pinned_bytes_ = 0;
  worker::Outcome outcome_;
  const Crew::Member* const outer_member_ = Crew::member();
  std::size_t skipped_accesses_ = 0;
  bool is_in_operator_ = false;
  worker::LoneLane lane_;
};

}  // namespace tarn::library
