#include "worker/launch/exchange.hpp"

#include <cmath>
#include <thread>

#include "history/use.hpp"
#include "placement/holding.hpp"
#include "tarn/detail/records.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

using exchange::Parcel;

// These are parts of the launch's share of memory.
constexpr std::size_t kOpenChunksShare = 4;
constexpr std::size_t kLooseShare = 8;
constexpr std::size_t kCreditShare = 16;
constexpr std::size_t kDirectoryShare = 64;
constexpr std::size_t kMostLooseBytes = std::size_t{256} << 20;
constexpr std::size_t kMostCreditBytes = std::size_t{16} << 20;  // For each thread.

// Each other worker may have a bundle on its way here.
constexpr std::size_t kMostIncomingBytes = std::size_t{64} << 20;
constexpr std::size_t kSmallestBundle = std::size_t{16} << 10;
constexpr std::size_t kLargestBundle = std::size_t{512} << 10;

// A message costs as much as some 50 KiB in it, mostly for the threads that it wakes.
constexpr std::size_t kPostedPerNode = std::size_t{192} << 10;
constexpr std::size_t kMostPostedBytes = std::size_t{8} << 20;

constexpr int kRoundsInTimeLeft = 8;
constexpr Duration kShortestBetweenRounds = std::chrono::milliseconds(2);
constexpr Duration kLongestBetweenRounds = std::chrono::milliseconds(200);

constexpr std::size_t kWindowPerThread = 2;  // In blocks.

// Of all workers together, and of each.
constexpr std::size_t kSampled = 1 << 16;
constexpr std::size_t kLeastSample = 256;
constexpr std::size_t kLargestSample = 4096;

// Among many workers, a loop of a convoy may have as much as it would alone. Its own part would
// hardly hold a parcel for each, and a few slow ones would use that up.
std::size_t credit_for(const Launch& launch) {
  const std::size_t for_all = kPostedPerNode * launch.message().nodes.size();
  const std::size_t widened =
      std::min({for_all, launch.pager().launch_share() / kCreditShare, launch.share() / 4});
  return std::min(std::max(launch.share() / kCreditShare, widened),
                  kMostCreditBytes * launch.host().threads);
}

}  // namespace

Exchange::Exchange(Launch& launch)
    : launch_(launch),
      queues_(launch.pager(), most_loose_bytes()),
      listed_writes_(launch.pager(), most_loose_bytes()),
      credit_bytes_(credit_for(launch)) {}

std::size_t Exchange::most_loose_bytes() const {
  return std::min(launch_.share() / kLooseShare, kMostLooseBytes);
}

std::size_t Exchange::bundle_bytes() const {
  return std::clamp(std::min(launch_.share() / kCreditShare, kMostIncomingBytes) /
                        std::max<std::size_t>(launch_.message().nodes.size(), 1),
                    kSmallestBundle, kLargestBundle);
}

bool Exchange::has_many_listed_writes() const {
  constexpr exchange::RecordType kLargest{.kind = exchange::RecordType::Kind::kAssignment};
  return listed_writes_.size() * kLargest.bytes() > most_loose_bytes() / 2;
}

bool Exchange::has_long_queues() const {
  return queues_.iterations() * sizeof(std::uint64_t) > most_loose_bytes() / 2 ||
         has_many_listed_writes();
}

std::optional<exchange::Slice> Exchange::take(std::size_t most) {
  std::optional<exchange::Slice> slice;
  const auto take_from = [&](exchange::BlockQueues& queues) {
    if (slice || queues.empty()) return;
    auto taken = launch_.or_give_up(queues.take(most));
    if (taken.ok()) slice = std::move(*taken);
  };
  if (has_many_listed_writes()) take_from(listed_writes_);
  take_from(queues_);
  take_from(listed_writes_);
  if (slice && queues_.is_paced() && !slice->key.writes &&
      slice->key.access == placement::Access::kAtHome) {
    place_ = slice->key.block;
    swept_slot_ = slice->key.slot;
  }
  return slice;
}

bool Exchange::allow_sweeps(const placement::Plan& plan) {
  if (!queues_.allow_sweeps(plan.sweep, plan.has_iterations)) return false;
  place_ = 0;
  return true;
}

void Exchange::sweep_again() {
  queues_.sweep_again();
  place_ = 0;
  launch_.add_work();
}

