#include "worker/launch/launch.hpp"

#include "worker/plans/planned_launch.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {

Launch::Launch(Host& host, std::shared_ptr<workspace::Workspace> workspace, StartLaunch message,
               const detail::Kernel* kernel)
    : LaunchState(host, std::move(workspace), std::move(message), kernel) {
  const auto* loop = std::get_if<LaunchedLoop>(&this->message().kind);
  if (loop == nullptr) return;
  const bool is_in_order = is_serial() || kernel->ordered;
  pieces_ = std::make_unique<Pieces>(loop->layout, starts(),
                                     is_in_order ? Pieces::Cut::kChunks : Pieces::Cut::kBlocks,
                                     host.self.node, threads());
  if (this->workspace().array(loop->scanned) != nullptr && is_on_disk(loop->scanned))
    pieces_->await_sweep();
}

void Launch::add_sibling(Launch& earlier) {
  earlier.blocks_.loader().add_sibling(weak_from_this());
  blocks_.loader().add_sibling(earlier.weak_from_this());
  shared_sweep_ = earlier.shared_sweep_;
}

void Launch::begin() {
  shared_sweep_->add(weak_from_this());
  blocks_.begin();
  const bool is_lot = workspace().lot() != nullptr;
  if (!is_lot) writes_.forecast();
  const auto* loop = std::get_if<LaunchedLoop>(&message().kind);
  if (loop != nullptr && loop->save) writes_.expect(*loop->save);
  if (loop == nullptr) return;
  resumption_.begin();
  if (resumption_.resumes()) return;  // A plan knows of no finished iterations.
  if (!loop->stencil) {
    if (is_lot) return;
    if (!host().plans) host().plans = std::make_shared<LoopPlans>();
    if (std::shared_ptr<LoopPlan> plan = host().plans->find(*this))
      planned_ = std::make_shared<PlannedLaunch>(*this, std::move(plan));
    return;
  }
  sweeps_ = std::make_unique<Sweeps>(*this, *loop);
  sweeps_->fetch_halos();
}

void Launch::send(Peers::Call call) {
  host().loop.post([self = shared_from_this(), call = std::move(call)]() mutable {
    self->peers_.call(std::move(call));
  });
}

void Launch::on_loop(std::function<void(LaunchLoop&)> task) {
  host().loop.post([self = shared_from_this(), task = std::move(task)] { task(self->loop_side_); });
}

void Launch::reply_to(Done<Outcome> done) {
  std::optional<Duration> budget;
  if (pieces_ && !sweeps_ && !is_serial()) {
    budget.emplace(placement::Planner::first_budget_ns(message().policy, message().nodes.size()));
  } else if (message().job.watched_after) {
    budget = Overrun::kBetweenLooks;
  }
  loop_side_.reporter.ask(budget, std::move(done));
}

void Launch::on_rest() {
  on_loop([](LaunchLoop& loop) { loop.reporter.review(); });
}

void Launch::on_end() {
  on_loop([this](LaunchLoop& loop) {
    loop.reporter.review();
    loop.courier.close();
    blocks_.loader().fail_all(why_over().status);
  });
}

Outcome Launch::outcome() {
  Outcome all;
  bool is_concluded = true;
  with_outcome([&](Outcome& reported) {
    writes_.report(reported);
    for (ambient::UsedFile& file : read_log_.files()->after(0))
      reported.files.insert(std::move(file));
    if (sweeps_) add_to(reported.read, sweeps_->read());
    if (sweeps_) reported.iterations += sweeps_->take_count_swept();
    all = reported;
    const std::uint64_t mark = work_mark();
    is_concluded = !runs_bodies() || is_over() || std::exchange(concluded_at_, mark) == mark;
  });
  if (is_concluded) return all;
  statics::conclude(*this, all);
  Outcome conclusion{.status = all.status};
  conclusion.process() = {.statics = all.statics,
                          .thread = all.thread,
                          .segments = all.segments,
                          .output = diagnostics::take_output()};
  all.output.add(conclusion.output);
  report(std::move(conclusion));
  return all;
}

Outcome Launch::failure_so_far() {
  if (!has_failed()) return {};
  Outcome so_far;
  so_far.output = diagnostics::take_output();
  report(so_far);
  with_outcome([&](const Outcome& reported) {
    so_far.failure = reported.failure;
    so_far.read = reported.read;
    so_far.output = reported.output;
  });
  return so_far;
}

std::optional<double> Launch::progress() const {
  const auto* loop = std::get_if<LaunchedLoop>(&message().kind);
  if (loop == nullptr || loop->stencil || !pieces_) return std::nullopt;
  return pieces_->progress();
}

// A model divides its demand among as many owners as there are callers, and leaves itself out.
void Launch::note_caller(NodeId node) {
  if (node != host().self.node && callers_.insert(node).second) ++caller_count_;
}

Load Launch::load_since(Time arrived) const {
  return {static_cast<float>((host().loop.now() - arrived).count()),
          static_cast<float>(host().backlog_ns), caller_count_};
}

}  // namespace tarn::worker
