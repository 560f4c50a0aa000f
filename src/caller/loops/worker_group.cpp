#include "caller/loops/worker_group.hpp"

#include <absl/strings/match.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/exact/own_arithmetic.hpp"
#include "caller/loops/same_files.hpp"
#include "caller/loops/sums.hpp"
#include "placement/homes.hpp"
#include "worker/partials.hpp"
#include "worker/relay.hpp"
#include "worker/segments.hpp"

namespace tarn::loops {
namespace {

using worker::Outcome;

constexpr std::size_t kBytesPerRound = std::size_t{64}
                                       << 20;  // Of blocks read or written by the caller.

constexpr std::size_t kMostBoxesInRound = 4096;
constexpr std::size_t kBlockBytesPerRead = std::size_t{2} << 20;  // One thread decodes them.

constexpr std::size_t kOtherHomes = 5;  // For a hot group, whose replicas are too few.
// A workspace that has lasted longer may hold much memory, and is closed at once.
constexpr Duration kLongestPutOff = std::chrono::milliseconds(100);
constexpr Duration kShortestPutOff = std::chrono::milliseconds(20);
constexpr Duration kLongestGrace = std::chrono::seconds(10);
constexpr Duration kLeastWaitAfterFailure = std::chrono::seconds(2);
constexpr Duration kLongWork = std::chrono::seconds(60);

std::atomic<std::uint64_t> workspaces = 0;

placement::SpeedOf speeds_in(const Program& program) {
  return [&program, now = program.connection->loop().now(),
          health = program.health.view()](NodeId node) {
    return program.recovery.nodes()->is_suspect(node, now) ? 0 : health->speed_of(node);
  };
}

std::vector<NodeId> homes_for(const std::vector<NodeId>& leaders, const catalog::ClusterMap& map,
                              Program& program) {
  const exact::OwnArithmetic own_arithmetic;
  program.recovery.recheck_suspects();
  std::vector<NodeId> members(map.members.size());
  std::ranges::transform(map.members, members.begin(), &catalog::Member::id);
  return placement::choose_homes(leaders, map.groups, members, speeds_in(program));
}

double now_ns(const Program& program) {
  return static_cast<double>(program.connection->loop().now().time_since_epoch().count());
}

// A workspace of one group, as a single call has, can be at home anywhere.
std::vector<NodeId> avoiding_queues(std::vector<NodeId> homes, const catalog::ClusterMap& map,
                                    const Program& program, const store::Snapshot& snapshot) {
  if (program.policy.kind != placement::Policy::Kind::kAdaptive || snapshot.index.size() != 1)
    return homes;
  const exact::OwnArithmetic own_arithmetic;
  const std::size_t group = number(snapshot.index.begin()->first);
  std::vector<NodeId> replicas = map.groups.at(group);
  std::vector<NodeId> others;
  for (std::size_t k = 1; k <= std::min(kOtherHomes, map.members.size()); ++k)
    others.push_back(map.members[(group * kOtherHomes + k) % map.members.size()].id);
  const placement::SpeedOf speed_of = speeds_in(program);
  for (std::vector<NodeId>* nodes : {&replicas, &others})
    std::erase_if(*nodes, [&](NodeId node) { return speed_of(node) < 1; });
  homes.at(group) = program.queues.choose(homes.at(group), replicas, others, now_ns(program));
  return homes;
}

workspace::WorkspaceSpec spec_for(const Arrays::Census& arrays, const store::Snapshot& snapshot,
                                  const std::vector<NodeId>& nodes_by_group) {
  workspace::WorkspaceSpec spec{.id = ++workspaces};
  for (const auto& [slot, array] : arrays.live) spec.arrays.push_back(array->spec);
  for (const auto& [group, index] : snapshot.index)
    spec.homes.emplace_back(group, workspace::Home{nodes_by_group.at(number(group)), index});
  return spec;
}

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

bool is_on_this_machine(const catalog::Member& member) {
  static const std::string kName = [] {
    std::array<char, 256> name{};
    gethostname(name.data(), name.size() - 1);
    return std::string(name.data());
  }();
  return member.host == kName || member.machine == kName || member.host == "localhost" ||
         absl::StartsWith(member.host, "127.");
}

}  // namespace

WorkerGroup::WorkerGroup(Program& program, const Arrays::Census& arrays,
                         const store::Snapshot& snapshot, const std::vector<NodeId>& leaders,
                         Duration least_patience)
    : program_(program),
      chosen_(program.connection->loop().now()),
      map_(program.connection->map()),
      nodes_by_group_(
          avoiding_queues(homes_for(leaders, *map_, program), *map_, program, snapshot)),
      snapshot_(spec_for(arrays, snapshot, nodes_by_group_)),
      slots_(arrays.slots),
      most_blocks_(arrays.most_blocks),
      least_patience_(least_patience) {}

WorkerGroup::~WorkerGroup() {
  if (launches_ == 0) return;
  std::vector<NodeId> nodes;
  for (const auto& [node, start] : incarnations_.starts) nodes.push_back(node);
  for (const worker::StandIn& stand_in : stand_ins_) nodes.push_back(stand_in.silent);
  std::ranges::sort(nodes);
  Closings::Closing closing{snapshot_.spec().id, incarnations_.program, std::move(nodes)};
  const Duration age = program_.connection->loop().now() - made_;
  if (has_failed_ || age > kLongestPutOff) {
    program_.closings.send(closing);
  } else {
    program_.closings.put_off(std::move(closing), std::max(age, kShortestPutOff));
  }
}

void WorkerGroup::close() {
  const Incarnations enrolled = incarnations();
  std::vector<NodeId> nodes;
  for (const auto& [node, start] : enrolled.starts) nodes.push_back(node);
  call_each<Nothing>(
      requests_for(nodes, enrolled.program, worker::CloseWorkspace{snapshot_.spec().id}),
      [](std::size_t, Nothing, Outcome&) {});
}

bool WorkerGroup::is_short_of(const std::vector<NodeId>& leaders) const {
  const auto count = [](const std::vector<NodeId>& nodes) {
    return std::set(nodes.begin(), nodes.end()).size();
  };
  if (!stand_ins_.empty()) return true;
  if (leaders.size() != nodes_by_group_.size()) return false;
  const exact::OwnArithmetic own_arithmetic;
  const std::vector<NodeId> homes = homes_for(leaders, *map_, program_);
  const placement::SpeedOf speed_of = speeds_in(program_);
  return count(homes) > count(nodes_by_group_) ||
         placement::time_on(homes, speed_of) < placement::time_on(nodes_by_group_, speed_of);
}

Duration WorkerGroup::patience() const {
  return std::max(
      {least_patience_, program_.calls.patience(), std::min(stake_.load(), kLongestGrace)});
}

// Nothing tells a short pause from a long one. Waiting for half as long as a replay would take
// costs little more than the replay if the node is gone, and saves it if not.
// A node that is set aside stays so for seconds, and slows all that follows, so only long work is
// worth the hope that it recovers.
Duration WorkerGroup::grace(NodeId node, Time began) const {
  if (program_.health.view()->is_set_aside(node) && stake_.load() < kLongWork) return {};
  return std::min((stake_.load() + (program_.connection->loop().now() - began)) / 2, kLongestGrace);
}

Outcome WorkerGroup::run(const Operation& operation, std::uint32_t step) {
  const exact::OwnArithmetic own_arithmetic;
  if (const auto* writes = std::get_if<Operation::Writes>(&operation.kind))
    return write(*writes, step);
  if (const auto* sums = std::get_if<Operation::Sums>(&operation.kind)) return add(*sums, step);
  const bool serial =
      operation.can_be_serial() && program_.serial_kernels.has(operation.job.kernel);
  if (serial && may_divide(operation)) return run_in_segments(operation, step);
  if (serial && !operation.is_replay) return {.status = {Code::kRunsInCaller}};
  Outcome outcome = run_job(operation, step, serial || operation.job.is_rehearsal);
  if (serial && outcome.status.code == Code::kNeedsSerial)
    return {.failure = worker::Failure{0, outcome.status.message}};
  if (operation.job.is_rehearsal && outcome.is_cut_short)
    return {.status = fault(Code::kInitialises, Reason::kCannotRehearse,
                            "an iteration may be waiting for the program")};
  // A rehearsal that has got its values ends as a failure does, with nothing written.
  if (outcome.status.code == Code::kInitialises && !outcome.statics.empty())
    return {.failure = worker::Failure{},
            .read = std::move(outcome.read),
            .statics = std::move(outcome.statics)};
  // Bodies have been stopped in mid-course, and other threads may have used that library.
  if (outcome.status.code == Code::kNeedsLibraries) program_.workers.stop();
  if (outcome.status.code != Code::kNeedsSerial) return outcome;
  program_.serial_kernels.add(operation.serial_substitute.value_or(operation.job.kernel),
                              outcome.status.message);
  // Their state has been changed by iterations that will run again.
  program_.workers.stop();
  if (!operation.can_be_serial())
    outcome.status =
        fault(Code::kBodyFailed, Reason::kMustBeSerial,
              "its body would have to run serially, which it can do only in a forall: {}",
              outcome.status.message);
  return outcome;
}

bool WorkerGroup::may_divide(const Operation& operation) const {
  if (!program_.serial_kernels.may_divide(operation)) return false;
  const auto groups = layout::Layout(std::get<Operation::Loop>(operation.kind).layout).groups();
  return std::ranges::any_of(groups,
                             [&](GroupId group) { return node_for(group) != node_for(groups[0]); });
}

// A segment may have started from the wrong state, so only a whole run's failure is the body's.
Outcome WorkerGroup::run_in_segments(const Operation& operation, std::uint32_t step) {
  Outcome outcome = run_job(operation, step, true, true);
  if (outcome.status.ok() && !outcome.failure && worker::segments::join_up(outcome.segments)) {
    program_.serial_kernels.announce(operation, true);
    return outcome;
  }
  program_.workers.stop();
  static constexpr std::array kOfBodies{Code::kOk,       Code::kNeedsSerial, Code::kBodyFailed,
                                        Code::kNoWorker, Code::kLimit,       Code::kCannotSpill};
  if (std::ranges::count(kOfBodies, outcome.status.code) == 0) return outcome;
  program_.serial_kernels.keep_whole(operation.job.kernel);
  return {.status = {Code::kNeedsSerial}};
}

Outcome WorkerGroup::run_job(const Operation& operation, std::uint32_t step, bool serial,
                             bool in_segments) {
  const Turns::Turn turn = program_.turns.wait(operation.job, serial);
  Outcome outcome = run_in_turn(operation, step, serial, in_segments);
  if (!serial) outcome.add({.failure = operation.job.known_failure});
  // They can't be trusted any more, and must be gone before the next launch has its turn.
  if ((outcome.failure && outcome.failure->crashed) || outcome.needs_new_workers ||
      outcome.status.reason == Reason::kOwnFailure)
    program_.workers.stop();
  return outcome;
}

Outcome WorkerGroup::run_in_turn(const Operation& operation, std::uint32_t step, bool serial,
                                 bool in_segments) {
  if (const auto* call = std::get_if<Operation::Call>(&operation.kind)) {
    const NodeId runner = runner_for(*call, operation.job.packed.size());
    program_.queues.begin(runner);
    Outcome outcome = launch(worker::SingleCall{runner}, {runner}, operation.job, step, serial);
    program_.queues.end(runner, outcome.traffic.queued_ns, outcome.traffic.ran_ns,
                        now_ns(program_));
    return outcome;
  }
  const auto& given = std::get<Operation::Loop>(operation.kind);
  worker::Loop loop{.layout = given.layout, .stencil = given.stencil};
  std::set<NodeId> runners;
  const auto groups = layout::Layout(loop.layout).groups();
  for (const GroupId group : groups)
    runners.insert(
        loop.runners.emplace_back(group, node_for(serial && !in_segments ? groups[0] : group))
            .second);
  std::ranges::sort(loop.runners);
  if (!loop.stencil) return launch(std::move(loop), runners, operation.job, step, serial);
  Outcome outcome;
  for (Index left = given.sweeps; left > 0 && outcome.status.ok() && !outcome.failure;
       left -= loop.stencil->depth) {
    loop.stencil->depth = std::min(loop.stencil->depth, left);
    outcome.append(launch(loop, runners, operation.job, step));
  }
  return outcome;
}

NodeId WorkerGroup::node_for(GroupId group) const {
  const std::lock_guard lock(mutex_);
  return nodes_by_group_[number(group) % nodes_by_group_.size()];
}

// A call that fetches runs on the caller's machine, where there is a node on it.
NodeId WorkerGroup::runner_for(const Operation::Call& call, std::size_t packed_size) const {
  const NodeId owner = node_for(call.group);
  std::vector<NodeId> near;
  std::vector<NodeId> far;
  const placement::SpeedOf speed_of = speeds_in(program_);
  for (const catalog::Member& member : map_->members)
    if (speed_of(member.id) == 1) (is_on_this_machine(member) ? near : far).push_back(member.id);

  thread_local std::minstd_rand random(std::random_device{}());
  const placement::Policy& policy = program_.policy;
  const bool adaptive = policy.kind == placement::Policy::Kind::kAdaptive;
  const bool ship =
      adaptive
          ? packed_size <= call.block_bytes || near.empty() || std::ranges::count(near, owner) > 0
          : std::bernoulli_distribution(
                policy.kind == placement::Policy::Kind::kRandom ? 0.5 : policy.shipped)(random);
  const std::vector<NodeId>& choices = near.empty() ? far : near;
  return ship || choices.empty() ? owner
                                 : choices[static_cast<std::size_t>(getpid()) % choices.size()];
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
  std::set<NodeId> nodes = runners;
  for (const auto& [group, home] : snapshot_.spec().homes) nodes.insert(node_for(group));
  const std::size_t briefed = launches_ == 0 ? 0 : incarnations().starts.size();
  if (Outcome started = enrol(nodes); !started.status.ok()) return started;

  const bool single = std::holds_alternative<worker::SingleCall>(kind);
  worker::StartLaunch message{
      snapshot_.spec().id,
      incarnations().starts.size() > briefed ? std::optional(snapshot_.spec()) : std::nullopt,
      {launches_++, step},
      slots_,
      most_blocks_,
      {nodes.begin(), nodes.end()},
      written_,
      program_.policy,
      std::chrono::duration_cast<std::chrono::milliseconds>(patience()).count(),
      std::move(kind),
      job,
      stand_ins_,
      serial};
  if (serial && program_.serial_kernels.has(job.kernel)) message.job.is_rehearsal = false;
  const auto closings = program_.closings.take(incarnations().program, message.nodes);
  for (const Closings::Closing& closing : closings) message.closes.push_back(closing.workspace);
  Outcome outcome =
      single ? call_once(std::move(message), *runners.begin()) : see_through(std::move(message));
  if (outcome.status.ok() && !outcome.failure && !outcome.files.empty())
    outcome.add(compare_files(outcome.files));
  if (!outcome.status.ok() || outcome.failure || !stand_ins_.empty()) {
    has_failed_ = true;
    for (const Closings::Closing& closing : closings) program_.closings.send(closing);
  }
  note_writes(outcome);
  return outcome;
}

Outcome WorkerGroup::compare_files(const ambient::UsedFiles& used) {
  return expect_same_files(used, [&](const worker::StampFiles& request, FilesByNode& found) {
    const std::set all(nodes_by_group_.begin(), nodes_by_group_.end());
    const std::vector nodes(all.begin(), all.end());
    Incarnations asked = incarnations();  // They need not join the workspace.
    if (Outcome started = program_.workers.enrol(all, asked); !started.status.ok()) return started;
    using Reply = worker::StampFiles::Reply;
    return call_each<Reply>(
        requests_for(nodes, asked.program, request),
        [&](std::size_t k, Reply files, Outcome&) { found[nodes[k]] = std::move(files); });
  });
}

// Only its runner needs the arguments.
Outcome WorkerGroup::call_once(worker::StartLaunch message, NodeId runner) {
  const Time began = program_.connection->loop().now();
  const ProgramId program = incarnations().program;
  std::vector<net::Request> requests{net::request({runner, program}, message)};
  message.job.packed = {};
  std::ranges::move(requests_for(without(message.nodes, runner), program, message),
                    std::back_inserter(requests));
  Outcome outcome = call_each<Outcome>(std::move(requests), add_up);
  while (is_busy(outcome)) {
    if (is_suspicious(outcome.overrun, message.job, began)) return cut_short(std::move(outcome));
    outcome = call_each<Outcome>(worker::launch_requests(program, message, look_again()), add_up,
                                 {message.nodes});
  }
  return outcome;
}

// When a node that can be spared is lost, the launch is sent again with a stand-in. The others go
// on from where they are, or repeat their replies.
Outcome WorkerGroup::see_through(worker::StartLaunch message) {
  const Time began = program_.connection->loop().now();
  for (const ArrayId array : message.written)
    for (const workspace::ArraySpec& spec : snapshot_.spec().arrays)
      if (spec.id == array) placement::forget(holders_, spec.slot);
  placement::Planner planner({message.policy, message.nodes}, holders_,
                             began.time_since_epoch().count());
  const auto* loop = std::get_if<worker::Loop>(&message.kind);
  std::optional<placement::Plan> plan;
  std::optional<Time> cut_short_at;
  while (true) {
    std::optional<NodeId> spared;  // Is given up at once, so the answer is still good below.
    // A node whose link is full answers pings late, but the others go on hearing from it.
    const auto grace_for = [&](NodeId node, Duration silence) {
      const auto [can_spare, heard] = ask_about(node, silence / 2, message);
      if (heard && !program_.health.view()->is_set_aside(node)) return silence + silence / 2;
      if (can_spare) spared = node;
      return can_spare ? Duration{} : grace(node, began);
    };
    const double asked_ns = now_ns(program_);
    Outcome outcome =
        call_each<Outcome>(worker::launch_requests(incarnations().program, message, plan), add_up,
                           {message.nodes, grace_for});
    if (loop != nullptr && (loop->stencil || message.serial) && is_busy(outcome)) {
      if (is_suspicious(outcome.overrun, message.job, began)) return cut_short(std::move(outcome));
      plan = look_again();
      continue;
    }
    plan = outcome.status.ok() ? planner.answer(outcome.census, now_ns(program_) - asked_ns)
                               : std::nullopt;
    if (plan && outcome.failure) {
      // Later iterations may never end. It waits for as long as it would take to get here again.
      const Time now = program_.connection->loop().now();
      if (!cut_short_at)
        cut_short_at = now + kLeastWaitAfterFailure + (now - began) + stake_.load();
      outcome.is_cut_short = outcome.needs_new_workers = now > *cut_short_at;
      if (outcome.is_cut_short) return outcome;
    }
    if (plan && !outcome.failure && is_suspicious(outcome.overrun, message.job, began))
      return cut_short(std::move(outcome));
    if (plan) continue;
    outcome.traffic.decisions = planner.decisions();
    if (outcome.status.code != Code::kUnreachable || !outcome.suspect ||
        (outcome.suspect != spared && !ask_about(*outcome.suspect, {}, message).can_spare))
      return outcome;
    find_stand_in(*outcome.suspect, message);
    planner.lose(*outcome.suspect);
  }
}

// It has lasted longer than all that would have to be done again.
bool WorkerGroup::is_suspicious(const std::optional<worker::Overrun>& overrun,
                                const worker::Job& job, Time began) const {
  if (!overrun || !job.watched_after) return false;
  Duration patience = program_.longest_iteration;
  // No lower iteration has a global to set for this one, but a thread of the program may.
  if (overrun->iteration <= *job.watched_after) {
    if (!job.ambient.has_threads) return false;
    patience = more_patient(patience);
  }
  const Duration lasted(overrun->ns);
  const Duration before = program_.connection->loop().now() - began - lasted + stake_.load();
  return lasted > std::max(before, patience);
}

worker::AskAbout::Reply WorkerGroup::ask_about(NodeId node, Duration lately,
                                               const worker::StartLaunch& message) {
  using Reply = worker::AskAbout::Reply;
  const auto* loop = std::get_if<worker::Loop>(&message.kind);
  const std::vector<NodeId> others = without(message.nodes, node);
  if (others.empty() || others.size() == message.nodes.size()) return {};
  Reply all{.can_spare =
                !needed_.contains(node) && !message.serial && (loop == nullptr || !loop->stencil)};
  if (!all.can_spare && lately == Duration{}) return all;
  const worker::AskAbout question{{message.workspace, message.turn.launch}, node, lately.count()};
  const Outcome asked = call_each<Reply>(requests_for(others, incarnations().program, question),
                                         [&](std::size_t, Reply reply, Outcome&) {
                                           all.can_spare &= reply.can_spare;
                                           all.heard |= reply.heard;
                                         });
  all.can_spare &= asked.status.ok();
  return all;
}

// A replica of one of its groups is best, as it has some of the blocks on its own disk.
void WorkerGroup::find_stand_in(NodeId silent, worker::StartLaunch& message) {
  std::erase(message.nodes, silent);
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> choices;
  for (std::size_t group = 0; group < nodes_by_group_.size(); ++group)
    if (nodes_by_group_[group] == silent)
      std::ranges::copy(map_->groups[group], std::back_inserter(choices));
  const auto replica = std::ranges::find_first_of(choices, message.nodes);
  const NodeId node = replica != choices.end() ? *replica : message.nodes.front();
  std::ranges::replace(nodes_by_group_, silent, node);
  snapshot_.move_homes(silent, node);
  incarnations_.starts.erase(silent);
  needed_.insert(node);
  stand_ins_.push_back({silent, node});
  message.stand_ins = stand_ins_;
}

void WorkerGroup::note_writes(const Outcome& outcome) {
  written_ = outcome.arrays_written;
  for (const GroupId group : outcome.groups_written) needed_.insert(node_for(group));
}

Outcome WorkerGroup::write(const Operation::Writes& writes, std::uint32_t step) {
  Outcome outcome = launch(worker::Idle{}, {}, {}, step);
  std::uint64_t sent = 0;
  deliver(writes.blocks, sent, outcome);
  for (std::size_t k = 0; writes.more && k < writes.more->batches() && outcome.status.ok(); ++k) {
    Result<KeptWrites::Batch> batch = writes.more->batch(k);
    if (!batch.ok()) return {.status = batch.status()};
    deliver(std::move(*batch), sent, outcome);
  }
  return outcome;
}

void WorkerGroup::deliver(KeptWrites::Batch writes, std::uint64_t& sent, Outcome& outcome) {
  auto messages =
      address_writes(std::move(writes), snapshot_, {snapshot_.spec().id, launches_ - 1}, outcome);
  note_writes(outcome);
  const ProgramId program = incarnations().program;
  for (std::size_t next = 0; next < messages.size() && outcome.status.ok();) {
    std::vector<net::Request> requests;
    for (std::size_t bytes = 0; next < messages.size() && bytes < kBytesPerRound; ++next) {
      messages[next].second.id = sent++;
      requests.push_back(net::request({messages[next].first, program}, messages[next].second));
      bytes += size_of(requests.back().payload);
    }
    outcome.add(call_each<Nothing>(std::move(requests), [](std::size_t, Nothing, Outcome&) {}));
  }
}

// The results are written as increments and the reads go unreported, so that if another program
// changes the elements, the step is replayed and doesn't fail.
Outcome WorkerGroup::add(const Operation::Sums& sums, std::uint32_t step) {
  if (snapshot_.array(sums.slot) == nullptr) return {.status = workspace::dead_handle()};
  const workspace::OpenArray& array = *snapshot_.array(sums.slot);
  Boxes boxes;
  for (const auto& [block, elements] : sums.terms)
    boxes.push_back(worker::BlockBox::whole(array, block));
  Operation::Writes writes;
  const Outcome outcome = read(sums.slot, boxes, [&](const worker::BlockBox& box, Bytes contents) {
    const BlockNumber block = box.block;
    workspace::BlockWrites& changes =
        writes.blocks.emplace_back(workspace::BlockWrites{sums.slot, block});
    for (const auto& [offset, terms] : sums.terms.at(block)) {
      const detail::Bits before = array.load(contents.data(), offset);
      add_difference(array.spec.type, before, add_in_turn(array.spec.type, before, terms), offset,
                     changes.increments);
    }
  });
  return outcome.status.ok() ? write(writes, step) : outcome;
}

Outcome WorkerGroup::read(Slot slot, const Boxes& boxes, const TakeBox& take) {
  const workspace::OpenArray* array = snapshot_.array(slot);
  if (array == nullptr) return {.status = workspace::dead_handle()};
  const auto bytes_in = [&](const worker::BlockBox& box) {
    return static_cast<std::size_t>(box.lattice().size()) * array->element_size;
  };
  std::set<NodeId> homes;
  for (const worker::BlockBox& box : boxes)
    homes.insert(node_for(array->layout.group_of(box.block)));
  Outcome outcome = enrol(homes);
  const ProgramId program = incarnations().program;
  for (std::span rest(boxes); !rest.empty() && outcome.status.ok();) {
    std::size_t count = 0;
    for (std::size_t bytes = 0;
         count < std::min(rest.size(), kMostBoxesInRound) && bytes < kBytesPerRound; ++count) {
      bytes += bytes_in(rest[count]);
      outcome.read[array->spec.id].add(rest[count].block);
    }
    const auto messages = address_reads(*array, rest.first(count));
    rest = rest.subspan(count);
    std::vector<net::Request> requests;
    requests.reserve(messages.size());
    for (const auto& [node, message] : messages)
      requests.push_back(net::request({node, program}, message));
    outcome.add(call_each<worker::ReadBoxes::Reply>(
        std::move(requests), [&](std::size_t position, const auto& parts, Outcome&) {
          const Boxes& asked = messages[position].second.boxes;
          for (std::size_t k = 0; k < asked.size(); ++k) {
            const std::size_t size = bytes_in(asked[k]);
            const bool is_given = k < parts.size() && parts[k].size() == size;
            take(asked[k], (is_given ? parts[k] : workspace::zero_block(size)).bytes());
          }
        }));
  }
  return outcome;
}

// Each message is for one group.
std::vector<std::pair<NodeId, worker::ReadBoxes>> WorkerGroup::address_reads(
    const workspace::OpenArray& array, std::span<const worker::BlockBox> boxes) const {
  std::vector<std::pair<NodeId, worker::ReadBoxes>> messages;
  std::map<GroupId, std::size_t> latest;
  for (const worker::BlockBox& box : boxes) {
    const GroupId group = array.layout.group_of(box.block);
    auto [position, is_new] = latest.try_emplace(group, messages.size());
    if (is_new || messages[position->second].second.boxes.size() * array.shape.bytes() >=
                      kBlockBytesPerRead) {
      position->second = messages.size();
      worker::ReadBoxes message{.after = {snapshot_.spec().id, launches_}, .slot = array.spec.slot};
      if (const workspace::Home* home = snapshot_.home_of(group); home && launches_ == 0)
        message.spec = {.arrays = {array.spec}, .homes = {{group, *home}}};
      messages.emplace_back(node_for(group), std::move(message));
    }
    messages[position->second].second.boxes.push_back(box);
  }
  return messages;
}

Outcome WorkerGroup::save(worker::SaveStep request, const std::set<GroupId>& groups,
                          worker::SaveStep::Reply& gathered) {
  std::set<NodeId> homes;
  for (const GroupId group : groups) homes.insert(node_for(group));
  request.after.workspace = snapshot_.spec().id;
  return call_each<worker::SaveStep::Reply>(requests_for(homes, incarnations().program, request),
                                            [&](std::size_t, auto reply, Outcome&) {
                                              gathered.staged.merge(reply.staged);
                                              worker::add_to(gathered.depends_on, reply.depends_on);
                                            });
}

template <class Reply>
Outcome WorkerGroup::call_each(std::vector<net::Request> requests,
                               std::function<void(std::size_t, Reply, Outcome&)> take,
                               MonitoredCalls::Terms terms) {
  if (requests.empty()) return {};
  std::vector<NodeId> nodes;
  nodes.reserve(requests.size());
  for (const net::Request& request : requests) nodes.push_back(request.to.node);
  Outcome outcome;
  if (terms.nodes.empty()) terms.nodes = nodes;
  if (!terms.grace)
    terms.grace = [this, began = program_.connection->loop().now()](NodeId node, Duration) {
      return grace(node, began);
    };
  terms.patience = patience();
  terms.chosen = chosen_;
  const std::optional<NodeId> silent = program_.calls.call_each(
      std::move(requests), terms, [&](std::size_t position, Result<Buffer> bytes) {
        Result<Reply> reply = net::parse<Reply>(std::move(bytes));
        reply.ok() ? take(position, std::move(*reply), outcome)
                   : outcome.add({.status = reply.status(), .suspect = nodes[position]});
        return outcome.status.ok();
      });
  if (silent) return program_.workers.note_silence(*silent);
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
