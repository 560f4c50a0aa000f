#include "worker/execute/reads.hpp"

#include <future>

#include "base/thresholds.hpp"
#include "history/use.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

// A block's reads so far are projected over the rest of the loop, but by no more than this factor.
constexpr double kMostProjection = 8;
// Once this share of the blocks that an array has missed have earned a copy, the rest probably
// will.
constexpr double kTellingCopies = 0.25;
constexpr double kProjectionOfLikeBlocks = 64;
constexpr std::uint32_t kNearElements = 64;
// A copy that has left memory once will probably do so again.
constexpr double kCopyOverFetches = 8;
constexpr std::size_t kLeastRoundTrips = 4;
constexpr std::size_t kReadsThatHideARoundTrip = 64;
constexpr std::size_t kBytesWorthARoundTrip = std::size_t{16} << 10;
constexpr std::size_t kMostSparseRoutes = 1 << 14;
constexpr std::size_t kMostUnreported = 1 << 12;
constexpr auto kLookForFaults = std::chrono::milliseconds(20);

// No measured time has a say, as overload brings a thread here, and also makes those false.
bool earns_copy(Reads::Route& known, const View& view, float round_trips) {
  const std::size_t most = kLeastRoundTrips + view.array->shape.bytes() / kBytesWorthARoundTrip;
  known.round_trips += round_trips;
  if (known.round_trips <= static_cast<float>(most)) return false;
  known.round_trips = 0;
  return true;
}

}  // namespace

Reads::Reads(ThreadScheduler& thread) : thread_(thread), arrays_(thread.launch().message().slots) {}

void Reads::begin_slice() {
  attend_prefetches();
  const Launch& launch = thread_.launch();
  most_copying_ = launch.working_bytes() / 2;
  miss_ns_ = static_cast<float>(thread_.model().miss_ns(thread_.concurrency()));
  const double progress = launch.pieces() != nullptr ? launch.pieces()->progress() : 1;
  // Long iterations take turns, which makes their dense reads look scattered.
  const double share =
      launch.kernel().has_long_iterations || thread_.calls().read_much() ? kScatteredShare : 1;
  for (const workspace::ArraySpec& spec : launch.workspace().spec().arrays) {
    ArrayReads& array = arrays_[spec.slot];
    if (array.copy_after_ns == kAtOnce) continue;
    const double copy_ns =
        thread_.model().copy_ns(launch.blocks().view(spec.slot)->array->shape.bytes());
    const bool are_alike =
        array.blocks_copied > 1 + kTellingCopies * array.blocks_missed && !launch.is_paging();
    array.copy_after_ns = static_cast<float>(
        share * copy_ns *
        (are_alike ? 1 / kProjectionOfLikeBlocks : std::max(progress, 1 / kMostProjection)));
  }
}

void Reads::attend_prefetches() {
  bool are_ready = true;
  for (const Slot slot : prefetched_slots_) {
    ArrayReads& array = arrays_[slot];
    are_ready &= array.prefetch->is_ready();
    if (array.hits > 0) array.prefetch->note_hits(std::exchange(array.hits, 0));
    if (!array.misses.empty()) array.prefetch->note_misses(array.misses);
    array.misses.clear();
  }
  if (are_ready && prefetching_.count() > 0) thread_.replies().wake(std::move(prefetching_), {});
}

std::optional<Bits> Reads::find_prefetched(const View& view, layout::Place place) {
  ArrayReads& array = arrays_[view.array->spec.slot];
  if (!array.prefetch) [[unlikely]] {
    Launch& launch = thread_.launch();
    array.prefetch = launch.host().prefetches.of(launch, *view.array, thread_.moved(view));
    prefetched_slots_.push_back(view.array->spec.slot);
  }
  if (!array.prefetch->is_ready()) thread_.fibers().suspend(prefetching_);
  const std::optional<Bits> value =
      array.prefetch->find(address_of(place), route(view, place.block).hint);
  if (value) ++array.hits;
  return value;
}

Bits Reads::read(Slot slot, const Point4& index) {
  const View& view = thread_.fibers().checked_view(slot, index);
  if (const std::byte* value = read_from_part(view, index)) return view.array->load(value, 0);
  const layout::Place place = view.array->layout.place_of(index);
  return (detail::context.written & bit_of(slot)) == 0 ? read(view, place)
                                                       : thread_.writes().read(view, index, place);
}

