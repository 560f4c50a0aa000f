#include "store/catalog/lengths.hpp"

#include <algorithm>

#include "base/layout/layout.hpp"
#include "store/blocks/protocol.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kLengthDeadline = std::chrono::seconds(1);
constexpr std::size_t kMaxLengthsKnown = 1 << 16;
constexpr std::size_t kMaxLengthsWaiting = 8192;

// An array grows only from a whole number of blocks.
bool suits(Index handle, const ReadLengths::Axis& axis) {
  return handle == axis.length || (handle < axis.length && handle % axis.block == 0);
}

Status stale() {
  return fault(Code::kDenied,
               "the array has lost an extension since it was opened, as the cluster was restored "
               "from backups or a loss was accepted. Nothing was written; open it again");
}

Status unanswered(const Status& cause) {
  return fault(Code::kNoMajority, "cannot find out how long an array is: {}", cause.message);
}

}  // namespace

Lengths::Lengths(net::Transport& transport, const MapCache& cache)
    : cache_(cache), router_(transport, cache.holders(), kLengthDeadline) {}

// Only a user with a quota could gain by a block that is too large, or in another group.
bool Lengths::has_room(const blocks::Handles& handles, ArrayId array, const ReadLengths::Axis& axis,
                       Index claimed) const {
  const ClusterMap& map = cache_.map();
  LayoutSpec spec = axis.reserved;
  spec.extents[kMaxRank - spec.rank] = std::max(spec.length(), claimed);
  const auto user = map.users.find(handles.user);
  const bool has_quota = user != map.users.end() && user->second.quota_bytes.has_value();
  const bool knows_group = number(handles.group) < map.groups.size() && has_groups_for(map, spec);
  if (knows_group) spec = in_tier(map, spec, tier_of(map, handles.group));
  const auto& [blocks, largest] = handles.written.at(array);
  if (blocks.empty()) return true;
  if (!layout::reaching(spec, 0)) return false;
  const layout::Layout layout(spec);
  if (blocks.intersects(layout.block_count(), UINT64_MAX)) return false;
  if (!has_quota) return true;
  for (const auto& [begin, end] : blocks.runs()) {
    for (BlockNumber block = begin; knows_group && block < end; ++block)
      if (layout.group_of(block) != handles.group) return false;
  }
  return largest <= layout.block_shape(axis.type).bytes();
}

void Lengths::check(blocks::Handles handles, Then then) {
  std::erase_if(handles.lengths, [this](const auto& item) {
    const auto& [array, length] = item;
    if (length == 0 || new_ids_.contains(number(array))) return true;
    const auto found = known_.find(array);
    return found != known_.end() && (!found->second || suits(length, *found->second));
  });
  std::erase_if(handles.written, [&](const auto& item) {
    const auto found = known_.find(item.first);
    return found != known_.end() &&
           (!found->second || has_room(handles, item.first, *found->second, 0));
  });
  if (handles.claim && new_ids_.contains(number(handles.claim->array))) handles.claim.reset();
  if (handles.empty()) return then({});
  if (waiting_.size() >= kMaxLengthsWaiting)
    return then(fault(Code::kBusy, "too many requests are waiting for the catalog"));
  waiting_.emplace_back(std::move(handles), std::move(then));
  ask_catalog();
}

void Lengths::note_leader(std::uint64_t era, const RangeSet& next_ids) {
  if (std::exchange(era_, era) != era) {
    new_ids_ = {};
    known_.clear();
  }
  new_ids_.add(next_ids);
}

void Lengths::ask_catalog() {
  if (waiting_.empty() || std::exchange(asking_, true)) return;
  ReadLengths request;
  for (const auto& [handles, then] : waiting_) {
    for (const auto& [array, length] : handles.lengths) request.arrays.insert(array);
    for (const auto& [array, written] : handles.written) request.arrays.insert(array);
    if (handles.claim) request.arrays.insert(handles.claim->array);
  }
  router_.call(request, [this, arrays = request.arrays, questions = std::exchange(waiting_, {})](
                            const Result<ReadLengths::Reply>& reply) {
    if (reply.ok()) {
      note_leader(reply->era, {});
      if (known_.size() > kMaxLengthsKnown) known_.clear();
      for (const ArrayId array : arrays) known_[array].reset();
      for (const auto& [array, found] : reply->arrays) known_[array] = found.settled;
    }
    for (const auto& [handles, then] : questions)
      reply.ok() ? judge(handles, *reply, then) : then(unanswered(reply.status()));
    asking_ = false;
    ask_catalog();
  });
}

// The groups themselves refuse an array that is gone.
void Lengths::judge(const blocks::Handles& handles, const ReadLengths::Reply& reply,
                    const Then& then) {
  if (handles.claim && reply.arrays.contains(handles.claim->array)) {
    const std::optional<ReadLengths::Growth>& growth = reply.arrays.at(handles.claim->array).growth;
    if (!growth || growth->decider.transaction != handles.claim->transaction)
      return then(fault(Code::kConflict, "the extension's claim has ended"));
  }
  std::vector<ReadLengths::Growth> needed;
  for (const auto& [array, length] : handles.lengths) {
    const auto found = reply.arrays.find(array);
    if (found == reply.arrays.end()) continue;
    const auto& [settled, growth] = found->second;
    if (suits(length, settled)) continue;
    if (!growth || !suits(length, {growth->length, settled.block})) return then(stale());
    needed.push_back(*growth);
  }
  for (const auto& [array, found] : reply.arrays) {
    if (handles.written.contains(array) &&
        !has_room(handles, array, found.settled, found.growth ? found.growth->length : 0))
      return then(fault(Code::kInvalid, "a write lies outside its array. Nothing was written"));
  }
  const auto one_done = gather(needed.size() + 1, then);
  for (const auto& [length, decider, user] : needed) {
    router_.call(blocks::WasApplied{decider.transaction.group, decider.step, user},
                 [one_done](const Result<blocks::NameRecord>& record) {
                   if (!record.ok()) return one_done(unanswered(record.status()));
                   one_done(record->use == blocks::NameUse::kFree ? stale() : Status{});
                 });
  }
  one_done({});
}

}  // namespace tarn::catalog