void Exchange::space_rounds(Duration left) {
  between_rounds_ = std::min(left / kRoundsInTimeLeft, kLongestBetweenRounds);
  spaced_until_ = launch_.host().loop.now() + left / 2;
  if (is_spacing_ || between_rounds_ >= kShortestBetweenRounds) allow_round();
}

void Exchange::allow_round() {
  Scheduler& loop = launch_.host().loop;
  is_spacing_ = between_rounds_ >= kShortestBetweenRounds && loop.now() < spaced_until_;
  for (exchange::BlockQueues* queues : {&queues_, &listed_writes_})
    queues->allow_rounds(is_spacing_ ? 1 : exchange::BlockQueues::kAnyRounds);
  // Even if no record waits: a resting thread may just have taken it.
  if (launch_.has_added_work()) launch_.add_work();
  const std::uint64_t round = ++rounds_;
  if (!is_spacing_) return;
  launch_.host().pace.after(
      between_rounds_, launch_.age(), [this, round, launch = launch_.weak_from_this()] {
        if (const auto alive = launch.lock(); alive && !alive->is_over() && round == rounds_)
          allow_round();
      });
}

Status Exchange::make_room() {
  const Status status = queues_.make_room();
  return status.ok() ? listed_writes_.make_room() : status;
}

// If there is none the launch has been given up, and it no longer matters where anything goes.
NodeId Exchange::home_of(Slot slot, BlockNumber block) const {
  return launch_.blocks().home_of({slot, block}).value_or(launch_.host().self.node);
}

ValueGroups& Exchange::value_groups() {
  std::call_once(value_groups_made_, [this] {
    const layout::Layout& loop = launch_.pieces()->layout();
    value_groups_.emplace(launch_.starts().main_homes_in(loop), loop.size(),
                          launch_.kernel().value_size);
  });
  return *value_groups_;
}

bool Exchange::values_fit() {
  return value_groups().bytes_per_runner() <= launch_.share() / kOpenChunksShare;
}

std::uint64_t Exchange::block_count(exchange::RecordType type) {
  const workspace::OpenArray* array = launch_.workspace().array(type.slot);
  if (array == nullptr) return 0;
  if (type.kind != exchange::RecordType::Kind::kValue) return array->layout.block_count();
  const bool fits = launch_.kernel().ordered && type == value_groups().record_type(type.slot);
  return fits ? value_groups().count() : 0;
}

exchange::Packing::Head Exchange::head_for(exchange::RecordType type) {
  exchange::Packing::Head head{exchange::range_bits(block_count(type))};
  if (type.kind != exchange::RecordType::Kind::kValue)
    head.place_bits = std::popcount(exchange::offset_mask(launch_.array(type.slot)));
  if (type.is_iteration()) {
    head.split =
        detail::IndexCode::of(launch_.pieces()->layout().spec().extents, exchange::kMostHintBits)
            .spare_bits;
    head.place_bits = std::min(head.place_bits, head.split);
  }
  return head;
}

// One serves for as long as the routes, the homes and the handed blocks stay as they are.
std::shared_ptr<const exchange::Directory> Exchange::directory_for(exchange::RecordType type) {
  using Kind = exchange::RecordType::Kind;
  constexpr double kGoldenRatio = 0.6180339887498949;
  const placement::HomeTable& homes = launch_.workspace().homes();
  const std::shared_ptr<const exchange::Routes> routes = this->routes();
  const std::lock_guard lock(directories_mutex_);
  KnownDirectory& known = directories_[{type.slot, type.is_write() ? Kind::kWrite : type.kind}];
  const std::size_t handed_blocks = launch_.shared_sweep().count_handed();
  if (known.homes == &homes &&
      (!type.is_iteration() || (known.routes == routes && known.handed_blocks == handed_blocks)))
    return known.directory;

  const NodeId self = launch_.host().self.node;
  std::vector<NodeId> nodes = launch_.message().nodes;
  nodes.push_back(self);
  std::ranges::copy(homes.nodes(), std::back_inserter(nodes));
  if (type.kind == Kind::kValue) std::ranges::copy(value_groups().runners(), back_inserter(nodes));
  const auto runner_for = [this, type, routes, self, &homes](std::uint32_t block) {
    using Taker = exchange::Routes::Taker;
    if (type.kind == Kind::kValue) return Taker{value_groups().home_of(block)};
    if (type.is_iteration() && launch_.shared_sweep().find_handed({type.slot, block}))
      return Taker{self};
    const layout::Layout& layout = launch_.array(type.slot).layout;
    NodeId home = home_of(type.slot, block);
    if (&launch_.workspace().homes() != &homes) home = homes.home_of(layout, block);
    if (!type.is_iteration() || !routes->has_handovers()) return Taker{home};
    return routes->runner_of({type.slot, layout.group_of(block), home, type.block(block).calls},
                             block);
  };
  known = {
      &homes, routes, handed_blocks,
      std::make_shared<exchange::Directory>(
          *routes, exchange::Directory::Options{type, block_count(type), std::move(nodes),
                                                std::fmod(kGoldenRatio * (number(self) + 1), 1),
                                                launch_.share() / kDirectoryShare, runner_for})};
  return known.directory;
}

