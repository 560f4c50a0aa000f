#include "caller/loops/worker_group.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "caller/history/recorder.hpp"
#include "caller/loops/rounds.hpp"
#include "caller/loops/same_files.hpp"
#include "caller/recovery/grace.hpp"
#include "process_state/globals/heap.hpp"

namespace tarn::loops {
namespace {

using worker::Outcome;

// A workspace that has lasted longer may hold much memory, and is closed at once.
constexpr Duration kLongestPutOff = std::chrono::milliseconds(100);
constexpr Duration kShortestPutOff = std::chrono::milliseconds(20);
std::atomic<std::uint64_t> workspaces = 0;

workspace::WorkspaceSpec spec_for(const Arrays::Census& arrays, const store::Snapshot& snapshot) {
  workspace::WorkspaceSpec spec{.id = ++workspaces};
  auto indices = snapshot.index;
  for (const auto& [slot, array] : arrays.live) {
    spec.arrays.push_back(array->spec);
    // The snapshot has every group of the others, so none of those is read at this index.
    if (array->spec.is_transient())
      for (const GroupId group : array->groups) indices.try_emplace(group, 0);
  }
  spec.indices.assign(indices.begin(), indices.end());
  return spec;
}

}  // namespace

WorkerGroup::Try::Try(WorkerGroup& workers, Duration stake,
                      const recovery::Lessons::Forbearance& forbearance)
    : workers_(workers) {
  const std::lock_guard lock(workers.mutex_);
  workers.stake_ = stake;
  workers.forbearance_ = forbearance;
  began_ = workers.tries_.insert(workers.program_.connection->loop().now());
}

WorkerGroup::Try::~Try() {
  const std::lock_guard lock(workers_.mutex_);
  workers_.tries_.erase(began_);
}

WorkerGroup::WorkerGroup(Program& program, const Arrays::Census& arrays,
                         const store::Snapshot& snapshot, const std::vector<NodeId>& leaders,
                         Duration least_patience)
    : program_(program),
      map_(program.connection->map()),
      chosen_homes_(choose_homes(program, *map_, leaders, arrays, snapshot)),
      snapshot_(spec_for(arrays, snapshot), chosen_homes_.table),
      tier_(arrays.tier),
      slots_(arrays.slots),
      most_blocks_(arrays.most_blocks),
      least_patience_(least_patience),
      transactions_(program, arrays, map_->members.size()) {
  program_.workers.meter().open();
}

WorkerGroup::~WorkerGroup() {
  program_.workers.meter().close();
  if (launches_ == 0) return;
  std::vector<NodeId> nodes;
  nodes.reserve(incarnations_.starts.size());
  for (const auto& [node, start] : incarnations_.starts) nodes.push_back(node);
  Closings::Closing closing{snapshot_.spec().id, incarnations_.program, std::move(nodes)};
  const Duration age = program_.connection->loop().now() - made_;
  if (has_failed_ || age > kLongestPutOff) {
    std::set<GroupId> groups;
    for (const auto& [group, index] : snapshot_.spec().indices) groups.insert(group);
    transactions_.abandon(groups);
    program_.closings.send(closing);
  } else {
    program_.closings.put_off(std::move(closing), std::max(age, kShortestPutOff));
  }
}

void WorkerGroup::close() {
  const Incarnations enrolled = incarnations();
  std::vector<NodeId> nodes;
  nodes.reserve(enrolled.starts.size());
  for (const auto& [node, start] : enrolled.starts) nodes.push_back(node);
  call_each<Nothing>(
      requests_for(nodes, enrolled.program, worker::CloseWorkspace{snapshot_.spec().id}),
      [](std::size_t, Nothing, Outcome&) {});
}

bool WorkerGroup::is_short_of(const std::vector<NodeId>& leaders, double gain) const {
  return can_improve_on(chosen_homes_, program_, *map_, leaders, gain);
}

Duration WorkerGroup::patience() const {
  const Duration usual = program_.calls.patience();
  const std::lock_guard lock(mutex_);
  return std::max({least_patience_, usual + forbearance_.least_silence,
                   std::min(stake_.load(), recovery::kLongestSilence)});
}

Duration WorkerGroup::grace() const {
  const Duration spent = program_.connection->loop().now() - work().began;
  const std::lock_guard lock(mutex_);
  return std::max(recovery::grace_if_silent(spent), forbearance_.least_silence);
}

HoldUpWatch::Work WorkerGroup::work() const {
  const std::lock_guard lock(mutex_);
  const Time began = tries_.empty() ? program_.connection->loop().now() : *tries_.begin();
  return {ledger_, incarnations_.program, began - stake_.load(), forbearance_.least_hold_up};
}

std::optional<worker::SavePlan> WorkerGroup::plan_save(const worker::LaunchedLoop& loop,
                                                       bool ends_step) {
  const bool lends_tiles = loop.stencil && program_.policy.kind == placement::Policy::Kind::kRandom;
  const std::optional<CallId> transaction =
      transactions_.open(layout::Layout(loop.layout).groups(), lends_tiles);
  return transaction ? std::optional(worker::SavePlan{*transaction, ends_step}) : std::nullopt;
}

Outcome WorkerGroup::enrol(const std::set<NodeId>& nodes) {
  Incarnations enrolled = incarnations();
  Outcome started = program_.workers.enrol(nodes, enrolled);
  const std::lock_guard lock(mutex_);
  incarnations_ = std::move(enrolled);
  return started;
}

Outcome WorkerGroup::launch(decltype(worker::StartLaunch::kind) kind,
                            const std::set<NodeId>& runners, const worker::Job& job,
                            std::uint32_t step, bool serial) {
  return take_turn(runners, step, [&](worker::StartLaunch message) {
    const globals::heap::Untracked untracked;
    message.kind = std::move(kind);
    message.job = job;
    message.serial = serial;
    if (serial && program_.serial_kernels.has(job.kernel)) message.job.is_rehearsal = false;
    const auto* loop = std::get_if<worker::LaunchedLoop>(&message.kind);
    const bool is_stencil = loop != nullptr && loop->stencil;
    Outcome outcome = run_rounds(*this, std::move(message));
    // Only a stencil's iterations are all alike.
    if (is_stencil && outcome.status.ok() && !outcome.failure) note_paces(*this, outcome.parts);
    return outcome;
  });
}

Outcome WorkerGroup::take_turn(const std::set<NodeId>& runners, std::uint32_t step,
                               absl::FunctionRef<Outcome(worker::StartLaunch)> run) {
  const Time began = program_.connection->loop().now();
  std::set<NodeId> nodes = runners;
  for (const auto& [group, index] : snapshot_.spec().indices) homes().add_nodes_of(group, nodes);
  if (Outcome started = enrol(nodes); !started.status.ok()) return started;

  worker::StartLaunch message{
      .workspace = snapshot_.spec().id,
      .turn = {launches_++, step},
      .slots = slots_,
      .most_blocks = most_blocks_,
      .nodes = {nodes.begin(), nodes.end()},
      .written = written_,
      .policy = program_.policy,
      .patience_ms = std::chrono::duration_cast<std::chrono::milliseconds>(patience()).count()};
  if (!std::ranges::includes(briefed_, nodes)) message.briefing = {snapshot_.spec(), homes()};
  briefed_.merge(nodes);
  const auto closings = program_.closings.take(incarnations().program, message.nodes);
  for (const Closings::Closing& closing : closings) message.closes.push_back(closing.workspace);
  Outcome outcome = run(std::move(message));
  history::note_launch(began, std::exchange(outcome.parts, {}), !outcome.status.ok());
  if (outcome.has_spilled || outcome.status.code == Code::kCannotSpill)
    program_.workers.note_spill();
  if (outcome.status.ok() && !outcome.failure && !outcome.files.empty())
    outcome.add(compare_files(outcome.files));
  if (!outcome.status.ok() || outcome.failure) {
    has_failed_ = true;
    for (const Closings::Closing& closing : closings) program_.closings.send(closing);
  }
  note_writes(outcome);
  const bool are_all_stored = std::ranges::all_of(
      outcome.arrays_written, [](ArrayId id) { return number(id) < workspace::kFirstTransientId; });
  tally_.add(step, std::exchange(outcome.writes_sent, 0));
  if (are_all_stored) tally_.add(step, 0, outcome.groups_written);
  return outcome;
}

Outcome WorkerGroup::compare_files(const ambient::UsedFiles& used) {
  return expect_same_files(used, [&](const worker::StampFiles& request, FilesByNode& found) {
    const std::set<NodeId> all = homes().nodes();
    const std::vector nodes(all.begin(), all.end());
    Incarnations asked = incarnations();  // They need not join the workspace.
    if (Outcome started = program_.workers.enrol(all, asked); !started.status.ok()) return started;
    using Reply = worker::StampFiles::Reply;
    return call_each<Reply>(
        requests_for(nodes, asked.program, request),
        [&](std::size_t k, Reply files, Outcome&) { found[nodes[k]] = std::move(files); });
  });
}

void WorkerGroup::note_writes(const Outcome& outcome,
                              const std::shared_ptr<const StoredLayer>& layer) {
  written_ = outcome.arrays_written;
  for (const ArrayId array : written_) versions_[array] = layer;
}

Outcome WorkerGroup::save(worker::SaveStep request, const std::set<GroupId>& groups,
                          worker::SaveStep::Reply& gathered) {
  std::set<NodeId> nodes;
  for (const GroupId group : groups) homes().add_nodes_of(group, nodes);
  request.after.workspace = snapshot_.spec().id;
  Outcome outcome = call_each<worker::SaveStep::Reply>(
      requests_for(nodes, incarnations().program, request),
      [&](std::size_t, auto reply, Outcome& all) {
        gathered.writes_arrived += reply.writes_arrived;
        for (auto& [group, staged] : reply.staged) {
          if (!groups.contains(group))
            all.add({.status = worker::failed_check("group {} was written unseen", number(group))});
          gathered.staged[group].add(std::move(staged));
        }
        worker::add_to(gathered.depends_on, reply.depends_on);
        std::ranges::move(reply.parts, std::back_inserter(gathered.parts));
      });
  if (outcome.status.ok()) outcome.status = tally_.check(request.step, gathered);
  return outcome;
}

Outcome WorkerGroup::call_for_bytes(std::vector<net::Request> requests, const TakeBytes& take,
                                    MonitoredCalls::Terms terms) {
  if (requests.empty()) return {};
  std::vector<NodeId> nodes;
  nodes.reserve(requests.size());
  for (const net::Request& request : requests) nodes.push_back(request.to.node);
  Outcome outcome;
  if (terms.nodes.empty()) terms.nodes = nodes;
  if (!terms.grace) terms.grace = [this](NodeId, Duration) { return grace(); };
  terms.patience = patience();
  terms.work = work();
  program_.workers.meter().begin_work(stake_);
  const absl::Cleanup at_end = [&] { program_.workers.meter().end_work(); };
  const auto overdue = program_.calls.call_each(
      std::move(requests), terms, [&](std::size_t position, Result<Buffer> bytes) {
        if (Status status = take(position, std::move(bytes), outcome); !status.ok())
          outcome.add({.status = std::move(status), .suspect = nodes[position]});
        return outcome.status.ok();
      });
  if (outcome.status.code == Code::kSnapshotLost) program_.lots.doubt_layers();
  if (overdue) return program_.workers.give_up(*overdue);
  if (outcome.suspect && !program_.workers.were_stopped(incarnations()))
    program_.workers.note_fault(outcome.status, *outcome.suspect);
  // Workers that were stopped after another thread's crash are no sign of a fault in this one.
  if (outcome.status.ok() ? !program_.workers.are_still(incarnations())
                          : program_.workers.were_stopped(incarnations()))
    outcome.status = program_.workers.loss_of(incarnations());
  return outcome;
}

Incarnations WorkerGroup::incarnations() const {
  const std::lock_guard lock(mutex_);
  return incarnations_;
}

}  // namespace tarn::loops
