#include "caller/loops/run_operation.hpp"

#include <absl/strings/numbers.h>

#include "base/exact/own_arithmetic.hpp"
#include "caller/history/recorder.hpp"
#include "caller/loops/convoy.hpp"
#include "caller/loops/homes.hpp"
#include "caller/loops/lots.hpp"
#include "caller/loops/resumable.hpp"
#include "caller/loops/rounds.hpp"
#include "caller/loops/serial_verdict.hpp"
#include "caller/loops/transfers.hpp"

namespace tarn::loops {
namespace {

using worker::Outcome;

// Adds the nodes on which its iterations start to the set, and any that are only to borrow them.
worker::LaunchedLoop place(WorkerGroup& workers, const Operation& operation,
                           std::set<NodeId>& runners) {
  const auto& given = std::get<Operation::Loop>(operation.kind);
  worker::LaunchedLoop loop{.layout = workers.in_tier(given.layout), .stencil = given.stencil};
  for (const GroupId group : layout::Layout(loop.layout).groups())
    workers.homes().add_nodes_of(group, runners);
  if (!workers.program().lots.is_wide(operation.job.kernel)) return loop;
  const Index iterations = detail::Lattice{.count = loop.layout.extents}.size();
  for (const NodeId node : fit_nodes(workers.program(), workers.map()))
    if (std::ssize(runners) < iterations) runners.insert(node);
  return loop;
}

worker::LaunchedLoop place_serial(WorkerGroup& workers, const Operation::Loop& given,
                                  bool in_segments, std::set<NodeId>& runners) {
  worker::LaunchedLoop loop{.layout = workers.in_tier(given.layout)};
  const layout::Layout layout(loop.layout);
  if (in_segments) {
    for (const NodeId node : workers.homes().main_homes_in(layout)) runners.insert(node);
  } else {
    runners.insert(loop.lone_runner.emplace(workers.homes().home_of(layout.groups().at(0))));
  }
  return loop;
}

Outcome resuming(WorkerGroup& workers, const Operation& operation, std::uint32_t step,
                 absl::FunctionRef<Outcome(const placement::LoopTry&)> launch) {
  return operation.resumable ? operation.resumable->run(workers, step, launch) : launch({});
}

Outcome run_convoy(WorkerGroup& workers, const Operation& operation, std::uint32_t step,
                   const placement::LoopTry& tried) {
  const std::vector<Operation>& members = std::get<Operation::Convoy>(operation.kind).loops;
  std::set<NodeId> runners;
  std::vector<worker::LaunchedLoop> loops;
  for (const Operation& member : members) {
    const auto& given = std::get<Operation::Loop>(member.kind);
    worker::LaunchedLoop& loop = loops.emplace_back(place(workers, member, runners));
    loop.scanned = given.scanned;
    loop.tried = tried;
    loop.save = workers.plan_save(loop, operation.ends_step);
  }
  return workers.take_turn(runners, step, [&](const worker::StartLaunch& common) {
    std::vector messages(members.size(), common);
    for (std::size_t k = 0; k < members.size(); ++k) {
      messages[k].kind = std::move(loops[k]);
      messages[k].job = members[k].job;
      messages[k].job.globals = operation.job.globals;
      messages[k].job.watched_after = operation.job.watched_after;
      messages[k].turn.member = static_cast<std::uint8_t>(k);
      messages[k].members = static_cast<std::uint8_t>(members.size());
    }
    return join_convoy(operation, run_rounds(workers, std::move(messages)));
  });
}

Outcome run_in_turn(WorkerGroup& workers, const Operation& operation, std::uint32_t step,
                    bool serial, bool in_segments) {
  if (std::holds_alternative<Operation::Convoy>(operation.kind))
    return resuming(workers, operation, step,
                    [&](const auto& tried) { return run_convoy(workers, operation, step, tried); });
  if (const auto* call = std::get_if<Operation::OnCall>(&operation.kind)) {
    const NodeId runner = runner_for(workers.program(), workers.map(),
                                     workers.homes().home_of(call->group, call->slice), *call,
                                     operation.job.packed.size());
    workers.program().queues.begin(runner);
    Outcome outcome =
        workers.launch(worker::SingleCall{runner}, {runner}, operation.job, step, serial);
    workers.program().queues.end(runner, outcome.traffic.queued_ns, outcome.traffic.ran_ns,
                                 now_ns(workers.program()));
    return outcome;
  }
  const auto& given = std::get<Operation::Loop>(operation.kind);
  std::set<NodeId> runners;
  worker::LaunchedLoop loop = serial ? place_serial(workers, given, in_segments, runners)
                                     : place(workers, operation, runners);
  LoopInLots lots(workers, operation, loop, runners, step, serial);
  if (lots.needs_new_workspace()) {
    workers.fresh_start->awaits_saves = true;
    return workers.fresh_start->ask("");
  }
  if (lots.is_chosen()) return lots.run();
  const std::optional<worker::SavePlan> save = workers.plan_save(loop, operation.ends_step);
  if (!loop.stencil) {
    loop.save = save;
    const auto launch = [&](const placement::LoopTry& tried) {
      loop.tried = tried;
      return workers.launch(std::move(loop), runners, operation.job, step, serial);
    };
    return serial || operation.job.known_failure ? launch({})
                                                 : resuming(workers, operation, step, launch);
  }
  Outcome outcome;
  for (Index left = given.sweeps; left > 0 && outcome.status.ok() && !outcome.failure;
       left -= loop.stencil->depth) {
    loop.stencil->depth = std::min(loop.stencil->depth, left);
    if (loop.stencil->depth == left) loop.save = save;
    outcome.append(workers.launch(loop, runners, operation.job, step));
  }
  return outcome;
}

Outcome run_job(WorkerGroup& workers, const Operation& operation, std::uint32_t step, bool serial,
                bool in_segments) {
  const history::Subject subject(operation.what, operation.is_replay);
  const Turns::Lease turn = workers.program().turns.wait(operation.job, serial);
  const Scheduler& clock = workers.program().connection->loop();
  const Time began = clock.now();
  Outcome outcome = run_in_turn(workers, operation, step, serial, in_segments);
  workers.program().lots.note_run(operation, outcome, clock.now() - began, workers.stake());
  if (!serial) outcome.add({.failure = operation.job.known_failure});
  // They can't be trusted any more, and must be gone before the next launch has its turn.
  if ((outcome.failure && outcome.failure->crashed) || outcome.needs_new_workers ||
      outcome.status.reason == Reason::kOwnFailure)
    workers.program().workers.stop();
  return outcome;
}

bool has_several_runners(WorkerGroup& workers, const Operation& operation) {
  const layout::Layout layout(workers.in_tier(std::get<Operation::Loop>(operation.kind).layout));
  return workers.homes().main_homes_in(layout).size() > 1;
}

Outcome run_serially(WorkerGroup& workers, const Operation& operation, std::uint32_t step) {
  SerialKernels& kernels = workers.program().serial_kernels;
  SerialWay way = kernels.way_for(operation);
  if (way == SerialWay::kInProgram && !operation.is_replay)
    return {.status = {Code::kRunsInCaller}};
  const bool is_divided = way == SerialWay::kInSegments && has_several_runners(workers, operation);
  if (!is_divided) way = SerialWay::kOnOneWorker;
  Outcome outcome = run_job(workers, operation, step, true, is_divided);
  const SerialVerdict verdict = judge_serial_run(outcome, way);
  if (verdict == SerialVerdict::kStands) kernels.announce(operation, is_divided);
  // They have blocks and other state that the program will not take over.
  if (verdict != SerialVerdict::kStands || outcome.failure) workers.program().workers.stop();
  if (verdict == SerialVerdict::kStands && !outcome.failure)
    kernels.settle(operation.job.kernel, true);
  if (verdict != SerialVerdict::kNeedsNextWay) return outcome;
  if (!is_divided && operation.is_replay) {
    if (outcome.status.code != Code::kNeedsSerial) return outcome;
    return {.failure = worker::Failure{0, outcome.status.message}};
  }
  if (Index iteration = 0; is_divided || !absl::SimpleAtoi(outcome.status.subject, &iteration) ||
                           !kernels.note_need(operation.job.kernel, iteration))
    kernels.rule_out(operation.job.kernel, way);
  return {.status = {Code::kNeedsSerial}};
}

// A parallel loop fails at what it may not do, unless an earlier iteration makes it serial. So that
// no layout has a say in that, it runs the iterations up to the first that has needed the program.
Outcome settle_doubt(WorkerGroup& workers, Operation operation, std::uint32_t step, Index last) {
  SerialKernels& kernels = workers.program().serial_kernels;
  operation.job.known_failure = {.iteration = last + 1};
  Outcome outcome = run_job(workers, operation, step, false, false);
  workers.program().workers.stop();
  const bool is_refused = outcome.status.ok() && outcome.failure->iteration <= last &&
                          !outcome.failure->is_overrun && !outcome.is_cut_short;
  const bool has_met_fault =
      !outcome.status.ok() && outcome.status.code != Code::kInitialises &&
      judge_serial_run(outcome, SerialWay::kOnOneWorker) == SerialVerdict::kOpen;
  if (has_met_fault) return outcome;
  kernels.settle(operation.job.kernel, !is_refused);
  if (is_refused) return outcome;
  kernels.rule_out(operation.job.kernel, SerialWay::kOnOneWorker);
  return {.status = {Code::kNeedsSerial}};
}

}  // namespace

Outcome run_operation(WorkerGroup& workers, const Operation& operation, std::uint32_t step) {
  const exact::OwnArithmetic own_arithmetic;
  if (const auto* writes = std::get_if<Operation::Writes>(&operation.kind))
    return send_writes(workers, *writes, step);
  if (const auto* sums = std::get_if<Operation::Sums>(&operation.kind))
    return send_sums(workers, *sums, step);
  SerialKernels& kernels = workers.program().serial_kernels;
  const bool is_kernel_serial = operation.is_replay ? kernels.replays_serially(operation.job.kernel)
                                                    : kernels.has(operation.job.kernel);
  if (operation.is_serial || (operation.can_be_serial() && is_kernel_serial)) {
    Operation serial = operation;
    serial.job.is_rehearsal = false;
    const std::optional<Index> need = kernels.need_of(serial.job.kernel);
    if (need && !operation.is_replay) return settle_doubt(workers, std::move(serial), step, *need);
    // Even the first iteration may be waiting for the program.
    if (!operation.is_replay) serial.job.watched_after = -1;
    return run_serially(workers, serial, step);
  }
  Outcome outcome = run_job(workers, operation, step, operation.job.is_rehearsal, false);
  if (operation.job.is_rehearsal && outcome.is_cut_short)
    return {.status = fault(Code::kInitialises, Reason::kCannotRehearse,
                            "an iteration may be waiting for the program")};
  // A rehearsal that has got its values ends as a failure does, with nothing written.
  if (outcome.status.code == Code::kInitialises && !outcome.statics.empty()) {
    Outcome rehearsed{.failure = worker::Failure{}};
    rehearsed.read = std::move(outcome.read);
    rehearsed.statics = std::move(outcome.statics);
    return rehearsed;
  }
  // Bodies have been stopped in mid-course, and other threads may have used that library.
  if (outcome.status.code == Code::kNeedsLibraries) workers.program().workers.stop();
  if (outcome.made_time.is_in_doubt && outcome.status.ok() && !outcome.failure &&
      !operation.is_replay)
    outcome = {
        .status = {Code::kNeedsSerial,
                   "the body calls mktime in a stencil, an operator, tarn::on or tarn::lanes, and "
                   "the last call decides the next one's repeated hour. Use timegm"}};
  if (outcome.status.code != Code::kNeedsSerial) return outcome;
  // Their state has been changed by iterations that will run again.
  workers.program().workers.stop();
  if (operation.is_deferred) return {.status = refuse_deferred(outcome.status.message)};
  if (operation.is_replay) kernels.add_for_replays(operation.job.kernel);
  // A rehearsal runs in order.
  if (operation.can_be_serial() && !operation.job.is_rehearsal) {
    kernels.add_in_doubt(operation.job.kernel, outcome.status.message);
  } else {
    kernels.add(operation.serial_substitute.value_or(operation.job.kernel), outcome.status.message);
  }
  if (!operation.can_be_serial())
    outcome.status =
        fault(Code::kBodyFailed, Reason::kMustBeSerial,
              "its body would have to run serially, which it can do only in a forall: {}",
              outcome.status.message);
  return outcome;
}

}  // namespace tarn::loops