void Exchange::send(exchange::RecordSorter& records, Outcome& outcome) {
  const exchange::RecordType type = records.type();
  Moved& moved = outcome.traffic.arrays[launch_.array(type.slot).spec.name];
  auto batches = directory_for(type)->deal(
      {type, head_for(type), records.blocks(), records.records()}, deals_++);
  std::size_t count = records.size();
  records.clear();
  if (type.is_write()) outcome.writes_sent += count;
  std::vector<Parcel> parcels;
  std::vector<exchange::Batch> own;
  Tape* const tape = type.is_write() ? launch_.resumption().tape() : nullptr;
  for (auto& [node, bytes] : batches) {
    if (tape != nullptr) tape->add(Tape::Kind::kRecords, bytes.bytes());
    if (node == launch_.host().self.node) {
      count -= own.emplace_back(*exchange::Batch::parse(bytes)).count;
      continue;
    }
    (type.is_write() ? moved.write_bytes : moved.iteration_bytes) += bytes.size();
    for (Buffer& batch : exchange::cut_batch(std::exchange(bytes, {}), bundle_bytes()))
      parcels.push_back({node, Parcel::Kind::kRecords, std::move(batch)});
  }
  post(std::move(parcels));
  for (const exchange::Batch& batch : own)
    if (!launch_.is_over() && file(batch, true))
      if (Status status = make_room(); !status.ok()) launch_.give_up(status);
  if (type.is_iteration()) moved.iterations += count;
}

void Exchange::send(std::vector<workspace::BlockWrites> writes, Outcome& outcome) {
  if (Tape* tape = launch_.resumption().tape()) tape->encode(Tape::Kind::kWrites, writes);
  Outcome touched{.writes_sent = writes.size()};
  auto messages = address_writes(std::move(writes), launch_.workspace(), launch_.ref(), touched);
  if (!touched.status.ok()) return launch_.report(std::move(touched));
  outcome.add(std::move(touched));
  std::vector<Parcel> parcels;
  for (const auto& [node, delivery] : messages) {
    if (node == launch_.host().self.node) continue;
    for (const workspace::BlockWrites& block : delivery.writes)
      outcome.traffic.arrays[launch_.workspace().array(block.slot)->spec.name].write_bytes +=
          bytes_in(block);
    parcels.push_back({node, Parcel::Kind::kWrites, wire::encode_flat(delivery.writes)});
  }
  post(std::move(parcels));
  for (auto& [node, delivery] : messages)
    for (std::size_t k = 0; node == launch_.host().self.node && k < delivery.writes.size(); ++k)
      if (Status status = launch_.writes().keep(std::move(delivery.writes[k])); !status.ok())
        return launch_.give_up(status);
}

void Exchange::post(std::vector<Parcel> parcels) {
  std::unique_lock lock(mutex_);
  for (Parcel& parcel : parcels) {
    unarrived_bytes_ += parcel.bytes.size();
    posted_bytes_ += parcel.bytes.size();
    posted_.push_back(std::move(parcel));
  }
  lock.unlock();
  if (posted_bytes_ >= std::min({kPostedPerNode * launch_.message().nodes.size(), kMostPostedBytes,
                                 credit_bytes_ / 2}))
    flush();
}

void Exchange::flush() {
  if (posted_bytes_ == 0) return;
  const std::lock_guard lock(mutex_);
  posted_bytes_ = 0;
  dispatch(std::exchange(posted_, {}));
}

void Exchange::post_at_once(std::vector<Parcel> parcels) {
  for (const Parcel& parcel : parcels) unarrived_bytes_ += parcel.bytes.size();
  dispatch(std::move(parcels));
}

void Exchange::dispatch(std::vector<Parcel> parcels) {
  launch_.on_loop([parcels = std::move(parcels)](LaunchLoop& loop) mutable {
    loop.courier.send(std::move(parcels));
  });
}

