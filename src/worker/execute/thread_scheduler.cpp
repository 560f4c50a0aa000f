#include "worker/execute/thread_scheduler.hpp"

#include "worker/leftovers.hpp"

namespace tarn::worker {
namespace {

// No iteration starts while this much is on its way from other workers.
constexpr std::size_t kMostBytesAwaited = std::size_t{32} << 20;

constexpr int kFibersPerTurn = 256;

}  // namespace

ThreadScheduler::ThreadScheduler(Executor& executor, std::shared_ptr<Launch> launch, bool first)
    : executor_(executor),
      launch_(std::move(launch)),
      model_({launch_->message().policy, launch_->host().self.node, launch_->message().nodes,
              launch_->threads()},
             executor.links(), executor.random()) {
  // If it is over, another may be running with a state of its own.
  if (!launch_->is_over()) {
    if (Status status = adopt(launch_->message().job.ambient.process); !status.ok())
      launch_->give_up(std::move(status));
  }
  uselocale(LC_GLOBAL_LOCALE);  // setlocale gives isalpha new tables only on its own thread.
  openmp::adopt(launch_->message().job.ambient);
  // Such a kernel keeps blocks in its own state.
  ambient_.note_blocks(launch_->kernel().try_row == nullptr);
  const auto* single = std::get_if<SingleCall>(&launch_->message().kind);
  if (first && single != nullptr && single->runner == launch_->host().self.node)
    served_calls_.begin_single_call();
}

bool ThreadScheduler::advance(bool must_wait) {
  if (ambient::has_stranded_threads() && !launch_->is_serial()) [[unlikely]] {
    // New workers would only meet the same failure again.
    if (ambient::is_worker_spoilt() && launch_->has_failed()) launch_->ask_for_rehearsal();
    launch_->give_up(fault(Code::kBusy, "a body has left a thread running in its worker"));
    return true;
  }
  running = this;
  const ambient::Ambient::Occupancy turn(ambient_);
  detail::context.tables = launch_->blocks().tables();
  detail::context.in_body = true;
  detail::context.window = {};
  const std::uint64_t mark = launch_->work_mark();
  if (std::exchange(seen_mark_, mark) != mark) cursor_.look_again();
  executor_.links().set_rate(launch_->host().link.ns_per_byte() * launch_->threads());
  reads_.begin_slice();
  calls_.begin_slice();
  if (fold_ended() || replies_.resume_ready()) return true;
  // Both get a turn, or a node in demand would start its own iterations only after everybody
  // else's.
  const bool served = served_calls_.start_some();
  if ((!must_wait && (start_tile() || start_work())) || served) return true;
  // Held back until the waiting iterations have ended, these would follow them in small groups,
  // each with all its round trips to itself.
  if (reads_.awaited() > 0 && cursor_.is_exhausted() && !scout_.is_active() &&
      launch_->exchange().has_credit() && record_outbox_.send_iterations())
    return true;
  if (!scout_.is_active() || !launch_->exchange().has_credit()) launch_->exchange().flush();
  bool sent = reads_.send_all();
  sent |= parts_.send_all();
  if (calls_.send_all() || lanes_.run_all() || sent) return true;
  if (!must_wait) return rest_if_done(mark);
  make_way();
  return false;
}

// Lets go of what other threads' loops may need the memory for.
void ThreadScheduler::make_way() {
  if (!launch_->is_paging() || !launch_->pager().is_shared()) return;
  launch_->blocks().unpin();
  record_outbox_.free_if_empty();
}

std::size_t ThreadScheduler::concurrency() const {
  const bool starts_more = !cursor_.is_exhausted() && launch_->pieces() != nullptr &&
                           !launch_->kernel().has_long_iterations;
  if (starts_more) return Reads::kMostAwaited;
  return std::min<std::size_t>(Reads::kMostAwaited, fibers_.suspended() + reads_.awaited() +
                                                        launch_->exchange().queues().iterations());
}

void ThreadScheduler::report_reads(Outcome& outcome) {
  for (const auto& [slot, block] : std::exchange(reads_.unreported(), {}))
    outcome.read[launch_->blocks().view(slot)->array->spec.id].add(block);
}

bool ThreadScheduler::waits_for_row() const {
  return launch_->kernel().works_by_rows && fibers_.suspended() > 0;
}

bool ThreadScheduler::has_room_to_wait() {
  const std::size_t room = launch_->working_bytes() / 2;
  writes_.send_if_full();
  if (waits_for_row()) return false;
  return fibers_.has_room() && !reads_.is_crowded() &&
         replies_.bytes_awaited() < std::min(kMostBytesAwaited, room) &&
         launch_->exchange().has_credit() && !calls_.has_enough_under_way();
}

// The longer that records wait, the more of them share each pass over their block.
bool ThreadScheduler::start_work() {
  if (!has_room_to_wait()) return false;
  if (records_.run_some()) return true;
  if (!resender_.is_busy() && cursor_.piece() == nullptr && sealer_.is_due()) {
    if (cursor_.has_open_pieces() || records_.is_busy()) return sealer_.puts_off();
    sealer_.seal();
  }
  if (launch_->exchange().has_long_queues() && queue_scan_.advance()) return true;
  if (resender_.is_busy()) return resender_.advance(), true;
  return (scout_.is_active() ? scout_.advance() : start_rows()) || queue_scan_.advance();
}

bool ThreadScheduler::start_rows() {
  if (cursor_.piece() == nullptr) {
    const PlannedRunner::Advance turn = planned_.advance();
    if (turn != PlannedRunner::Advance::kNone) {
      sealer_.spoil();
      return turn == PlannedRunner::Advance::kWorked;
    }
  }
  if (cursor_.piece() == nullptr &&
      (cursor_.bytes_left_behind() > fibers_.room() || !cursor_.open_next_piece()))
    return false;
  for (int turn = 0;
       turn < kFibersPerTurn && cursor_.piece() != nullptr && !scout_.is_active() &&
       !waits_for_row() && fibers_.has_room() && replies_.bytes_awaited() < kMostBytesAwaited &&
       !reads_.is_crowded() && !calls_.has_enough_under_way() && !launch_->is_over();
       ++turn)
    fibers_.start({.kind = FiberState::Kind::kRows,
                   .targets = cursor_.piece()->targets->inlined.data(),
                   .piece = cursor_.piece()});
  return true;
}

bool ThreadScheduler::start_tile() {
  Sweeps* sweeps = launch_->sweeps();
  const stencil_form::Tile* tile = sweeps != nullptr ? sweeps->next_tile() : nullptr;
  if (tile != nullptr) fibers_.start({.kind = FiberState::Kind::kTile, .tile = tile});
  return tile != nullptr;
}

bool ThreadScheduler::fold_ended() {
  OpenPiece* piece = cursor_.take_ended();
  if (piece == nullptr) return false;
  if (piece->piece.iterations.count == 0) return true;  // The scout has taken them all.
  sealer_.note_finished(*piece);
  if (launch_->kernel().fold != nullptr && !launch_->has_failed() &&
      !ordered_values_.send_if_partial(*piece))
    fibers_.start({.kind = FiberState::Kind::kFold, .piece = piece});
  return true;
}

// Calls that it serves for other workers don't count, as their iterations keep those workers busy.
bool ThreadScheduler::rest_if_done(std::uint64_t mark) {
  if (rested_at_ == mark || served_calls_.is_making_single_call() || !cursor_.is_exhausted() ||
      cursor_.has_open_pieces() || scout_.is_active() || records_.is_busy() ||
      queue_scan_.is_busy() || planned_.is_busy() || resender_.is_busy())
    return false;
  if (launch_->sweeps() != nullptr && launch_->sweeps()->has_tiles()) return false;
  records_.fold();
  const bool sent = record_outbox_.send_all();
  if (writes_.send_all() || sent) return true;
  // Records may have been passed over for want of credit.
  if (queue_scan_.advance()) return true;

  if (find_leftover(&ambient_) == Leftover::kFile) [[unlikely]]
    launch_->ask_for_caller(ambient::kSharesFile);
  outcome_.iterations += cursor_.take_count_run();
  dense_rows_.report(outcome_.traffic);
  planned_.note_rest();
  report_reads(outcome_);
  launch_->read_log().files()->look_again();
  sealer_.rest(outcome_);
  calls_.report(outcome_);
  if (!std::exchange(rested_at_, mark))
    outcome_.traffic.add({.threads = 1,
                          .round_trip_ns = model_.links().round_trip_ns(),
                          .ns_per_byte = model_.links().ns_per_byte()});
  make_way();  // Its step may be in no hurry to go on.
  launch_->rest(mark, std::exchange(outcome_, {}));
  return true;
}

}  // namespace tarn::worker
