#include "caller/loops/rounds.hpp"

#include "caller/loops/homes.hpp"
#include "worker/relay.hpp"

namespace tarn::loops {
namespace {

using worker::Outcome;

constexpr Duration kLeastWaitAfterFailure = std::chrono::seconds(2);

std::vector<NodeId> without(std::vector<NodeId> nodes, NodeId node) {
  std::erase(nodes, node);
  return nodes;
}

void add_up(std::size_t, Outcome reply, Outcome& all) { all.add(std::move(reply)); }

// For a stencil or a single call, whose work can't be moved.
placement::Plan look_again() { return {.budget_ns = worker::Overrun::kBetweenLooks.count()}; }

bool is_busy(const Outcome& outcome) {
  return outcome.status.ok() &&
         std::ranges::any_of(outcome.census.workers, &placement::WorkerLoad::is_busy);
}

// For its overrun. No part of a stencil can be run without the rest.
Outcome cut_short(Outcome outcome) {
  const Index iteration = outcome.overrun->iteration;
  outcome.failure = {.iteration = iteration == worker::Overrun::kOfTile ? 0 : iteration,
                     .is_overrun = true};
  outcome.is_cut_short = outcome.needs_new_workers = true;
  return outcome;
}

// It has lasted longer than all that would have to be done again.
bool is_suspicious(WorkerGroup& workers, const std::optional<worker::Overrun>& overrun,
                   const worker::Job& job, Time began) {
  if (!overrun || !job.watched_after) return false;
  Duration patience = workers.program().longest_iteration;
  // No lower iteration has a global to set for this one, but a thread of the program may.
  if (overrun->iteration <= *job.watched_after) {
    if (!job.ambient.has_threads) return false;
    patience = more_patient(patience);
  }
  const Duration lasted(overrun->ns);
  const Duration before =
      workers.program().connection->loop().now() - began - lasted + workers.stake();
  return lasted > std::max(before, patience);
}

worker::AskAbout::Reply ask_about(WorkerGroup& workers, NodeId node, Duration lately,
                                  const worker::StartLaunch& message) {
  using Reply = worker::AskAbout::Reply;
  const auto* loop = std::get_if<worker::Loop>(&message.kind);
  const std::vector<NodeId> others = without(message.nodes, node);
  if (others.empty() || others.size() == message.nodes.size()) return {};
  Reply all{.can_spare =
                !workers.needs(node) && !message.serial && (loop == nullptr || !loop->stencil)};
  if (!all.can_spare && lately == Duration{}) return all;
  const worker::AskAbout question{{message.workspace, message.turn.launch}, node, lately.count()};
  const Outcome asked =
      workers.call_each<Reply>(requests_for(others, workers.incarnations().program, question),
                               [&](std::size_t, Reply reply, Outcome&) {
                                 all.can_spare &= reply.can_spare;
                                 all.heard |= reply.heard;
                               });
  all.can_spare &= asked.status.ok();
  return all;
}

// Only its runner needs the arguments.
Outcome run_call(WorkerGroup& workers, worker::StartLaunch message) {
  const NodeId runner = std::get<worker::SingleCall>(message.kind).runner;
  const Time began = workers.program().connection->loop().now();
  const ProgramId program = workers.incarnations().program;
  std::vector<net::Request> requests{net::request({runner, program}, message)};
  message.job.packed = {};
  std::ranges::move(requests_for(without(message.nodes, runner), program, message),
                    std::back_inserter(requests));
  Outcome outcome = workers.call_each<Outcome>(std::move(requests), add_up);
  while (is_busy(outcome)) {
    if (is_suspicious(workers, outcome.overrun, message.job, began))
      return cut_short(std::move(outcome));
    outcome = workers.call_each<Outcome>(worker::launch_requests(program, message, look_again()),
                                         add_up, {message.nodes});
  }
  return outcome;
}

// When a node that can be spared is lost, the launch is sent again with a stand-in. The others go
// on from where they are, or repeat their replies.
Outcome run_loop(WorkerGroup& workers, worker::StartLaunch message) {
  const Time began = workers.program().connection->loop().now();
  for (const ArrayId array : message.written)
    for (const workspace::ArraySpec& spec : workers.snapshot().spec().arrays)
      if (spec.id == array) placement::forget(workers.holders(), spec.slot);
  placement::Planner planner({message.policy, message.nodes}, workers.holders(),
                             began.time_since_epoch().count());
  const auto* loop = std::get_if<worker::Loop>(&message.kind);
  std::optional<placement::Plan> plan;
  std::optional<Time> cut_short_at;
  while (true) {
    std::optional<NodeId> spared;  // Is given up at once, so the answer is still good below.
    // A node whose link is full answers pings late, but the others go on hearing from it.
    const auto grace_for = [&](NodeId node, Duration silence) {
      const auto [can_spare, heard] = ask_about(workers, node, silence / 2, message);
      if (heard && !workers.program().health.view()->is_set_aside(node))
        return silence + silence / 2;
      if (can_spare) spared = node;
      return can_spare ? Duration{} : workers.grace(node, began);
    };
    const double asked_ns = now_ns(workers.program());
    Outcome outcome = workers.call_each<Outcome>(
        worker::launch_requests(workers.incarnations().program, message, plan), add_up,
        {message.nodes, grace_for});
    if (loop != nullptr && (loop->stencil || message.serial) && is_busy(outcome)) {
      if (is_suspicious(workers, outcome.overrun, message.job, began))
        return cut_short(std::move(outcome));
      plan = look_again();
      continue;
    }
    plan = outcome.status.ok()
               ? planner.answer(outcome.census, now_ns(workers.program()) - asked_ns)
               : std::nullopt;
    if (plan && outcome.failure) {
      // Later iterations may never end. It waits for as long as it would take to get here again.
      const Time now = workers.program().connection->loop().now();
      if (!cut_short_at)
        cut_short_at = now + kLeastWaitAfterFailure + (now - began) + workers.stake();
      outcome.is_cut_short = outcome.needs_new_workers = now > *cut_short_at;
      if (outcome.is_cut_short) return outcome;
    }
    if (plan && !outcome.failure && is_suspicious(workers, outcome.overrun, message.job, began))
      return cut_short(std::move(outcome));
    if (plan) continue;
    outcome.traffic.decisions = planner.decisions();
    if (outcome.status.code != Code::kUnreachable || !outcome.suspect ||
        (outcome.suspect != spared && !ask_about(workers, *outcome.suspect, {}, message).can_spare))
      return outcome;
    workers.find_stand_in(*outcome.suspect, message);
    planner.lose(*outcome.suspect);
  }
}

}  // namespace

Outcome run_rounds(WorkerGroup& workers, worker::StartLaunch message) {
  return std::holds_alternative<worker::SingleCall>(message.kind)
             ? run_call(workers, std::move(message))
             : run_loop(workers, std::move(message));
}

}  // namespace tarn::loops
