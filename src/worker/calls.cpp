#include "worker/calls.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

using Kind = placement::Choice::Kind;

constexpr std::size_t kBatchCalls = 256;
constexpr std::size_t kBatchBytes = std::size_t{256} << 10;
constexpr double kBatchWorkNs = 4e6;
constexpr double kLongCallNs = 2000;
constexpr double kMostWorkAwaitedNs = 250e6;
constexpr double kFewestCallsPerNode = 4;  // Under way, however long they are.

}  // namespace

std::byte* Calls::place(const detail::Kernel& kernel, const detail::Anchor& anchor,
                        std::size_t size, const void* return_address) {
  run_.check_may_wait();
  const View& view = run_.checked_view(anchor.slot, anchor.index);
  run_.check_size("a call's arguments", size);
  const BlockNumber block = view.array->layout.place_of(anchor.index).block;
  if (run_.is_scouting())
    run_.scout({anchor.slot, true}, block, view.array->layout.shifted_place_of(anchor.index),
               return_address);
  Reads::Route& route = run_.reads().route(view, block);
  Site& site = site_of(kernel, anchor.source, size);
  if (!run_.ambient().may_move()) {
    count(site, {Kind::kHere}, size);
    run_.begin_call(*site.estimates);
    return nullptr;
  }
  if (const Party* party = run_.visitor_to({anchor.slot, block})) {
    const NodeId self = run_.launch().host().self.node;
    const Kind at_origin = route.home == self ? Kind::kHere : Kind::kCopy;
    const Kind elsewhere = route.home == self ? Kind::kShip : Kind::kShipToCopy;
    count(site, {party->visits().origin == self ? at_origin : elsewhere},
          sizeof(RunVisits::Visitor));
    shipping_ = nullptr;
    visitors_call_.resize(size);
    return visitors_call_.data();
  }
  const placement::Choice choice =
      run_.model().choose(*site.estimates, route.use,
                          {.owner = route.home,
                           .block_key = key_of(view, block),
                           .block_bytes = view.array->shape.bytes(),
                           .bytes = size,
                           .block_is_here = route.kept || view.find(block) != nullptr,
                           .blocks = view.array->layout.block_count(),
                           .is_left_over = run_.visits().leaves_piece()});
  count(site, choice, size);
  const bool stays = choice.node == run_.launch().host().self.node;
  const bool copies = choice.kind == Kind::kCopy || choice.kind == Kind::kShipToCopy;
  // A long call is queued even here, so that it runs with the others that name its block.
  const bool is_long = site.estimates->body_ns.measured() &&
                       site.estimates->body_ns.value() > kLongCallNs + static_cast<double>(size);
  if (choice.kind == Kind::kFetch) {
    run_.begin_fetching_call(*site.estimates, anchor, size);
    return nullptr;
  }
  if (stays && (!is_long || run_.launch().pieces() == nullptr)) {
    if (copies) run_.reads().copy(view, block);
    run_.begin_call(*site.estimates);
    return nullptr;
  }

  Batch& batch = site.batches[choice.node];
  batch.site = &site;
  batch.node = choice.node;
  batch.is_urgent |= run_.is_in_shipped_call();
  batch.load_ns += site.estimates->body_ns.value();
  run_.model().assign(choice.node, site.estimates->body_ns.value());
  shipping_ = &batch;
  return batch.records.begin({.size = static_cast<std::uint32_t>(size),
                              .slot = anchor.slot,
                              .block = static_cast<std::uint32_t>(block),
                              .copies = copies});
}

const std::byte* Calls::ship() {
  if (shipping_ == nullptr)
    return run_.call_here(*last_site_->kernel, *last_site_->estimates, visitors_call_);
  Batch& batch = *shipping_;
  run_.export_writes(batch.records);
  if (batch.fibers.count() + 1 >= kBatchCalls ||
      batch.records.size() + result_bytes(batch) >= kBatchBytes || batch.load_ns >= kBatchWorkNs)
    full_ = &batch;
  return run_.take_result(CallRecord(static_cast<const std::byte*>(run_.suspend(batch.fibers))));
}