// Null unless the call fetches, and its part has the element as the iteration sees it.
const std::byte* Reads::read_from_part(const View& view, const Point4& index) {
  CallSample* call = thread_.fibers().state().sample;
  const Slot slot = view.array->spec.slot;
  if (call == nullptr || !call->part || call->part->slot != slot) return nullptr;
  thread_.writes().take_back_all();
  if (thread_.writes().has_written(view, view.array->layout.place_of(index))) return nullptr;
  return thread_.parts().read(*call->part, *call->site, view, index);
}

Bits Reads::read_absent(const View& view, BlockNumber block, std::uint64_t shifted) {
  const Route& found = route(view, block);
  const layout::Place place{block, static_cast<std::uint32_t>(shifted) - found.shift};
  const FiberState& fiber = thread_.fibers().state();
  const bool may_recur = found.batch != nullptr && !found.kept && !thread_.launch().is_paging() &&
                         fiber.depth == 0 && fiber.kind <= FiberState::Kind::kIteration &&
                         fiber.piece != nullptr && thread_.fibers().may_suspend();
  const std::optional<Bits> prefetched = may_recur ? find_prefetched(view, place) : std::nullopt;
  Route& known = route(view, block);
  if (!prefetched && fiber.kind == FiberState::Kind::kRows && fiber.depth == 0 &&
      (known.batch != nullptr || thread_.launch().is_on_disk(view.array->spec.slot)))
    thread_.scout().note_miss(view, block, false);
  const bool is_near =
      place.offset - std::exchange(known.last_offset, place.offset) - 1 < kNearElements;
  ReadBatch* batch = batch_for(view, block, known, is_near);
  if (batch != nullptr && prefetched) return *prefetched;
  if (batch != nullptr) {
    ArrayReads& array = arrays_[view.array->spec.slot];
    if (may_recur && array.prefetch->wants_misses()) array.misses.push_back(address_of(place));
    return await(*batch, place);
  }
  const Bits value = read_whole(view, place);
  if (fiber.kind == FiberState::Kind::kRecords)
    thread_.records().note_read(view.array->spec.slot, block, shifted, value);
  return value;
}

Reads::ReadBatch* Reads::batch_for(const View& view, BlockNumber block, Route& known,
                                   bool is_near) {
  if (view.find(block) != nullptr) return nullptr;
  const Slot slot = view.array->spec.slot;
  if (!known.noted || (is_serving_ && !known.logged)) [[unlikely]]
    note(known, {slot, block}, false);
  if (known.batch == nullptr) return batch_for_disk({slot, block}, known);
  // Scattered reads of a copy would miss the cache one by one, which costs about what gathering
  // them does.
  is_near |= std::exchange(last_route_, &known) == &known;
  known.spent_ns += is_near ? miss_ns_ : kScatteredShare * miss_ns_;
  if (++known.misses == kHotMisses) [[unlikely]]
    spread(known, view, block);
  return known.spent_ns > arrays_[slot].copy_after_ns ? nullptr : known.batch;
}

Bits Reads::await(ReadBatch& batch, layout::Place place) {
  if (!thread_.fibers().may_suspend()) [[unlikely]] {
    if (thread_.fibers().state().kind == FiberState::Kind::kRecords)
      thread_.fibers().detach_iteration();
    return read_unshared(*thread_.launch().blocks().view(batch.slot), place);
  }
  batch.addresses.push_back(address_of(place));
  ++awaited_;
  last_route_->spent_ns += miss_ns_ / 2;  // Suspending costs more.
  if (std::ssize(batch.addresses) == threshold(Threshold::kReadsInBatch)) full_ = &batch;
  const auto* value = static_cast<const std::byte*>(thread_.fibers().suspend(batch.fibers));
  return detail::unpack<Bits>(value);
}

Bits Reads::read_unshared(const View& view, layout::Place place) {
  return earns_copy(route(view, place.block), view, 1) ? read_whole(view, place)
                                                       : fetch_alone(view, place);
}

