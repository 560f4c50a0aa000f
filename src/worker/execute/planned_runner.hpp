// Runs one thread's pieces of a repeated loop by their plans, and inspects those that have none
// yet.
//
// A piece's writes are marked, and its values folded, only once all of it has run. So a piece that
// meets any surprise simply goes to the cursor, and the general version meets that too.
#pragma once

#include <deque>

#include "worker/execute/cursor.hpp"
#include "worker/plans/planned_launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

class PlannedRunner {
 public:
  explicit PlannedRunner(ThreadScheduler& thread);

  // From the scheduler.

  // Between the cursor's pieces. Only after kNone may that open another.
  enum class Advance : std::uint8_t { kNone, kWorked, kWaits };
  Advance advance();
  bool is_busy() const { return !waiting_.empty(); }
  void note_rest();
  // After a failure in a stage.
  void give_up();

  // On a fiber.
  void run();

 private:
  // Where a source or a target lies.
  struct Located {
    const std::byte* first = nullptr;
    Index size = 0, row_bytes = 0;
    bool is_part = false;
  };

  bool take_piece();
  const Supply::Supplied* find(const Piece& piece) const;
  bool call(detail::staged::Stages::Run stage, const void* state, std::byte* results);
  void inspect();
  bool inspect_row(const Point4& first, Index count, StateWords& words);
  bool run_piece(const Supply::Supplied& supplied);
  bool locate_sources(const Supply::Supplied& supplied);
  bool open_targets(const PiecePlan& plan);
  bool run_box(const PiecePlan& plan, const PiecePlan::Box& box, const PiecePlan::Read* reads,
               const std::uint32_t* writes);
  void end_piece(const PiecePlan& plan);

  ThreadScheduler& thread_;
  Launch& launch_;
  PlannedLaunch* const planned_;
  bool is_on_;
  std::optional<double> began_ns_;  // Of processor time, if the plan is young.
  bool is_proved_pure_ = false;
  std::optional<Piece> piece_;
  std::deque<Piece> waiting_;  // For halos.

  // For the running piece. A fiber that fails runs no destructor, so nothing is kept on its stack.
  std::vector<Located> sources_, targets_;
  std::vector<workspace::DenseWrites> drafts_;
  std::vector<std::vector<std::byte>> spread_;  // By read.
  MutableBuffer values_{0};
};

}  // namespace tarn::worker
