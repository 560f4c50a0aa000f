#include "worker/calls.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kBatchCalls = 128;
constexpr std::size_t kBatchBytes = std::size_t{256} << 10;
constexpr double kBatchWorkNs = 2e6;
constexpr double kLongCallNs = 2000;

}  // namespace

Calls::~Calls() {
  for (auto& [kernel, site] : sites_)
    for (auto& [node, batch] : site.batches) run_.model().add_load(node, -batch.load_ns);
}

std::byte* Calls::place(const detail::Kernel& kernel, const detail::Anchor& anchor,
                        std::size_t size) {
  run_.check_may_wait();
  const View& view = run_.checked_view(anchor.slot, anchor.index);
  run_.check_size("a call's arguments", size);
  const BlockNumber block = view.array->layout.place_of(anchor.index).block;
  Reads::Route& route = run_.reads().route(view, block);
  Site& site = last_site_ != nullptr && last_site_->kernel == &kernel
                   ? *last_site_
                   : site_of(kernel, anchor.source);
  const cost::Choice choice = run_.model().choose(run_.loop(), *site.estimates,
                                                  {.owner = route.home,
                                                   .block_key = key_of(view, block),
                                                   .block_bytes = view.array->shape.bytes(),
                                                   .block_calls = ++route.calls,
                                                   .bytes = size,
                                                   .block_is_here = view.find(block) != nullptr});
  using Kind = cost::Choice::Kind;
  const bool stays = choice.node == run_.launch().host().self.node;
  if (stays) {
    ++(choice.kind == Kind::kHere ? site.report.here : site.report.fetched);
  } else {
    ++(choice.kind == Kind::kShip ? site.report.shipped : site.report.shipped_to_copy);
    site.report.bytes_shipped += size;
  }
  // A long call is queued even here, so that it runs with the others that name its block.
  const bool is_long = site.estimates->body_ns.measured() &&
                       site.estimates->body_ns.value() > kLongCallNs + static_cast<double>(size);
  if (stays && (choice.kind == Kind::kFetch || !is_long || run_.launch().pieces() == nullptr)) {
    if (choice.kind == Kind::kShipToCopy) run_.reads().copy(view, block);
    run_.begin_call(*site.estimates, choice.kind == Kind::kFetch);
    return nullptr;
  }

  Batch& batch = site.batches[choice.node];
  batch.site = &site;
  batch.node = choice.node;
  batch.load_ns += site.estimates->body_ns.value();
  run_.model().add_load(choice.node, site.estimates->body_ns.value());
  shipping_ = &batch;
  return batch.records.begin({.size = static_cast<std::uint32_t>(size),
                              .slot = anchor.slot,
                              .block = static_cast<std::uint32_t>(block),
                              .copies = choice.kind == Kind::kShipToCopy});
}

const std::byte* Calls::ship() {
  Batch& batch = *shipping_;
  run_.export_writes(batch.records);
  if (batch.fibers.count() + 1 >= kBatchCalls || batch.records.size() >= kBatchBytes ||
      batch.load_ns >= kBatchWorkNs)
    full_ = &batch;
  return run_.take_result(CallRecord(static_cast<const std::byte*>(run_.suspend(batch.fibers))));
}

Calls::Site& Calls::site_of(const detail::Kernel& kernel, const detail::SourceLine& source) {
  Site& site = sites_[&kernel];
  if (site.kernel == nullptr)
    site = {&kernel, address_of(kernel), source, &run_.executor().site(kernel)};
  last_site_ = &site;
  return site;
}

bool Calls::send_all() {
  bool sent = false;
  for (auto& [kernel, site] : sites_) {
    for (auto& [node, batch] : site.batches) {
      if (batch.fibers.count() == 0) continue;
      send(batch);
      sent = true;
    }
  }
  return sent;
}

void Calls::send(Batch& batch) {
  const RunCalls calls{run_.launch().ref(), batch.site->address,
                       static_cast<std::uint32_t>(batch.fibers.count()), batch.records.take()};
  run_.exchange<RunCalls>(
      batch.node, calls,
      {std::move(batch.fibers), std::exchange(batch.load_ns, 0), calls.records.size()},
      [this, estimates = batch.site->estimates](RunCalls::Reply& reply) {
        if (reply.given_up) {
          run_.launch().report(std::move(*reply.given_up));
          return Answers{};
        }
        if (reply.body_ns > 0) estimates->body_ns.add(reply.body_ns);
        estimates->result_bytes.add(static_cast<double>(
            reply.records.size() / reply.offsets.size()));  // NOLINT(bugprone-integer-division)
        std::ranges::copy(reply.read, std::back_inserter(run_.reads().unreported()));
        return Answers{.values = std::move(reply.records), .offsets = std::move(reply.offsets)};
      });
}

void Calls::report(Outcome& outcome) const {
  for (const auto& [kernel, site] : sites_) {
    SiteReport report = site.report;
    report.body_ns = site.estimates->body_ns.value();
    report.misses = site.estimates->misses.measured() ? site.estimates->misses.value() : -1;
    outcome.sites[fmt::format("{}:{}", site.source.file, site.source.line)].add(report);
  }
}

}  // namespace tarn::worker