void Reads::note(const workspace::BlockKey& key, bool logs) {
  unreported_.push_back(key);
  if (unreported_.size() == kMostUnreported) [[unlikely]] {
    Outcome outcome;
    thread_.report_reads(outcome);
    thread_.launch().report(std::move(outcome));
  }
  if (logs) thread_.launch().read_log().add(key);
}

void Reads::note(Route& known, const workspace::BlockKey& key, bool comes_to_hand) {
  const bool logs = !known.logged && (comes_to_hand || thread_.fibers().is_in_shipped_call());
  known.logged |= logs;
  if (!std::exchange(known.noted, true) || logs) note(key, logs);
}

[[gnu::noinline]] Bits Reads::read_whole(const View& view, layout::Place place) {
  if (thread_.launch().is_serial() && is_cheaper_alone(view, place.block))
    return fetch_alone(view, place);
  copy(view, place.block);
  return view.array->load(view.find(place.block), place.offset);
}

// A serial loop copies each block once. If the copy leaves memory, another must be earned.
bool Reads::is_cheaper_alone(const View& view, BlockNumber block) {
  Launch& launch = thread_.launch();
  const workspace::BlockKey key{view.array->spec.slot, block};
  Route& known = route(view, block);
  if (!known.logged || known.home == launch.host().self.node || launch.blocks().bring(key))
    return false;
  known.spent_ns += static_cast<float>(thread_.model().links().least_round_trip_ns());
  if (known.spent_ns < kCopyOverFetches * thread_.model().copy_ns(view.array->shape.bytes()))
    return true;
  known.spent_ns = 0;
  return false;
}

// The thread waits, and not just its fiber, so nothing else runs in the middle of an iteration.
Bits Reads::fetch_alone(const View& view, layout::Place place) {
  Launch& launch = thread_.launch();
  const std::array addresses{address_of(place)};
  const auto value = std::make_shared<std::promise<Buffer>>();
  std::future<Buffer> coming = value->get_future();
  launch.call<Gather>(
      route(view, place.block).home,
      {launch.ref(), view.array->spec.slot, AddressForm(*view.array).pack(addresses)},
      [value](Gather::Reply reply, Duration) { value->set_value(std::move(reply.values)); });
  ++thread_.moved(view).elements_fetched;
  thread_.meter().note_wait();
  const history::Waiting waiting(history::Use::kPeers);
  while (coming.wait_for(kLookForFaults) != std::future_status::ready) {
    if (launch.is_over()) thread_.fibers().quit();
  }
  const Buffer values = coming.get();
  const std::byte* in = values.data();
  return detail::unpack<Bits>(in);
}

void Reads::copy_when_read(const View& view, BlockNumber block) {
  if (view.find(block) == nullptr)
    route(view, block).spent_ns = std::numeric_limits<float>::infinity();
}

void Reads::take_if_read(const View& view, BlockNumber block, const Buffer& contents) {
  if (view.find(block) != nullptr) return;
  Route& known = route(view, block);
  if (!known.noted) return copy_when_read(view, block);
  const workspace::BlockKey key{view.array->spec.slot, block};
  note(known, key, true);
  thread_.launch().blocks().take(key, contents);
}

void Reads::copy(const View& view, BlockNumber block) {
  if (view.find(block) != nullptr) return;
  const workspace::BlockKey key{view.array->spec.slot, block};
  Route& known = route(view, block);
  note(known, key, true);
  Launch& launch = thread_.launch();
  if (launch.blocks().bring(key)) return;
  known.kept = false;
  thread_.meter().note_wait();
  if (known.batch == nullptr || !thread_.fibers().may_suspend()) {
    if (!launch.blocks().load(key).ok()) thread_.fibers().quit();
    if (known.batch != nullptr) launch.blocks().show_to_all_threads(key);
    return;
  }
  const auto [waiting, first] = copying_.try_emplace(key);
  if (first) {
    const NodeId source = thread_.model().copy_source(known.home, key_of(*view.array, block));
    const std::size_t bytes = view.array->shape.bytes();
    bytes_copying_ += bytes;
    ++arrays_[key.first].blocks_copied;
    const auto copy = std::make_shared<Buffer>();
    const auto wake =
        thread_.later([this, key, copy, bytes, exchange = thread_.model().sent(source, 0, bytes),
                       sent = launch.host().loop.now()](ThreadScheduler& thread) {
          const Duration taken = thread.launch().host().loop.now() - sent;
          thread.model().answered(exchange, {exchange.bytes, static_cast<double>(taken.count())});
          bytes_copying_ -= bytes;
          thread.replies().wake(std::move(copying_.extract(key).mapped()), {std::move(*copy)});
        });
    launch.blocks().fetch_copy(key, source, [copy, wake](Buffer contents) {
      *copy = std::move(contents);
      wake();
    });
  }
  thread_.fibers().suspend(waiting->second);
  // The copy is held until all who waited have resumed.
  if (!launch.blocks().load(key).ok()) thread_.fibers().quit();
  launch.blocks().show_to_all_threads(key);
  // If it leaves memory, another must be earned.
  route(view, block).spent_ns =
      static_cast<float>(-kCopyOverFetches * thread_.model().copy_ns(view.array->shape.bytes()));
}

