#include "worker/reads.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

constexpr int kBlocksAhead = 3;
constexpr std::size_t kBatchReads = 1024;
constexpr std::size_t kSuspendedWeight = 8;  // In abandoned iterations.
// A block's reads so far are projected over the rest of the loop, but by no more than this factor.
constexpr double kMostProjection = 8;

}  // namespace

Reads::Reads(Run& run)
    : run_(run), routes_(run.launch().message().slots), copy_after_ns_(routes_.size()) {}

void Reads::begin_slice() {
  const Launch& launch = run_.launch();
  most_copying_ = launch.working_bytes() / 2;
  miss_ns_ = static_cast<float>(run_.model().miss_ns(run_.concurrency()));
  const double progress = launch.pieces() != nullptr ? launch.pieces()->progress() : 1;
  // Long iterations take turns, which makes their dense reads look scattered.
  const double share = run_.has_long_iterations() ? kScatteredShare : 1;
  for (const workspace::ArraySpec& spec : launch.workspace().spec().arrays) {
    const double copy_ns = run_.model().copy_ns(launch.view(spec.slot)->array->shape.bytes());
    copy_after_ns_[spec.slot] =
        static_cast<float>(share * copy_ns * std::max(progress, 1 / kMostProjection));
  }
}

Bits Reads::await(Batch& batch, layout::Place place) {
  batch.addresses.push_back(address_of(place));
  awaited_ += kSuspendedWeight;
  last_route_->spent_ns += miss_ns_ / 2;  // Suspending costs more.
  if (batch.addresses.size() == kBatchReads) full_ = &batch;
  return run_.await_bits(batch.fibers);
}

void Reads::note(const workspace::BlockKey& key, bool logs) {
  unreported_.push_back(key);
  if (logs) run_.launch().read_log().add(key);
}

void Reads::note(Route& known, const workspace::BlockKey& key, bool comes_to_hand) {
  const bool logs = !known.logged && (comes_to_hand || run_.is_in_shipped_call());
  known.logged |= logs;
  if (!std::exchange(known.noted, true) || logs) note(key, logs);
}

[[gnu::noinline]] Bits Reads::read_whole(const View& view, layout::Place place) {
  copy(view, place.block);
  return view.array->load(view.find(place.block), place.offset);
}

void Reads::copy(const View& view, BlockNumber block) {
  if (view.find(block) != nullptr) return;
  const workspace::BlockKey key{view.array->spec.slot, block};
  Route& known = route(view, block);
  note(known, key, true);
  Launch& launch = run_.launch();
  if (launch.bring(key)) return;
  known.kept = false;
  run_.note_wait();
  if (known.batch == nullptr) {
    if (!launch.load(key).ok()) run_.abandon();
    return;
  }
  const auto [waiting, first] = copying_.try_emplace(key);
  if (first) {
    const NodeId source = run_.model().copy_source(known.home, key_of(view, block));
    const std::size_t bytes = view.array->shape.bytes();
    run_.traffic().bytes_copied += bytes;
    bytes_copying_ += bytes;
    const auto copy = std::make_shared<Buffer>();
    const auto wake =
        run_.later([this, key, copy, bytes, exchange = run_.model().sent(source, 0, bytes),
                    sent = launch.host().loop.now()](Run& run) {
          const Duration taken = run.launch().host().loop.now() - sent;
          run.model().answered(exchange, {exchange.bytes, static_cast<double>(taken.count())});
          bytes_copying_ -= bytes;
          run.wake(std::move(copying_.extract(key).mapped()), {std::move(*copy)});
        });
    launch.host().loop.post([launch = launch.shared_from_this(), key, source, copy, wake] {
      launch->obtain(key, source, [copy, wake](const Result<Buffer>& contents) {
        if (contents.ok()) *copy = *contents;
        wake();
      });
    });
  }
  run_.suspend(waiting->second);
  // The copy is held until all who waited have resumed.
  if (!launch.load(key).ok()) run_.abandon();
  known.spent_ns = 0;  // If it leaves memory, another must be earned.
}

std::optional<NodeId> Reads::source_of_part(const View& view, BlockNumber block,
                                            std::size_t bytes) {
  const Slot slot = view.array->spec.slot;
  Route& known = route(view, block);
  note(known, {slot, block}, false);
  known.spent_ns +=
      static_cast<float>(static_cast<double>(bytes) * run_.model().links().ns_per_byte());
  if (known.spent_ns > copy_after_ns_[slot]) copy(view, block);
  return view.find(block) == nullptr ? std::optional(known.home) : std::nullopt;
}

Reads::Route& Reads::locate(const View& view, BlockNumber block) {
  const Slot slot = view.array->spec.slot;
  if (routes_[slot].data() == nullptr)
    routes_[slot] = workspace::BlockTable<Route>(view.array->layout.block_count());
  const workspace::Home* home = run_.launch().home_of({slot, block});
  if (home == nullptr) run_.abandon();
  Route& known = routes_[slot][block];
  known.located = true;
  known.shift = static_cast<std::uint32_t>(view.array->layout.shift_of(block));
  known.home = home->node;
  if (home->node == run_.launch().host().self.node || run_.launch().is_serial()) return known;
  known.kept = run_.launch().has_kept({slot, block});
  if (known.kept) known.spent_ns = std::numeric_limits<float>::infinity();
  const std::optional<NodeId> holder = run_.visits().holder_of({slot, block});
  if (holder == run_.launch().host().self.node)
    known.spent_ns = std::numeric_limits<float>::infinity();
  if (holder) known.misses = kHotMisses;
  known.batch = &batch_to(holder.value_or(home->node), slot);
  return known;
}

