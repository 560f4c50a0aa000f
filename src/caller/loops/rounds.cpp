#include "caller/loops/rounds.hpp"

#include <thread>

#include "base/exact/own_arithmetic.hpp"
#include "base/os/signals.hpp"
#include "caller/loops/homes.hpp"
#include "caller/loops/interruption.hpp"
#include "caller/loops/sweep_gate.hpp"
#include "placement/helpers.hpp"
#include "worker/failed_check.hpp"
#include "worker/relay.hpp"

namespace tarn::loops {
namespace {

using worker::Outcome;

std::vector<NodeId> without(std::vector<NodeId> nodes, NodeId node) {
  std::erase(nodes, node);
  return nodes;
}

void add_up(std::size_t, Outcome reply, Outcome& all) { all.add(std::move(reply)); }

// For a stencil or a single call, whose work can't be moved.
placement::Plan look_again() { return {.budget_ns = worker::Overrun::kBetweenLooks.count()}; }

bool is_busy(const Outcome& outcome) {
  return outcome.status.ok() &&
         std::ranges::any_of(outcome.load_report.workers, &placement::WorkerLoad::is_busy);
}

// No part of a stencil can be run without the rest.
Outcome cut_short(Outcome outcome, bool at_failure) {
  if (!at_failure) {
    const Index iteration = outcome.overrun->iteration;
    outcome.failure = {.iteration = iteration == worker::Overrun::kOfTile ? 0 : iteration,
                       .is_overrun = true};
  }
  outcome.is_cut_short = outcome.needs_new_workers = true;
  return outcome;
}

// Every iteration of a loop that has succeeded has run once, whichever way it was moved.
Outcome checked(const worker::StartLaunch& message, Outcome outcome) {
  const auto* loop = std::get_if<worker::LaunchedLoop>(&message.kind);
  if (loop == nullptr || !outcome.status.ok() || outcome.failure || message.job.known_failure ||
      message.job.is_rehearsal)
    return outcome;
  const Index size = detail::Lattice{.count = loop->layout.extents}.size();
  if (std::cmp_not_equal(outcome.iterations, size))
    outcome.status = worker::failed_check("{} iterations ran, of {}", outcome.iterations, size);
  return outcome;
}

void note_overrun(const Program& program, const worker::Job& job, const Outcome& outcome,
                  recovery::Round& round) {
  if (!outcome.overrun || !job.watched_after) return;
  round.longest_iteration = program.longest_iteration;
  // No lower iteration has a global to set for this one, but a thread of the program may.
  if (outcome.overrun->iteration <= *job.watched_after) {
    if (!job.ambient.has_threads) return;
    round.longest_iteration = more_patient(round.longest_iteration);
  }
  round.overrun = Duration(outcome.overrun->ns);
}

bool is_heard_by_others(WorkerGroup& workers, NodeId node, Duration lately,
                        const worker::StartLaunch& message) {
  const std::vector<NodeId> others = without(message.nodes, node);
  if (others.size() == message.nodes.size()) return false;
  bool heard = false;
  const worker::AskAbout question{message.ref(), node, lately.count()};
  workers.call_each<bool>(requests_for(others, workers.incarnations().program, question),
                          [&](std::size_t, bool reply, Outcome&) { heard |= reply; });
  return heard;
}

void forget_stale_copies(WorkerGroup& workers, const worker::StartLaunch& message) {
  for (const workspace::ArraySpec& spec : workers.snapshot().spec().arrays)
    if (message.written.contains(spec.id)) placement::forget(workers.holders(), spec.slot);
}

// A member that waits for the others still asks after its workers, as they may run its iterations.
constexpr Duration kLongestAtGate = std::chrono::milliseconds(250);

placement::Helpers helpers_for(const worker::StartLaunch& message) {
  return placement::Helpers(message.policy.kind == placement::Policy::Kind::kRandom);
}

// What its members' threads share.
struct SharedRounds {
  SweepGate gate;
  placement::Helpers helpers;
  std::mutex planning;  // Their planners know one another's copies.
};

class Rounds {
 public:
  Rounds(WorkerGroup& workers, worker::StartLaunch message, SharedRounds* convoy = nullptr)
      : workers_(workers), message_(std::move(message)), convoy_(convoy) {
    if (std::holds_alternative<worker::SingleCall>(message_.kind)) return;
    planner_.emplace(placement::Planner({message_.policy, message_.nodes}, workers.holders(),
                                        began_.time_since_epoch().count()));
  }

  // A try that is given up still shows who had been slow.
  Outcome run() {
    Outcome outcome = run_to_end();
    if (!outcome.status.ok()) outcome.parts = std::move(parts_);
    return outcome;
  }