Calls::Site& Calls::site_of(const detail::Kernel& kernel, const detail::SourceLine& source,
                            std::size_t size) {
  const int size_class = placement::size_class(size);
  if (last_site_ != nullptr && last_site_->kernel == &kernel &&
      last_site_->size_class == size_class)
    return *last_site_;
  Site& site = sites_[{&kernel, size_class}];
  if (site.kernel == nullptr)
    site = {&kernel, size_class, address_of(kernel), source, &run_.executor().site(kernel, size)};
  last_site_ = &site;
  return site;
}

void Calls::count(Site& site, const placement::Choice& choice, std::size_t size) {
  SiteReport& report = site.report;
  if (choice.kind == Kind::kShip || choice.kind == Kind::kShipToCopy) {
    ++(choice.kind == Kind::kShip ? report.shipped : report.shipped_to_copy);
    report.bytes_shipped += size;
  } else {
    ++(choice.kind == Kind::kHere ? report.here : report.fetched);
  }
  report.priced += choice.ship_ns > 0 ? 1 : 0;
  report.ship_ns += choice.ship_ns;
  report.fetch_ns += choice.fetch_ns;
}

void Calls::begin_slice() {
  const Launch& launch = run_.launch();
  run_.model().observe(launch.pieces() != nullptr ? launch.pieces()->progress() : 0.5,
                       static_cast<double>(launch.host().backlog_ns));
}

bool Calls::has_enough_under_way() const {
  if (last_site_ == nullptr) return false;
  const auto nodes = static_cast<double>(run_.launch().message().nodes.size());
  return run_.model().work_awaited_ns() >
         std::max(kMostWorkAwaitedNs,
                  kFewestCallsPerNode * nodes * last_site_->estimates->body_ns.value());
}

std::size_t Calls::result_bytes(const Batch& batch) {
  return batch.fibers.count() *
         static_cast<std::size_t>(batch.site->estimates->result_bytes.value());
}

// While iterations are held back, each reply lets a few start. Their calls wait for company, unless
// the node would run out of work, or batches would shrink to single calls.
bool Calls::send_all() {
  const bool more_will_come = run_.has_iterations_to_start();
  bool sent = false;
  for (auto& [kernel, site] : sites_) {
    for (auto& [node, batch] : site.batches) {
      if (batch.fibers.count() == 0 || (more_will_come && batch.requests > 0 && !batch.is_urgent))
        continue;
      send(batch);
      sent = true;
    }
  }
  return sent;
}

void Calls::send(Batch& batch) {
  const std::size_t reply_bytes = result_bytes(batch);
  ++batch.requests;
  const bool is_nested = std::exchange(batch.is_urgent, false);
  const RunCalls calls{run_.launch().ref(),  run_.launch().host().self.node,
                       batch.site->address,  static_cast<std::uint32_t>(batch.fibers.count()),
                       batch.records.take(), known_[{batch.node, is_nested}]};
  run_.exchange<RunCalls>(
      batch.node, calls,
      {std::move(batch.fibers), std::exchange(batch.load_ns, 0), calls.records.size(), reply_bytes},
      [this, &batch, is_nested, estimates = batch.site->estimates](RunCalls::Reply& reply) {
        --batch.requests;
        if (reply.given_up) {
          run_.launch().report(std::move(*reply.given_up));
          return Answers{};
        }
        if (reply.body_ns >= 0) estimates->body_ns.add(reply.body_ns);
        if (reply.reads >= 0) estimates->reads.add(reply.reads);
        estimates->result_bytes.add(static_cast<double>(
            reply.records.size() / reply.offsets.size()));  // NOLINT(bugprone-integer-division)
        for (const workspace::BlockKey& key : reply.read) run_.reads().note(key, is_nested);
        known_[{batch.node, is_nested}] = reply.known;
        return Answers{.values = std::move(reply.records), .offsets = std::move(reply.offsets)};
      });
}

void Calls::report(Outcome& outcome) {
  for (auto& [key, site] : sites_) {
    SiteReport report = std::exchange(site.report, {});
    report.body_ns = site.estimates->body_ns.value() * static_cast<double>(report.calls());
    report.reads = site.estimates->reads.value() * static_cast<double>(report.calls());
    std::string name = fmt::format("{}:{}", site.source.file, site.source.line);
    if (site.size_class > 0)
      name += fmt::format(", from {} bytes of arguments", placement::least_size(site.size_class));
    outcome.sites[name].add(report);
  }
}

}  // namespace tarn::worker