void Exchange::note_arrival(std::size_t bytes, bool has_woken) {
  delivered_ += has_woken ? 1 : 0;
  if (unarrived_bytes_.fetch_sub(bytes) >= credit_bytes_ && has_credit())
    launch_.host().wake_threads();
}

void Exchange::wait_while_overdrawn() {
  while (unarrived_bytes_ / 2 > credit_bytes_ && !launch_.is_over()) {
    flush();
    const history::Waiting waiting(history::Use::kCredit);
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
}

bool Exchange::file(const exchange::Batch& batch, bool is_own) {
  using Kind = exchange::RecordType::Kind;
  const exchange::RecordType type = batch.type;
  if (!type.is_listed() && ((launch_.is_on_disk(type.slot) && (type.is_iteration() || !is_own)) ||
                            (type.kind == Kind::kValue && !values_fit())))
    queues_.pace(kWindowPerThread * (launch_.threads() + 1));
  exchange::BlockQueues& queues = type.is_listed() ? listed_writes_ : queues_;
  const bool needs_room = queues.add(batch, block_count(type), is_own);
  if (queues.awaits_round() && has_long_queues()) queues.allow_rounds(1);
  launch_.add_work();
  return needs_room;
}

std::size_t Exchange::sample_size() const {
  if (forecast_state_ != Forecast::kNone) return 0;
  return std::clamp(kSampled / launch_.message().nodes.size(), kLeastSample, kLargestSample);
}

placement::Demand Exchange::demand_for(const placement::BlockRef& block, double iterations) const {
  return {home_of(block.slot, block.block),
          static_cast<std::uint32_t>(launch_.workspace().array(block.slot)->shape.bytes()),
          static_cast<float>(iterations)};
}

void Exchange::forecast(const exchange::RecordSorter& sample, Index scouted, Index shipped) {
  const std::size_t count = std::min(sample.size(), sample_size());
  const double each = static_cast<double>(launch_.pieces()->left() + scouted) /
                      static_cast<double>(scouted) * static_cast<double>(shipped) /
                      static_cast<double>(std::max<std::size_t>(count, 1));
  std::vector<std::uint32_t> blocks(sample.blocks().begin(),
                                    sample.blocks().begin() + static_cast<std::ptrdiff_t>(count));
  std::ranges::sort(blocks);
  const layout::Layout& layout = launch_.array(sample.type().slot).layout;
  const float blocks_in_group = std::ceil(static_cast<float>(layout.block_count()) /
                                          static_cast<float>(layout.spec().group_count()));
  placement::Demands demands;
  for (auto next = blocks.begin(); next != blocks.end();) {
    const auto end = std::upper_bound(next, blocks.end(), *next);
    const placement::BlockRef block = sample.type().block(*next);
    placement::Demand demand = demand_for(block, each * static_cast<double>(end - next));
    demand.per_sampled = static_cast<float>(each);
    demand.group = layout.group_of(block.block);
    demand.blocks_in_group = blocks_in_group;
    demands.emplace_hint(demands.end(), block, demand);
    next = end;
  }
  const std::lock_guard lock(mutex_);
  if (forecast_state_ != Forecast::kNone) return;
  forecast_ = std::move(demands);
  forecast_state_ = Forecast::kMade;
  launch_.on_loop([](LaunchLoop& loop) { loop.reporter.review(); });
}

placement::Demands Exchange::take_forecast() {
  const std::lock_guard lock(mutex_);
  if (forecast_state_ == Forecast::kMade) forecast_state_ = Forecast::kTaken;
  return std::exchange(forecast_, {});
}

void Exchange::follow_routes(const placement::Plan& plan) {
  const std::lock_guard lock(mutex_);
  if (plan.has_routes) routes_ = std::make_shared<exchange::Routes>(plan.routes, plan.handovers);
  if ((plan.is_routed || forecast_state_ == Forecast::kTaken) && !is_routed_.exchange(true))
    launch_.host().wake_threads();
}

std::shared_ptr<const exchange::Routes> Exchange::routes() const {
  const std::lock_guard lock(mutex_);
  return routes_;
}

NodeId Exchange::source_of(const placement::BlockRef& block) const {
  const placement::Holding holding(launch_.message().nodes,
                                   key_of(*launch_.workspace().array(block.slot), block.block));
  return holding.source_among(routes()->holders_of(block), launch_.host().self.node)
      .value_or(home_of(block.slot, block.block));
}

}  // namespace tarn::worker