void Reads::get(const View& view, const layout::Region& box, std::byte* values) {
  constexpr std::size_t kManyBlocks = 4;
  const workspace::OpenArray& array = *view.array;
  std::unique_ptr<Strip>& strip = arrays_[array.spec.slot].strip;
  if (strip && strip->get(array, box, values)) return;
  if (strip && array.layout.blocks_in(box).size() >= kManyBlocks) {
    std::byte* space = strip->surround(array, box, thread_.launch().working_bytes() / 4);
    get_from_blocks(view, strip->box(), space);
    strip->get(array, box, values);
  } else if (get_from_blocks(view, box, values) >= kManyBlocks && !array.layout.is_cyclic()) {
    strip = std::make_unique<Strip>();
  }
}

// Returns how many of them this thread had held before, and had to load again.
std::size_t Reads::get_from_blocks(const View& view, const layout::Region& box, std::byte* values) {
  const workspace::OpenArray& array = *view.array;
  bool has_asked = false;
  std::size_t reloaded = 0;
  const auto bring = [&](BlockNumber block) {
    const workspace::BlockKey key{array.spec.slot, block};
    Route& known = route(view, block);
    note(known, key, true);
    const bool was_held = std::exchange(known.loaded, true);
    if (thread_.launch().blocks().bring(key)) return;
    reloaded += was_held ? 1 : 0;
    if (!std::exchange(has_asked, true)) ask_ahead(view, box);
    thread_.meter().note_wait();
    if (!thread_.launch().blocks().load(key).ok()) thread_.fibers().quit();
  };
  workspace::for_each_line(box, [&](const workspace::Line& line) {
    workspace::for_each_part(array.layout, line, [&](layout::Place place, auto stride, auto count) {
      if (view.find(place.block) == nullptr) bring(place.block);
      workspace::copy_elements(array, view.find(place.block) + place.offset * array.element_size,
                               stride, values, 1, count);
      values += count * array.element_size;
    });
  });
  return reloaded;
}

// So that a box's blocks come together, as far as they would stay in memory.
void Reads::ask_ahead(const View& view, const layout::Region& box) {
  LaunchBlocks& blocks = thread_.launch().blocks();
  std::size_t bytes = 0;
  for (const BlockNumber block : view.array->layout.blocks_in(box)) {
    const workspace::BlockKey key{view.array->spec.slot, block};
    if (view.find(block) != nullptr || !blocks.hold_at_once(key).empty()) continue;
    if ((bytes += view.array->shape.bytes()) > thread_.launch().all_working_bytes()) return;
    const NodeId home = route(view, block).home;
    blocks.reads_itself(key) ? blocks.ask_ahead(key)
                             : blocks.fetch_copy(key, home, [](const Buffer&) {});
  }
}

std::optional<NodeId> Reads::source_of_part(const View& view, BlockNumber block) {
  const Slot slot = view.array->spec.slot;
  Route& known = route(view, block);
  note(known, {slot, block}, false);
  if (known.use.is_copied || known.kept) copy(view, block);
  return view.find(block) == nullptr ? std::optional(route(view, block).home) : std::nullopt;
}