Reads::Batch& Reads::batch_to(NodeId node, Slot slot) {
  Batch& batch = batches_[{node, slot}];
  batch.node = node;
  batch.slot = slot;
  return batch;
}

// A hot block of an owner in demand is read from one copy elsewhere, which every reader picks
// alike.
void Reads::spread(Route& known, const View& view, BlockNumber block) {
  if (known.batch != nullptr)
    known.batch =
        &batch_to(run_.model().copy_source(known.home, key_of(view, block)), view.array->spec.slot);
}

// A part batch waits while replies are due that will fill it further.
bool Reads::send_all() {
  if (sent_ > kMostAwaited / 2) return read_next_block();
  bool sent = false;
  for (auto& [key, batch] : batches_) {
    if (batch.requests > 0 || (batch.addresses.empty() && batch.abandoned.empty())) continue;
    send(batch);
    sent = true;
  }
  return sent || read_next_block();
}

// The first read of a block waits for it, which suits a loop that goes through its blocks in turn.
// One that comes back to a block after it has left memory does not, and nor do visitors.
Reads::Batch* Reads::batch_for_disk(const workspace::BlockKey& key, Route& known) {
  last_route_ = &known;
  if (run_.launch().is_serial()) return nullptr;
  if (!std::exchange(known.loaded, true) && run_.guests().empty()) return nullptr;
  if (const auto waiting = on_disk_.find(key); waiting != on_disk_.end()) return &waiting->second;
  if (run_.launch().bring(key) || !run_.launch().is_paging()) return nullptr;
  return &on_disk_.emplace(key, Batch{.is_for_disk = true}).first->second;
}

// Blocks are taken in sweeps of rising number, so each has gathered readers for a whole sweep.
bool Reads::read_next_block() {
  if (on_disk_.empty()) return false;
  const auto after = [this](const workspace::BlockKey& key) {
    const auto next = on_disk_.upper_bound(key);
    return (next == on_disk_.end() ? on_disk_.begin() : next)->first;
  };
  Launch& launch = run_.launch();
  Carousel& carousel = launch.carousel();
  auto next = carousel.find_recent([this](const auto& key) { return on_disk_.contains(key); });
  if (!next) {
    next = after(carousel.position());
    carousel.move_to(*next);
    workspace::BlockKey ahead = *next;
    for (int k = 0; k < kBlocksAhead && (ahead = after(ahead)) != *next; ++k)
      launch.ask_ahead(ahead);
  }
  if (launch.load(*next).ok()) answer_from(*next);
  return true;
}

void Reads::answer_from(const workspace::BlockKey& key) {
  auto waiting = on_disk_.extract(key);
  if (waiting.empty()) return;
  Batch& batch = waiting.mapped();
  if (full_ == &batch) full_ = nullptr;
  const View& view = *run_.launch().view(key.first);
  const auto values_at = [&](std::vector<std::uint64_t> addresses) {
    for (std::uint64_t& word : addresses)
      word = view.array->load(view.find(key.second), word % (1U << kOffsetBits));
    return Buffer::adopt(std::move(addresses));
  };
  awaited_ -= kSuspendedWeight * batch.addresses.size() + batch.abandoned_addresses.size();
  if (!batch.abandoned_addresses.empty())
    run_.replays().add(batch.abandoned.take(), values_at(std::move(batch.abandoned_addresses)));
  run_.wake(std::move(batch.fibers), {values_at(std::move(batch.addresses)), sizeof(Bits)});
}

void Reads::send(Batch& batch) {
  const std::size_t suspended = batch.addresses.size();
  const std::size_t count = suspended + batch.abandoned_addresses.size();
  batch.addresses.insert(batch.addresses.end(), batch.abandoned_addresses.begin(),
                         batch.abandoned_addresses.end());
  batch.abandoned_addresses.clear();
  const auto abandoned = std::make_shared<Abandoned>(batch.abandoned.take());
  const Gather gather{run_.launch().ref(), batch.slot,
                      AddressForm(*run_.launch().view(batch.slot)->array).pack(batch.addresses)};
  batch.addresses.clear();
  const std::size_t weight = count + (kSuspendedWeight - 1) * suspended;
  sent_ += weight;
  ++batch.requests;
  const double load_ns = run_.model().assign_reads(batch.node, count);
  run_.traffic().elements_fetched += count;
  run_.exchange<Gather>(
      batch.node, gather,
      {std::move(batch.fibers), load_ns, gather.addresses.size(), count * sizeof(Bits)},
      [this, &batch, count, suspended, weight, abandoned](Gather::Reply& reply) {
        awaited_ -= weight;
        sent_ -= weight;
        --batch.requests;
        if (count > suspended)
          run_.replays().add(
              std::move(*abandoned),
              reply.values.slice(suspended * sizeof(Bits), (count - suspended) * sizeof(Bits)));
        return Answers{.values = std::move(reply.values), .stride = sizeof(Bits)};
      });
}

}  // namespace tarn::worker
