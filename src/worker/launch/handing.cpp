#include "worker/launch/handing.hpp"

#include "worker/launch/launch.hpp"
#include "worker/lots/lot_inputs.hpp"

namespace tarn::worker {

using workspace::BlockKey;
using workspace::Layer;

std::span<const Layer> Handing::stored() const {
  const auto* loop = std::get_if<LaunchedLoop>(&launch_.message().kind);
  return loop != nullptr ? loop->stored : std::span<const Layer>();
}

const std::shared_ptr<LayerPages>& Handing::pages() {
  if (!pages_ && !stored().empty()) pages_ = std::make_shared<LayerPages>(launch_.host().cache);
  return pages_;
}

std::uint32_t Handing::count_ranges_ahead() const {
  int most = 0;
  for (const Layer& array : stored())
    for (const Slot slot : array.slots)
      most = std::max(most, std::popcount(launch_.exchange().queues().ranges_ahead(slot)));
  return most;
}

void Handing::give_last_range(std::span<const std::shared_ptr<Launch>> convoy, NodeId helper) {
  for (const Layer& array : convoy.front()->handing().stored()) {
    for (const Slot slot : array.slots) {
      std::uint64_t ahead = 0;
      for (const auto& launch : convoy) ahead |= launch->exchange().queues().ranges_ahead(slot);
      if (ahead == 0) continue;
      for (const auto& launch : convoy)
        launch->handing().give(slot, std::bit_width(ahead) - 1, helper);
      return;
    }
  }
}

void Handing::give(Slot slot, std::uint32_t range, NodeId helper) {
  if (launch_.is_over() || launch_.pieces() == nullptr || launch_.resumption().is_held()) return;
  HandedRange handed{slot};
  Pieces& pieces = *launch_.pieces();
  if (pieces.follows_sweep() && !pieces.awaits_sweep() &&
      std::get<LaunchedLoop>(launch_.message().kind).scanned == slot) {
    const int bits = exchange::range_bits(pieces.layout().block_count());
    const std::uint32_t size = pieces.layout().block_elements();
    // The helper would not know which iterations an earlier try has finished.
    handed.blocks = pieces.give_blocks([&](BlockNumber block) {
      return block >> bits == range &&
             launch_.resumption().finished().find(block, 0, size, true) == size;
    });
  }
  const std::lock_guard lock(mutex_);
  helper = helpers_.try_emplace(range, helper).first->second;
  launch_.exchange().queues().give(slot, range);
  // A member that has ended must not be woken.
  if (handed.blocks.empty() && !launch_.exchange().queues().has_given()) return;
  untold_.emplace_back(helper, std::move(handed));
  ++untold_count_;
  launch_.report({.traffic = {.ranges_given = 1}});
  launch_.add_work();
}

bool Handing::has_any_to_pass_on() const {
  return untold_count_ > 0 || launch_.exchange().queues().has_given();
}

bool Handing::pass_on() {
  if (!has_any_to_pass_on()) return false;
  Exchange& exchange = launch_.exchange();
  std::vector<exchange::Parcel> parcels;
  const auto given = exchange.queues().take_given();
  std::unique_lock lock(mutex_);
  const NodeId helper = given ? helpers_.at(given->second.range()) : NodeId{};
  const auto ranges = given ? decltype(untold_)() : std::exchange(untold_, {});
  lock.unlock();
  if (!given && ranges.empty()) return false;
  parcels.reserve(ranges.size());
  for (const auto& [node, range] : ranges)
    parcels.push_back({node, exchange::Parcel::Kind::kHanded, wire::encode_flat(range)});
  for (std::size_t k = 0; given && k < given->second.sheets.size(); ++k) {
    const Result<Buffer> parts = launch_.or_give_up(given->second.sheets[k].hold());
    if (!parts.ok()) return true;
    for (Buffer& batch : exchange::cut_batch(exchange::batch_of(given->first, parts->bytes()),
                                             exchange.bundle_bytes()))
      parcels.push_back({helper, exchange::Parcel::Kind::kRecords, std::move(batch)});
  }
  exchange.post(std::move(parcels));
  untold_count_ -= ranges.size();
  exchange.queues().note_passed_on(given ? given->second.count : 0);
  exchange.flush();
  launch_.on_loop([](LaunchLoop& loop) { loop.reporter.review(); });
  return true;
}

bool Handing::take(const HandedRange& range) {
  const auto array =
      std::ranges::find_if(stored(), [&](const Layer& layer) { return layer.has(range.slot); });
  if (array == stored().end() || launch_.workspace().array(range.slot) == nullptr ||
      !(array->tries.empty() || array->fits(launch_.workspace())))
    return false;
  if (pages() && helped_ == nullptr) helped_ = &*array;
  if (!launch_.pieces()->take_blocks(range.blocks)) return false;
  launch_.exchange().queues().sweep_again();
  launch_.add_work();
  return true;
}

bool Handing::reads_from_store(const BlockKey& key) const {
  const Layer* array = helped_;
  return array != nullptr && array->has(key.first) && launch_.workspace().home_of(key);
}

bool Handing::is_own(const BlockKey& key) const {
  return !reads_from_store(key) || launch_.workspace().home_of(key) == launch_.host().self.node;
}

Result<Buffer> Handing::read(const BlockKey& key) {
  if (is_own(key))
    return workspace::HomeBlocks(launch_.workspace(), launch_.ref().number).read(key);
  const Layer& array = *helped_;
  return array.tries.empty()
             ? workspace::StoredBlocks(launch_.workspace(), launch_.host().cache).read(key)
             : pages_->accepted(array, launch_.array(key.first), key.second).hold();
}

Buffer Handing::read_at_once(const BlockKey& key) {
  if (is_own(key))
    return workspace::HomeBlocks(launch_.workspace(), launch_.ref().number).read_at_once(key);
  const Layer& array = *helped_;
  return array.tries.empty()
             ? workspace::StoredBlocks(launch_.workspace(), launch_.host().cache).read_at_once(key)
             : pages_->accepted(array, launch_.array(key.first), key.second).hold_at_once();
}

}  // namespace tarn::worker