Reads::Route& Reads::locate(const View& view, BlockNumber block) {
  const Slot slot = view.array->spec.slot;
  ArrayReads& array = arrays_[slot];
  const bool is_vast = view.array->layout.block_count() > workspace::kMostBlocksInSmallTable;
  if (!is_vast && array.routes.data() == nullptr)
    array.routes = workspace::BlockTable<Route>(view.array->layout.block_count());
  if (array.sparse_routes.size() == kMostSparseRoutes && !array.sparse_routes.contains(block)) {
    array.sparse_routes.clear();
    last_route_ = nullptr;
  }
  Route& known = is_vast ? array.sparse_routes[block] : array.routes[block];
  if (known.located) return known;
  const std::optional<NodeId> home = thread_.launch().blocks().home_of({slot, block});
  if (!home) thread_.fibers().quit();
  known.located = true;
  known.shift = static_cast<std::uint32_t>(view.array->layout.shift_of(block));
  known.home = *home;
  if (thread_.launch().blocks().reads_itself({slot, block}) || thread_.launch().is_serial())
    return known;
  known.kept = thread_.launch().blocks().has_kept({slot, block});
  if (known.kept) known.spent_ns = std::numeric_limits<float>::infinity();
  known.batch = &batch_to(*home, slot);
  ++array.blocks_missed;
  return known;
}

Reads::ReadBatch& Reads::batch_to(NodeId node, Slot slot) {
  ReadBatch& batch = batches_[{node, slot}];
  batch.node = node;
  batch.slot = slot;
  return batch;
}

// A hot block of an owner in demand is read from one copy elsewhere, which every reader picks
// alike.
void Reads::spread(Route& known, const View& view, BlockNumber block) {
  if (known.batch != nullptr)
    known.batch = &batch_to(thread_.model().copy_source(known.home, key_of(*view.array, block)),
                            view.array->spec.slot);
}

// A miss is priced as if all the work in sight shared its round trip. But that work may be unable
// to start, as records are before their sweep. Here the thread has run out, and knows who shares.
void Reads::charge_round_trip(const ReadBatch& batch) {
  const View& view = *thread_.launch().blocks().view(batch.slot);
  for (const std::uint64_t address : batch.addresses) {
    Route& known = route(view, address >> kOffsetBits);
    if (earns_copy(known, view, 1 / static_cast<float>(awaited_)))
      known.spent_ns = std::numeric_limits<float>::infinity();
  }
}

// A part batch waits while replies are due that will fill it further.
bool Reads::send_all() {
  if (sent_ > kMostAwaited / 2) return false;
  bool sent = false;
  for (auto& [key, batch] : batches_) {
    if (batch.requests > 0 || batch.addresses.empty()) continue;
    if (awaited_ < kReadsThatHideARoundTrip) charge_round_trip(batch);
    send(batch);
    sent = true;
  }
  return sent;
}

// The first read of a block waits for it, which suits a loop that goes through its blocks in turn.
// One that comes back to a block after it has left memory shares the loader's next read of it.
Reads::ReadBatch* Reads::batch_for_disk(const workspace::BlockKey& key, Route& known) {
  Launch& launch = thread_.launch();
  last_route_ = &known;
  if (!std::exchange(known.loaded, true) || launch.is_serial() || launch.blocks().bring(key) ||
      !launch.is_paging())
    return nullptr;
  return &batch_to(launch.host().self.node, key.first);
}

void Reads::send(ReadBatch& batch) {
  const View& view = *thread_.launch().blocks().view(batch.slot);
  const std::size_t count = batch.addresses.size();
  const Gather gather{thread_.launch().ref(), batch.slot,
                      AddressForm(*view.array).pack(batch.addresses)};
  batch.addresses.clear();
  sent_ += count;
  ++batch.requests;
  const double load_ns = thread_.model().assign_reads(batch.node, count);
  if (batch.node != thread_.launch().host().self.node)
    thread_.moved(view).elements_fetched += count;
  thread_.replies().request<Gather>(
      batch.node, gather,
      {std::move(batch.fibers), load_ns, gather.addresses.size(), count * sizeof(Bits)},
      [this, &batch, count](Gather::Reply& reply) {
        awaited_ -= count;
        sent_ -= count;
        --batch.requests;
        return Answers{.values = std::move(reply.values), .stride = sizeof(Bits)};
      });
}

}  // namespace tarn::worker
