#include "worker/launch/launch.hpp"

#include <absl/strings/numbers.h>

#include "store/blocks/coarse.hpp"
#include "worker/plans/planned_launch.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {

using workspace::BlockKey;

namespace {

constexpr std::size_t kMostWorkingBytes = std::size_t{1} << 32;
// A run of blocks that have been read takes a tenth of this, with its copies on the way to the
// caller.
constexpr std::size_t kMemoryPerRunRead = 1024;
constexpr std::size_t kFewestRunsRead = 1 << 16;

// A launch that is over refuses its peers' calls with its status alone. So the first to know whose
// disk it was says so there, or they would blame whichever worker had passed the news on.
void name_failed_disk(Outcome& outcome, NodeId self) {
  std::uint32_t node = 0;
  if (!absl::SimpleAtoi(outcome.status.subject, &node))
    node = number(outcome.suspect.value_or(self));
  outcome.status.subject = std::to_string(node);
  outcome.suspect = NodeId{node};
}

}  // namespace

Launch::Launch(Host& host, std::shared_ptr<workspace::Workspace> workspace, StartLaunch message,
               const detail::Kernel* kernel)
    : host_(host), workspace_(std::move(workspace)), message_(std::move(message)), kernel_(kernel) {
  if (message_.job.known_failure && !is_serial())
    lowest_failure_ = message_.job.known_failure->iteration;
  if (const auto* loop = std::get_if<Loop>(&message_.kind)) {
    if (loop->lone_runner) lone_ = placement::HomeTable{.main = {*loop->lone_runner}};
    pieces_ = pieces_of(host.self.node);
    if (workspace_->array(loop->scanned) != nullptr && is_on_disk(loop->scanned))
      pieces_->await_sweep();
    state_ = host.states.load(*kernel_, message_.job.packed);
  }
}

std::uint32_t Launch::choose_threads() const {
  if (is_serial()) return 1;
  const bool uses_disk = pager_.is_paging() ||
                         std::ranges::any_of(workspace_->spec().arrays, [this](const auto& open) {
                           return is_on_disk(open.slot);
                         });
  return uses_disk ? pager_.affordable_threads() : host_.threads;
}

std::unique_ptr<Pieces> Launch::pieces_of(NodeId runner) const {
  using enum Pieces::Cut;
  return std::make_unique<Pieces>(std::get<Loop>(message_.kind).layout, starts(),
                                  is_serial() || kernel_->ordered ? kChunks : kBlocks, runner,
                                  threads_);
}

void Launch::begin() {
  for (const StandIn& stand_in : message_.stand_ins) move_homes(stand_in);
  blocks_.begin();
  writes_.forecast();
  const auto* loop = std::get_if<Loop>(&message_.kind);
  if (loop != nullptr && loop->save) writes_.expect(*loop->save);
  if (loop == nullptr) return;
  if (!loop->stencil) {
    if (!host_.plans) host_.plans = std::make_shared<LoopPlans>();
    if (std::shared_ptr<LoopPlan> plan = host_.plans->find(*this))
      planned_ = std::make_shared<PlannedLaunch>(*this, std::move(plan));
    return;
  }
  sweeps_ = std::make_unique<Sweeps>(*this, *loop);
  sweeps_->fetch_halos();
}

std::size_t Launch::working_bytes() const {
  return std::min(share() / 4 / threads_, kMostWorkingBytes);
}

bool Launch::is_on_disk(Slot slot) const {
  const workspace::OpenArray& open = array(slot);
  const std::uint64_t homes =
      std::min<std::uint64_t>(open.spec.layout.owners(), message_.nodes.size());
  return open.layout.block_count() * open.shape.bytes() / std::max<std::uint64_t>(homes, 1) >
         pager_.allowance() / 2;
}

void Launch::send(Peers::Call call) {
  host_.loop.post([self = shared_from_this(), call = std::move(call)]() mutable {
    self->peers_.call(std::move(call));
  });
}

void Launch::on_loop(std::function<void(LaunchLoop&)> task) {
  host_.loop.post([self = shared_from_this(), task = std::move(task)] { task(self->loop_side_); });
}

void Launch::move_homes(const StandIn& stand_in) {
  const placement::HomeTable& homes = workspace_->homes();
  if (homes.nodes().contains(stand_in.silent))
    workspace_->set_homes(homes.with_moved(stand_in.silent, stand_in.node));
}

