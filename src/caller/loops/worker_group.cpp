#include "caller/loops/worker_group.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/exact/own_arithmetic.hpp"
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

workspace::WorkspaceSpec spec_for(const Arrays::Census& arrays, const store::Snapshot& snapshot,
                                  const ChosenHomes& homes) {
  workspace::WorkspaceSpec spec{.id = ++workspaces};
  auto indices = snapshot.index;
  for (const auto& [slot, array] : arrays.live) {
    spec.arrays.push_back(array->spec);
    // The snapshot has every group of the others, so none of those is read at this index.
    if (array->spec.is_transient())
      for (const GroupId group : array->groups) indices.try_emplace(group, 0);
  }
  for (const auto& [group, index] : indices)
    spec.homes.emplace_back(group, workspace::Home{homes.nodes.at(number(group)), index});
  for (const auto& [place, node, first, end] : homes.in_tier.guests) {
    const auto group = static_cast<GroupId>(homes.tier.first + place);
    const auto slices = static_cast<layout::Slices>((1U << end) - (1U << first));
    spec.guests.push_back({group, slices, {node, indices[group]}});
  }
  return spec;
}

}  // namespace

WorkerGroup::WorkerGroup(Program& program, const Arrays::Census& arrays,
                         const store::Snapshot& snapshot, const std::vector<NodeId>& leaders,
                         Duration least_patience)
    : program_(program),
      chosen_(program.connection->loop().now()),
      map_(program.connection->map()),
      first_homes_(choose_homes(program, *map_, leaders, arrays, snapshot)),
      nodes_by_group_(first_homes_.nodes),
      snapshot_(spec_for(arrays, snapshot, first_homes_)),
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
  for (const auto& [node, start] : incarnations_.starts) nodes.push_back(node);
  for (const worker::StandIn& stand_in : stand_ins_) nodes.push_back(stand_in.silent);
  std::ranges::sort(nodes);
  Closings::Closing closing{snapshot_.spec().id, incarnations_.program, std::move(nodes)};
  const Duration age = program_.connection->loop().now() - made_;
  if (has_failed_ || age > kLongestPutOff) {
    std::set<GroupId> groups;
    for (const auto& [group, home] : snapshot_.spec().homes) groups.insert(group);
    transactions_.abandon(groups);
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
  return !stand_ins_.empty() || can_improve_on(first_homes_, program_, *map_, leaders);
}

Duration WorkerGroup::patience() const {
  return std::max({least_patience_, program_.calls.patience(),
                   std::min(stake_.load(), recovery::kLongestSilence)});
}

Duration WorkerGroup::grace(NodeId node, Time began) const {
  const Duration spent = stake_.load() + (program_.connection->loop().now() - began);
  const auto health = program_.health.view();
  if (!health->is_unfit(node)) return recovery::grace_if_silent(spent);
  if (health->hardly_works(node)) return recovery::grace_if_crawling(spent);
  const exact::OwnArithmetic own_arithmetic;
  return recovery::grace_if_slow(spent, health->speed_of(node), program_.health.last_spell());
}

NodeId WorkerGroup::node_for(GroupId group, layout::Slices slice) const {
  for (const workspace::Guest& guest : workspace::guests_in(snapshot_.guests(), group))
    if ((guest.slices & slice) != 0) return guest.home.node;
  const std::lock_guard lock(mutex_);
  return nodes_by_group_[number(group) % nodes_by_group_.size()];
}

NodeId WorkerGroup::node_for(const layout::Layout& layout, BlockNumber block) const {
  return node_for(layout.group_of(block), snapshot_.guests().empty() ? 0 : layout.slice_of(block));
}

void WorkerGroup::add_homes_of(GroupId group, std::set<NodeId>& nodes) const {
  nodes.insert(node_for(group));
  for (const workspace::Guest& guest : workspace::guests_in(snapshot_.guests(), group))
    nodes.insert(guest.home.node);
}

std::optional<worker::SavePlan> WorkerGroup::plan_save(const catalog::LayoutSpec& loop,
                                                       bool ends_step) {
  const std::optional<CallId> transaction = transactions_.open(layout::Layout(loop).groups());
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
    return run_rounds(*this, std::move(message));
  });
}

Outcome WorkerGroup::take_turn(const std::set<NodeId>& runners, std::uint32_t step,
                               absl::FunctionRef<Outcome(worker::StartLaunch)> run) {
  std::set<NodeId> nodes = runners;
  for (const auto& [group, home] : snapshot_.spec().homes) add_homes_of(group, nodes);
  const std::size_t briefed = launches_ == 0 ? 0 : incarnations().starts.size();
  if (Outcome started = enrol(nodes); !started.status.ok()) return started;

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
      {},
      {},
      stand_ins_};
  const auto closings = program_.closings.take(incarnations().program, message.nodes);
  for (const Closings::Closing& closing : closings) message.closes.push_back(closing.workspace);
  Outcome outcome = run(std::move(message));
  if (outcome.has_spilled || outcome.status.code == Code::kCannotSpill)
    program_.workers.note_spill();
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
    std::set all(nodes_by_group_.begin(), nodes_by_group_.end());
    for (const workspace::Guest& guest : snapshot_.guests()) all.insert(guest.home.node);
    const std::vector nodes(all.begin(), all.end());
    Incarnations asked = incarnations();  // They need not join the workspace.
    if (Outcome started = program_.workers.enrol(all, asked); !started.status.ok()) return started;
    using Reply = worker::StampFiles::Reply;
    return call_each<Reply>(
        requests_for(nodes, asked.program, request),
        [&](std::size_t k, Reply files, Outcome&) { found[nodes[k]] = std::move(files); });
  });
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
  for (const GroupId group : outcome.groups_written) add_homes_of(group, needed_);
}

Outcome WorkerGroup::save(worker::SaveStep request, const std::set<GroupId>& groups,
                          worker::SaveStep::Reply& gathered) {
  std::set<NodeId> homes;
  for (const GroupId group : groups) add_homes_of(group, homes);
  request.after.workspace = snapshot_.spec().id;
  return call_each<worker::SaveStep::Reply>(requests_for(homes, incarnations().program, request),
                                            [&](std::size_t, auto reply, Outcome&) {
                                              for (auto& [group, staged] : reply.staged)
                                                gathered.staged[group].add(std::move(staged));
                                              worker::add_to(gathered.depends_on, reply.depends_on);
                                            });
}

Outcome WorkerGroup::call_for_bytes(std::vector<net::Request> requests, const TakeBytes& take,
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
  program_.workers.meter().begin_work(stake_);
  const absl::Cleanup at_end = [&] { program_.workers.meter().end_work(); };
  const std::optional<NodeId> silent = program_.calls.call_each(
      std::move(requests), terms, [&](std::size_t position, Result<Buffer> bytes) {
        if (Status status = take(position, std::move(bytes), outcome); !status.ok())
          outcome.add({.status = std::move(status), .suspect = nodes[position]});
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
