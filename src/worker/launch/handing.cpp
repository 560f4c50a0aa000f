#include "worker/launch/handing.hpp"

#include <ranges>

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

using exchange::Parcel;
using workspace::BlockKey;

constexpr std::size_t kSheetsReadAhead = 4;
constexpr std::size_t kAllowancePerReadAhead = 8;

Parcel notice_for(NodeId helper, Parcel::Kind kind, const HandedRange& range) {
  return {helper, kind, wire::encode_flat(range)};
}

}  // namespace

void Handing::give(std::uint32_t range, HandedRange handed, NodeId helper) {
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
  std::unique_lock lock(mutex_);
  helpers_[range] = helper;
  auto given = launch_.exchange().queues().give(handed.slot, range);
  // A member that has ended must not be woken.
  if (handed.blocks.empty() && given.empty()) return;
  launch_.exchange().post_at_once({notice_for(helper, Parcel::Kind::kHanded, handed)});
  for (auto& sheet : given) to_pass_.push_back({helper, std::move(sheet)});
  to_pass_.push_back({helper});
  unpassed_ += given.size() + 1;
  lock.unlock();
  launch_.report({.traffic = {.ranges_given = 1}});
  launch_.add_work();
}

bool Handing::has_any_to_pass_on() const {
  return unpassed_ > 0 || launch_.exchange().queues().has_given();
}

bool Handing::pass_on() {
  if (!has_any_to_pass_on() || launch_.is_over() || !launch_.exchange().has_credit()) return false;
  // One thread at a time, so that the news follows the records.
  const std::unique_lock passing(passing_, std::try_to_lock);
  if (!passing) return false;
  Exchange& exchange = launch_.exchange();
  std::unique_lock lock(mutex_);
  Passing next;
  const bool is_late = to_pass_.empty();
  if (is_late) {
    if (!(next.records = exchange.queues().take_given())) return false;
    next.helper = helpers_[next.records->range];
  } else {
    next = std::move(to_pass_.front());
    to_pass_.pop_front();
  }
  for (const Passing& later : to_pass_ | std::views::take(kSheetsReadAhead))
    if (later.records && !later.records->sheet.open) later.records->sheet.page.ask_ahead();
  lock.unlock();

  std::vector<Parcel> parcels;
  if (next.records) {
    const Result<Buffer> parts = launch_.or_give_up(next.records->sheet.hold());
    if (!parts.ok()) return true;
    for (Buffer& batch : exchange::cut_batch(exchange::batch_of(next.records->type, parts->bytes()),
                                             exchange.bundle_bytes()))
      parcels.push_back({next.helper, Parcel::Kind::kRecords, std::move(batch)});
  } else {
    parcels.push_back(notice_for(next.helper, Parcel::Kind::kHandedAll, {}));
  }
  // They count as on their way before they stop counting here, so the worker never seems idle.
  exchange.post_at_once(std::move(parcels));
  exchange.queues().note_passed_on(next.records ? next.records->sheet.count : 0);
  unpassed_ -= is_late ? 0 : 1;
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
        key, name.blob ? launch_.pager().stored(
                             array->shape, std::make_shared<workspace::Upload>(store, *name.blob))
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
