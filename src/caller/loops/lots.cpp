#include "caller/loops/lots.hpp"

#include <absl/cleanup/cleanup.h>

#include "caller/history/recorder.hpp"
#include "caller/loops/lot_dealer.hpp"
#include "caller/loops/rounds.hpp"
#include "process_state/globals/heap.hpp"
#include "store/catalog/placement.hpp"
#include "worker/failed_check.hpp"

namespace tarn::loops {
namespace {

using worker::Outcome;

// All of a step's layers stay on the disks until it ends.
constexpr std::size_t kMostLayersInStep = 8;
std::atomic<std::uint64_t> runs = 0;

Time now_in(const Program& program) { return program.connection->loop().now(); }

void describe_inputs(const WorkerGroup& workers, worker::LotPass& pass) {
  for (const workspace::ArraySpec& array : workers.snapshot().spec().arrays) {
    const auto version = workers.versions().find(array.id);
    if (version == workers.versions().end()) continue;
    if (version->second && version->second->layer.has(array.slot)) {
      pass.adopted.emplace_back(version->second->layer).slots = {array.slot};
    } else {
      pass.at_homes.insert(array.slot);
    }
  }
}

}  // namespace

LoopInLots::LoopInLots(WorkerGroup& workers, const Operation& operation,
                       const worker::LaunchedLoop& loop, const std::set<NodeId>& runners,
                       std::uint32_t step, bool serial)
    : workers_(workers),
      operation_(operation),
      loop_(loop),
      runners_(runners),
      step_(step),
      sweeps_(loop.stencil ? std::get<Operation::Loop>(operation.kind).sweeps : 1) {
  if (!operation.lots || serial) return;
  std::shared_ptr<LotWork>& work = *operation.lots;
  resumes_ = work && work->holds_for(loop.layout, workers.versions());
  if (resumes_) {
    choice_ = (work->pass ? work->pass->output : work->done)->layer.cut;
    return;
  }
  if (work && work->done) work->done->lasts = false;  // Nor then does anything that has read it.
  work = nullptr;
  std::size_t element_bytes = loop.stencil ? 0 : sizeof(double);
  for (std::size_t k = 0; loop.stencil && k < loop.stencil->swept; ++k) {
    const workspace::OpenArray* array = workers.snapshot().array(loop.stencil->arrays[k]);
    if (array == nullptr || array->spec.is_transient()) return;
    element_bytes += array->element_size;
  }
  choice_ = program_.lots.choose(
      operation, loop.layout,
      {element_bytes, runners.size(), program_.workers.last_losses(), now_in(program_)});
  if (choice_ && (workers.transactions().layers() >= kMostLayersInStep ||
                  program_.arrays.slots() > workspace::Layer::kMostSlots))
    choice_.reset();
  // Lots would fetch most of their blocks from homes, and wait for the slowest more than homes do.
  if (!choice_ || !loop.stencil || program_.lots.is_forced()) return;
  const bool is_at_homes = std::ranges::any_of(
      std::span(loop.stencil->arrays).first(loop.stencil->swept), [&](detail::Slot slot) {
        const auto version = workers.versions().find(workers.snapshot().array(slot)->spec.id);
        return version != workers.versions().end() && !version->second;
      });
  if (!is_at_homes) return;
  choice_.reset();
  needs_new_workspace_ = workers.fresh_start != nullptr && workers.fresh_start->is_step_empty;
}

Outcome LoopInLots::run() {
  const globals::heap::Untracked untracked;
  std::shared_ptr<LotWork>& work = *operation_.lots;
  if (!resumes_) {
    work = std::make_shared<LotWork>(LotWork{loop_.layout, workers_.versions()});
  }
  run_ = ++runs;
  // Those that are no homes take part too, or nothing would show that they are quick again.
  nodes_ = workers_.homes().nodes();
  for (const NodeId node : fit_nodes(program_, workers_.map())) nodes_.insert(node);
  const absl::Cleanup end_run = [this] {
    const Incarnations enrolled = workers_.incarnations();
    for (const auto& [node, start] : enrolled.starts) nodes_.insert(node);
    if (enrolled.starts.empty()) return;
    program_.connection->tell_each(requests_for(nodes_, enrolled.program, worker::EndLots{run_}));
  };
  if (work->sweeps < sweeps_) {
    // The homes serve their blocks in this turn.
    worker::LotPass pass;
    Outcome outcome = workers_.take_turn(runners_, step_, [&](worker::StartLaunch message) {
      pass.launch = message;
      return run_rounds(workers_, std::move(message));
    });
    if (outcome.status.ok()) outcome = run_passes(std::move(pass), sweeps_ - work->sweeps);
    if (!outcome.status.ok()) {
      if (work && !work->pass && !work->done) work = nullptr;
      workers_.note_failure();
      return outcome;
    }
  }
  return adopt();
}

Outcome LoopInLots::run_passes(worker::LotPass pass, Index left) {
  LotWork& work = **operation_.lots;
  worker::StartLaunch& launch = pass.launch;
  launch.briefing = {workers_.snapshot().spec(), workers_.homes()};
  launch.nodes.clear();
  launch.closes.clear();
  launch.job = operation_.job;
  launch.job.watched_after = -1;
  describe_inputs(workers_, pass);
  worker::LaunchedLoop loop = loop_;
  loop.save.reset();

  worker::LotPassRef run{run_};
  Outcome loss;
  std::map<NodeId, double> finished;
  const Time began = now_in(program_);
  for (; left > 0; ++pass.number) {
    const bool is_whole = !work.pass;
    const Index depth = loop.stencil ? std::min(loop_.stencil->depth, left) : 1;
    if (Status status = is_whole ? begin_pass(depth, depth == left) : Status{}; !status.ok())
      return {.status = status};
    if (loop.stencil) loop.stencil->depth = work.pass->depth;
    launch.kind = loop;
    pass.output = work.pass->output->layer;
    pass.output.slots.clear();
    pass.output.checksums.clear();
    if (work.done) pass.previous = work.done->layer;

    const Time pass_began = now_in(program_);
    DealtPass dealt = deal_lots(workers_, run, pass, nodes_, work);
    Outcome& outcome = dealt.outcome;
    history::note_launch(pass_began, std::exchange(outcome.parts, {}),
                         dealt.is_unfit || !outcome.status.ok());
    if (dealt.is_unfit || outcome.status.code == Code::kNoSpace) return give_way_to_homes();
    if (loss.status.ok()) loss = std::move(dealt.loss);
    if (!outcome.status.ok() || (!loss.status.ok() && !work.lasts())) {
      if (outcome.status.ok()) outcome = std::move(loss);
      if (outcome.suspect) program_.workers.note_fault(outcome.status, *outcome.suspect);
      if (outcome.status.code == Code::kSnapshotLost) program_.lots.doubt_layers();
      return std::move(outcome);
    }
    if (is_whole && loop.stencil) finished = std::move(dealt.work);

    LotWork::Pass done = *std::exchange(work.pass, std::nullopt);
    if (done.blocks != layout::Layout(loop.layout).block_count() ||
        std::cmp_not_equal(done.outcome.iterations, layout::Layout(loop.layout).size()))
      return {.status =
                  worker::failed_check("lots ran {} iterations in {} blocks, which is not all",
                                       done.outcome.iterations, done.blocks)};
    for (const placement::LotRecord& record : done.records)
      done.output->layer.tries.push_back(record.accepted.value());
    if (work.done) work.done->transaction->abandon();
    work.done = std::move(done.output);
    work.outcome.append(std::move(done.outcome));
    work.sweeps += done.depth;
    left -= done.depth;
    work.done->lasts = work.lasts();
  }
  const auto health = program_.health.view();
  for (auto& [node, blocks] : finished) blocks /= health->size_of(node);
  if (!catalog::on_one_machine(workers_.map()))
    program_.lots.note_work(finished, false, now_in(program_) - began, now_in(program_));
  if (loss.suspect) program_.workers.note_fault(loss.status, *loss.suspect);
  return loss;
}

// A pass that another will replace has a transaction of its own, so that its blobs can be freed.
Status LoopInLots::begin_pass(Index depth, bool is_last) {
  const std::vector<GroupId> groups = layout::Layout(loop_.layout).groups();
  const std::shared_ptr<EarlyTransaction> transaction =
      is_last ? workers_.transactions().open_for_lots(groups)
              : EarlyTransaction::begin(program_, groups.front(), "");
  if (!transaction) return fault(Code::kBusy, "a transaction could not be begun");
  const workspace::Layer layer{transaction->id(), transaction->add_layer(groups), *choice_};
  (*operation_.lots)->pass = {std::make_shared<StoredLayer>(StoredLayer{layer, transaction}), depth,
                              std::vector<placement::LotRecord>(layer.cut.count(loop_.layout))};
  return {};
}

Outcome LoopInLots::adopt() {
  LotWork& work = **operation_.lots;
  const workspace::Layer& layer = work.done->layer;
  const layout::Layout layout(loop_.layout);
  Outcome outcome = workers_.launch(worker::Idle{}, runners_, {}, step_);
  std::set<NodeId> homes;
  for (const GroupId group : layout.groups()) workers_.homes().add_nodes_of(group, homes);
  const worker::AdoptLayer request{workers_.ref_to(workers_.next_launch() - 1), run_, layer};
  std::uint64_t adopted = 0;
  if (outcome.status.ok()) {
    outcome = workers_.call_each<std::uint64_t>(
        requests_for(homes, workers_.incarnations().program, request),
        [&](std::size_t, std::uint64_t count, Outcome&) { adopted += count; });
  }
  if (const std::uint64_t blocks = layout.block_count() * layer.slots.size();
      outcome.status.ok() && adopted != blocks)
    outcome.status = worker::failed_check("homes adopted {} blocks, of {}", adopted, blocks);
  if (!outcome.status.ok()) {
    workers_.note_failure();
    return outcome;
  }
  outcome = work.outcome;
  outcome.is_as_before = std::exchange(work.was_adopted, true);
  for (const ArrayId array : outcome.arrays_written)
    outcome.overwritten[array].add(0, layout.block_count());
  workers_.note_writes(outcome, work.done);
  return outcome;
}

// Tries that were called off may have printed or failed too, and only new workers are free of that.
Outcome LoopInLots::give_way_to_homes() {
  const std::shared_ptr<LotWork> work = std::exchange(*operation_.lots, nullptr);
  work->pass->output->transaction->abandon();
  if (work->done) work->done->transaction->abandon();
  program_.lots.rule_out(operation_.job.kernel);
  program_.workers.stop();
  return {.status = {Code::kBusy, "its loop can't run in lots", Reason::kWorkersReplaced}};
}

}  // namespace tarn::loops
