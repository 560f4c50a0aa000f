#include "worker/launch/handing.hpp"

#include <ranges>

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

using exchange::Parcel;
using workspace::BlockKey;

constexpr std::size_t kWorkingBytesPerPassed = 64;  // For each record.
constexpr std::size_t kAllowancePerReadAhead = 8;

Parcel notice_for(NodeId helper, Parcel::Kind kind, const HandedRange& range) {
  return {helper, kind, wire::encode_flat(range)};
}

}  // namespace

void Handing::give(std::uint32_t range, HandedRange handed, NodeId helper) {
  const std::uint64_t bit = std::uint64_t{1} << range;
  if ((std::exchange(given_, given_ | bit) & bit) == 0) helpers_[range] = helper;
  Pieces& pieces = *launch_.pieces();
  if (pieces.follows_sweep() && !pieces.awaits_sweep() &&
      std::get<LaunchedLoop>(launch_.message().kind).scanned == handed.slot) {
    const int bits = exchange::range_bits(pieces.layout().block_count());
    const std::uint32_t size = pieces.layout().block_elements();
    // The helper would not know which iterations an earlier try has finished.
    handed.blocks = pieces.give_blocks([&](BlockNumber block) {
      return block >> bits == range &&
             launch_.resumption().finished().find(block, 0, size, true) == size;
    });
  }
  const bool has_records = launch_.exchange().queues().give(handed.slot, range);
  // A member that has ended must not be woken.
  if (handed.blocks.empty() && !has_records) return;
  launch_.exchange().post_at_once({notice_for(helpers_[range], Parcel::Kind::kHanded, handed)});
  unfinished_ |= bit;
  launch_.report({.traffic = {.ranges_given = 1}});
  launch_.add_work();
}

bool Handing::has_any_to_pass_on() const {
  return unfinished_ != 0 || launch_.exchange().queues().has_given();
}

bool Handing::pass_on() {
  if (!has_any_to_pass_on()) return false;
  const std::unique_lock lock(passing_, std::try_to_lock);
  if (!lock) return false;
  Exchange& exchange = launch_.exchange();
  std::vector<Parcel> parcels;
  const auto given = exchange.queues().take_given(launch_.working_bytes() / kWorkingBytesPerPassed);
  if (given) {
    const auto& [type, pile] = *given;
    for (const exchange::Piles::Sheet& sheet : pile.sheets)
      if (!sheet.open) sheet.page.ask_ahead();
    for (const exchange::Piles::Sheet& sheet : pile.sheets) {
      const Result<Buffer> parts = launch_.or_give_up(sheet.hold());
      if (!parts.ok()) return true;
      for (Buffer& batch :
           exchange::cut_batch(exchange::batch_of(type, parts->bytes()), exchange.bundle_bytes()))
        parcels.push_back({helpers_[pile.range()], Parcel::Kind::kRecords, std::move(batch)});
    }
  }
  std::uint64_t finished = 0;
  for (std::uint64_t rest = unfinished_; rest != 0; rest &= rest - 1) {
    const int range = std::countr_zero(rest);
    if (exchange.queues().has_given_in(range)) continue;
    finished |= std::uint64_t{1} << range;
    parcels.push_back(notice_for(helpers_[range], Parcel::Kind::kHandedAll, {}));
  }
  // They count as on their way before they stop counting here, so the worker never seems idle.
  exchange.post_at_once(std::move(parcels));
  unfinished_ &= ~finished;
  exchange.queues().note_passed_on(given ? given->second.count : 0);
  launch_.on_loop([](LaunchLoop& loop) { loop.reporter.review(); });
  return true;
}

bool Handing::take(const HandedRange& range) {
  const workspace::OpenArray* array = launch_.workspace().array(range.slot);
  if (array == nullptr) return false;
  for (const auto& [block, name] : range.names) {
    const BlockKey key{range.slot, block};
    if (block >= array->layout.block_count() || !launch_.workspace().home_of(key)) return false;
    if (launch_.blocks().reads_itself(key)) continue;
    workspace::Uploader& store = launch_.host().cache.uploader();
    launch_.shared_sweep().add_handed(
        key, name.blob ? launch_.pager().stored(array->shape, std::make_shared<workspace::Upload>(
                                                                  store, *name.blob, std::nullopt))
                       : workspace::Page());
  }
  if (!launch_.pieces()->take_blocks(range.blocks)) return false;
  // All these will be wanted, and can come while the records do.
  const std::size_t fitting =
      launch_.pager().allowance() / kAllowancePerReadAhead / array->shape.bytes();
  for (const BlockNumber block : range.blocks | std::views::take(awaited_ == 0 ? fitting : 0))
    if (block < array->layout.block_count()) launch_.blocks().ask_ahead({range.slot, block});
  ++awaited_;
  launch_.shared_sweep().begin_helping();
  launch_.add_work();
  return true;
}

void Handing::note_all_taken() {
  --awaited_;
  launch_.exchange().sweep_again();
}

bool Handing::reads_from_store(const BlockKey& key) const {
  return launch_.shared_sweep().find_handed(key).has_value();
}

Result<Buffer> Handing::find(const BlockKey& key, bool at_once) {
  const auto read_from = [&](workspace::BlockSource&& source) -> Result<Buffer> {
    return at_once ? source.read_at_once(key) : source.read(key);
  };
  const std::optional<workspace::Page> page = launch_.shared_sweep().find_handed(key);
  if (!page) return read_from(workspace::HomeBlocks(launch_.workspace(), launch_.ref().number));
  if (page->empty())
    return read_from(workspace::StoredBlocks(launch_.workspace(), launch_.host().cache));
  return at_once ? page->hold_at_once() : page->hold();
}

}  // namespace tarn::worker