void Launch::accept(const StandIn& stand_in) {
  if (peers_.is_replaced(stand_in.silent)) return;
  if (!peers_.can_spare(stand_in.silent))
    give_up(fault(Code::kUnreachable, "node {} has fallen silent", number(stand_in.silent)),
            stand_in.silent);
  move_homes(stand_in);
  loop_side_.courier.replace(stand_in);
  peers_.replace(stand_in);
  // A copy that was to come by way of the silent worker might now wait for itself.
  blocks_.loader().ask_homes_again();
  if (stand_in.node != host_.self.node || !pieces_ || sweeps_) return;
  pieces_->adopt(pieces_of(stand_in.silent));
  add_work();
}

void Launch::reply_to(Done<Outcome> done) {
  std::optional<Duration> budget;
  if (pieces_ && !sweeps_ && !is_serial()) {
    budget.emplace(placement::Planner::first_budget_ns(message_.policy, message_.nodes.size()));
  } else if (message_.job.watched_after) {
    budget = Overrun::kBetweenLooks;
  }
  loop_side_.reporter.ask(budget, std::move(done));
}

void Launch::note_failure(Index iteration) {
  Index lowest = lowest_failure();
  while (iteration < lowest && !lowest_failure_.compare_exchange_weak(lowest, iteration)) {
  }
}

// A launch may be given up after it has replied, while it serves others. They hear of it from their
// calls.
void Launch::report(Outcome outcome) {
  const std::lock_guard lock(mutex_);
  if (over_) return;
  if (outcome.status.ok()) {
    outcome_.add(std::move(outcome));
    const std::size_t most_runs =
        std::max(host_.cache.memory_bytes() / kMemoryPerRunRead, kFewestRunsRead);
    if (host_.cache.memory_bytes() != 0 && blocks::runs_in(outcome_.read) > most_runs)
      outcome_.read = blocks::coarsened(outcome_.read, most_runs / 2);
    return;
  }
  if (outcome.status.code == Code::kCannotSpill) name_failed_disk(outcome, host_.self.node);
  end(std::move(outcome));
  host_.wake_threads();
}

void Launch::note_copy(const BlockKey& key, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  outcome_.traffic.arrays[array(key.first).spec.name].bytes_copied += bytes;
}

void Launch::supersede(Status status) {
  const std::lock_guard lock(mutex_);
  if (!over_) end({.status = std::move(status)});
}

void Launch::end(Outcome outcome) {
  outcome_ = std::move(outcome);
  over_ = true;
  on_loop([this](LaunchLoop& loop) {
    loop.reporter.review();
    loop.courier.close();
    blocks_.loader().fail_all(why_over().status);
  });
}

void Launch::add_work() {
  ++epoch_;
  host_.wake_threads();
}

void Launch::rest(std::uint64_t epoch, Outcome outcome) {
  report(std::move(outcome));
  const std::lock_guard lock(mutex_);
  if (epoch > rested_epoch_) resting_ = 0;
  rested_epoch_ = std::max(rested_epoch_, epoch);
  if (epoch == rested_epoch_ && ++resting_ == threads())
    on_loop([](LaunchLoop& loop) { loop.reporter.review(); });
}

bool Launch::is_idle() {
  const std::lock_guard lock(mutex_);
  return resting_ == threads() && rested_epoch_ == epoch_ && !exchange_.has_unarrived();
}

Outcome Launch::outcome() {
  std::unique_lock lock(mutex_);
  writes_.report(outcome_);
  for (ambient::UsedFile& file : read_log_.files()->after(0))
    outcome_.files.insert(std::move(file));
  if (sweeps_) add_to(outcome_.read, sweeps_->read());
  if (kernel_ == nullptr || over_ || std::exchange(concluded_at_, epoch_) == epoch_)
    return outcome_;
  Outcome concluded = outcome_;
  lock.unlock();
  statics::conclude(*this, concluded);
  diagnostics::Output printed = diagnostics::take_output();
  concluded.output.add(printed);
  report({.status = concluded.status,
          .statics = concluded.statics,
          .thread = concluded.thread,
          .segments = concluded.segments,
          .output = std::move(printed)});
  return concluded;
}

Outcome Launch::failure_so_far() {
  if (!has_failed()) return {};
  report({.output = diagnostics::take_output()});
  const std::lock_guard lock(mutex_);
  return {.failure = outcome_.failure, .read = outcome_.read, .output = outcome_.output};
}

void Launch::note_caller(NodeId node) {
  if (callers_.insert(node).second) ++caller_count_;
}

Load Launch::load_since(Time arrived) const {
  return {static_cast<float>((host_.loop.now() - arrived).count()),
          static_cast<float>(host_.backlog_ns), caller_count_};
}

Outcome Launch::why_over() {
  const std::lock_guard lock(mutex_);
  return outcome_;
}

}  // namespace tarn::worker