 private:
  Outcome run_to_end() {
    recovery::Lessons none;
    recovery::Machine machine = program_.recovery.machine_for(none);
    while (true) {
      recovery::Round round;
      Outcome outcome = planner_ ? poll_loop(*planner_, round) : poll_call();
      round.is_running = plan_.has_value();
      if (round.is_running) parts_ = outcome.parts;
      round.spent = age() + workers_.stake();
      note_overrun(program_, message_.job, outcome, round);
      const recovery::Next next = program_.recovery.decide(machine, round).next;
      if (next == recovery::Next::kEndLaunch) return checked(message_, std::move(outcome));
      if (interruption != nullptr && *interruption)
        return {.status = fault(Code::kDenied, "it was interrupted")};
      if (next == recovery::Next::kCutShort)
        return cut_short(std::move(outcome), round.has_failure);
      if (!outcome.load_report.forecast.empty()) program_.lots.rule_out(message_.job.kernel);
      if (auto ended =
              look_for_fresh_start(workers_, message_, outcome, round.spent - workers_.stake()))
        return std::move(*ended);
      if (convoy_ != nullptr && plan_->sweep > sweeps_ &&
          !convoy_->gate.await_others(message_.turn.member, plan_->sweep, kLongestAtGate))
        planner_->put_off_sweep(*plan_);
      sweeps_ = plan_->sweep;
      if (program_.lots.is_off()) plan_->passes = 0;
      if (convoy_ != nullptr && (outcome.failure || convoy_->gate.has_failed())) {
        outcome.is_cut_short = true;
        return outcome;
      }
    }
  }

  Duration age() const { return program_.connection->loop().now() - began_; }

  std::vector<net::Request> next_requests() const {
    return worker::launch_requests(workers_.incarnations().program, message_, plan_);
  }

  // Only its runner needs the arguments.
  std::vector<net::Request> first_requests_of_call() {
    const NodeId runner = std::get<worker::SingleCall>(message_.kind).runner;
    const ProgramId id = workers_.incarnations().program;
    std::vector<net::Request> requests{net::request({runner, id}, message_)};
    message_.job.packed = {};
    std::ranges::move(requests_for(without(message_.nodes, runner), id, message_),
                      std::back_inserter(requests));
    return requests;
  }

  Outcome poll_call() {
    Outcome outcome = workers_.call_each<Outcome>(
        plan_ ? next_requests() : first_requests_of_call(), add_up, {message_.nodes});
    plan_ = is_busy(outcome) ? std::optional(look_again()) : std::nullopt;
    return outcome;
  }

  Outcome poll_loop(placement::Planner& planner, recovery::Round& round) {
    // What fills its link may be workers' shortcuts, of which nodes hear nothing.
    const auto grace_for = [&](NodeId node, Duration silence) {
      return is_heard_by_others(workers_, node, silence / 2, message_) ? silence + silence / 2
                                                                       : workers_.grace();
    };
    const double asked_ns = now_ns(program_);
    const Duration asked = age();
    Outcome outcome =
        workers_.call_each<Outcome>(next_requests(), add_up, {message_.nodes, grace_for});
    const auto* loop = std::get_if<worker::LaunchedLoop>(&message_.kind);
    if (loop != nullptr && (loop->stencil || message_.serial) && is_busy(outcome)) {
      plan_ = look_again();
      return outcome;
    }
    std::unique_lock planning =
        convoy_ != nullptr ? std::unique_lock(convoy_->planning) : std::unique_lock<std::mutex>();
    plan_ = outcome.status.ok() ? planner.answer(outcome.load_report, now_ns(program_) - asked_ns)
                                : std::nullopt;
    if (plan_ && !program_.lots.is_off())
      plan_->helps = (convoy_ != nullptr ? convoy_->helpers : helpers_)
                         .assign(outcome.load_report, asked, age());
    planning = {};
    outcome.traffic.decisions = planner.decisions();
    round.has_failure = outcome.failure.has_value();
    return outcome;
  }

  WorkerGroup& workers_;
  Program& program_ = workers_.program();
  worker::StartLaunch message_;
  SharedRounds* const convoy_;  // Null unless it is in a convoy.
  placement::Helpers helpers_ = helpers_for(message_);
  std::uint32_t sweeps_ = 0;
  std::vector<history::Part> parts_;  // Of the last round that all answered.
  const Time began_ = program_.connection->loop().now();
  std::optional<placement::Planner> planner_;  // Unless it is a single call.
  std::optional<placement::Plan> plan_;        // For the next round, if it is running.
};

}  // namespace

Outcome run_rounds(WorkerGroup& workers, worker::StartLaunch message) {
  forget_stale_copies(workers, message);
  return Rounds(workers, std::move(message)).run();
}

std::vector<Outcome> run_rounds(WorkerGroup& workers, std::vector<worker::StartLaunch> messages) {
  forget_stale_copies(workers, messages.front());
  SharedRounds convoy{SweepGate(messages.size()), helpers_for(messages.front())};
  std::vector<Outcome> outcomes(messages.size());
  const auto run = [&](std::size_t k) {
    const exact::OwnArithmetic own_arithmetic;
    outcomes[k] = Rounds(workers, std::move(messages[k]), &convoy).run();
    convoy.gate.leave(k, !outcomes[k].status.ok() || outcomes[k].failure);
  };
  std::vector<std::jthread> threads;
  try {
    const os::SignalsBlocked blocked;  // The program's signals are for its own threads.
    for (std::size_t k = 1; k < messages.size(); ++k) threads.emplace_back(run, k);
  } catch (const std::system_error& error) {
    outcomes.back().failure = {.cause = error.what()};
    convoy.gate.leave(messages.size() - 1, true);
  }
  run(0);
  threads.clear();
  return outcomes;
}

}  // namespace tarn::loops
