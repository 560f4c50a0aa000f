#include "worker/service/lots.hpp"

#include "worker/service/service.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

// After a loss, the next workspace adopts the same layer, and finds it in memory.
constexpr Duration kPagesLast = std::chrono::seconds(3);

bool is_sound(const LotPass& pass, const workspace::Snapshot& snapshot) {
  const auto fits = [&](const workspace::Layer& layer) { return layer.fits(snapshot); };
  return std::holds_alternative<LaunchedLoop>(pass.launch.kind) && fits(pass.output) &&
         (!pass.previous || fits(*pass.previous)) && std::ranges::all_of(pass.adopted, fits);
}

Result<std::uint64_t> adopt_blocks(Launch& launch, const workspace::Layer& layer,
                                   LayerPages& pages) {
  const NodeId self = launch.host().self.node;
  workspace::SliceWrites writes(launch.workspace(), self, launch.message().turn);
  std::uint64_t count = 0;
  for (const Slot slot : layer.slots) {
    const workspace::OpenArray& array = launch.array(slot);
    for (const detail::Stretch& stretch :
         launch.workspace().homes().blocks_on(self, array.layout)) {
      for (Index k = 0; k < stretch.count; ++k, ++count) {
        const BlockNumber block = array.layout.block_at(stretch.at(k));
        const auto draft = writes.draft({slot, block});
        if (!draft.ok()) return draft.status();
        (*draft)->adopt(pages.accepted(layer, array, block));
      }
    }
  }
  return count;
}

}  // namespace

LotService::LotService(Service& service) : service_(service) {
  service.serve_when_connected<JoinLots>(std::bind_front(&LotService::join, this));
  service.serve<RunLot>(std::bind_front(&LotService::run, this));
  service.serve<EndLots>(std::bind_front(&LotService::end, this));
  service.serve_in_launch<AdoptLayer>(std::bind_front(&LotService::adopt, this));
  service.serve<AwaitLots>([this](const AwaitLots& request, Done<> done) {
    Run* const run = find(request.run);
    if (run == nullptr || request.pass < run->passes_ended) return done(Nothing{});
    run->awaiting.push_back(std::move(done));
    service_.host().loop.after(Overrun::kBetweenLooks, [this, id = request.run] {
      if (Run* const same = find(id)) answer_awaiting(*same);
    });
  });
}

LotService::Run* LotService::find(std::uint64_t id) {
  if (ended_.contains(id)) return nullptr;
  Run& run = runs_[id];
  if (!run.pages) run.pages = latest_pages_.lock();
  if (!run.pages) latest_pages_ = run.pages = std::make_shared<LayerPages>(service_.host().cache);
  return &run;
}

void LotService::join(JoinLots request, const Done<>& done) {
  Run* const run = find(request.ref.run);
  const StartLaunch& launch = request.pass.launch;
  if (run == nullptr || request.pass.number < run->passes_ended || !launch.briefing)
    return done(no_longer_here());
  if (run->pass && run->pass->joining >= request.ref.joining) return done(Nothing{});
  run->passes_ended = request.pass.number;
  end_tries(*run);
  std::vector<workspace::Layer> layers = request.pass.adopted;
  layers.push_back(request.pass.output);
  if (request.pass.previous) layers.push_back(*request.pass.previous);
  run->pages->keep_only(layers);
  const OpenWorkspace* home = service_.workspaces().find(launch.ref());
  auto inputs =
      std::make_shared<LotInputs>(service_.host(), std::move(request.pass),
                                  home != nullptr ? home->workspace : nullptr, run->pages);
  if (!is_sound(inputs->pass(), inputs->snapshot()))
    return done(fault(Code::kInvalid, "a worker was given lots of arrays that it doesn't have"));
  run->pass = std::make_shared<Pass>(
      Pass{std::move(inputs), request.ref.joining, std::make_shared<Timesheet>(service_.host())});
  run->pass->timesheet->begin_save();
  done(Nothing{});
}

void LotService::run(const RunLot& order, Done<Receipt> done) {
  const auto found = runs_.find(order.ref.run);
  const std::shared_ptr<Pass> pass = found != runs_.end() ? found->second.pass : nullptr;
  if (!pass || pass->joining != order.ref.joining) return done(no_longer_here());
  const std::uint64_t key = std::uint64_t{order.lot} << 8 | order.lot_try;
  if (order.calls_off) {
    if (const auto lot = pass->unanswered.extract(key)) lot.mapped()->call_off();
    return done(Receipt{});
  }
  done = pass->answers.admit(key, std::move(done));
  if (!done) return;
  const auto answer = [key, weak = std::weak_ptr(pass), done = std::move(done)](Receipt receipt) {
    if (const std::shared_ptr<Pass> alive = weak.lock()) {
      for (const history::Part& part : receipt.outcome.parts) alive->iterations += part.work;
      receipt.outcome.parts = {alive->timesheet->part_in_lots(alive->iterations)};
      alive->unanswered.erase(key);
    }
    done(std::move(receipt));
  };
  pass->waiting.push_back(pass->unanswered[key] =
                              std::make_shared<Lot>(service_, pass->inputs, order, answer));
  start_next(pass);
}

void LotService::start_next(const std::shared_ptr<Pass>& pass) {
  if (pass->waiting.empty() || std::exchange(pass->is_starting, true)) return;
  const std::shared_ptr<Lot> lot = std::move(pass->waiting.front());
  pass->waiting.pop_front();
  // Another loop has set up its own globals, so the news that this one has ended is on its way.
  if (pass->has_started && !statics::are_set_up(pass->inputs->pass().launch)) lot->call_off();
  lot->start([this, pass] {
    pass->has_started = statics::are_set_up(pass->inputs->pass().launch) || pass->has_started;
    pass->is_starting = false;
    start_next(pass);
  });
}

void LotService::end(const EndLots& request, const Done<>& done) {
  Run* const run = find(request.run);
  if (run != nullptr && (!request.pass || *request.pass >= run->passes_ended)) {
    end_tries(*run);
    answer_awaiting(*run);
    if (request.pass) {
      run->passes_ended = *request.pass + 1;
    } else {
      service_.host().loop.after(kPagesLast, [pages = run->pages] {});
      runs_.erase(request.run);
      ended_.add(request.run);
    }
  }
  done(Nothing{});
}

void LotService::answer_awaiting(Run& run) {
  for (const Done<>& asker : std::exchange(run.awaiting, {})) asker(Nothing{});
}

void LotService::end_tries(Run& run) {
  const std::shared_ptr<Pass> pass = std::move(run.pass);
  if (!pass) return;
  pass->inputs->close();
  for (const auto& [key, lot] : std::exchange(pass->unanswered, {})) lot->call_off();
  pass->timesheet->end_lots();
}

void LotService::adopt(const std::shared_ptr<Launch>& launch, AdoptLayer request,
                       Done<std::uint64_t> done) {
  Run* const run = find(request.run);
  if (run == nullptr || launch->runs_bodies() || !request.layer.fits(launch->workspace()))
    return done(no_longer_here());
  done = run->adoption.admit(0, std::move(done));
  if (!done) return;
  end_tries(*run);
  const auto result = std::make_shared<Result<std::uint64_t>>(std::uint64_t{0});
  service_.host().loop.offload(
      [launch, result, layer = std::move(request.layer), pages = run->pages] {
        pages->keep_only({layer});
        *result = adopt_blocks(*launch, layer, *pages);
      },
      [result, done = service_.begin_transfer(request.launch, std::move(done))] { done(*result); });
}

std::vector<std::uint64_t> LotService::workspaces_under(std::uint64_t workspace,
                                                        std::optional<NodeId>& awaited) const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, run] : runs_) {
    if (!run.pass || run.pass->inputs->pass().launch.workspace != workspace) continue;
    awaited = run.pass->inputs->awaited();
    for (const auto& [key, lot] : run.pass->unanswered) ids.push_back(lot->workspace());
  }
  return ids;
}

}  // namespace tarn::worker
