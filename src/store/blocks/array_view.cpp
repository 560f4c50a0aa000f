#include "store/blocks/array_view.hpp"

namespace tarn::blocks {

Result<ArrayView> ArrayView::of(const Replica& replica, ArrayId array, LogIndex at,
                                bool for_backup) {
  const GroupState& state = replica.state();
  if (Status exists = state.check_exists(array); !exists.ok()) {
    if (!for_backup || exists.code != Code::kNotFound) return exists;
    const Remains::Blocks* remains = replica.remains().find({array, at});
    if (remains == nullptr) return Status{Code::kSnapshotLost, exists.message};
    return ArrayView(replica, array, at, remains);
  }
  if (state.eras().has_skipped(at) || Eras::is_far_beyond(at, state.applied())) {
    return fault(Code::kSnapshotLost,
                 "group {} has gone back to before this snapshot, as it was restored from "
                 "backups or a loss was accepted",
                 number(replica.group()));
  }
  if (at > state.applied()) return replica.not_leader();
  return ArrayView(replica, array, at, nullptr);
}

Result<Version> ArrayView::version_of(BlockNumber block) const {
  if (remains_ != nullptr) return remains_->contains(block) ? remains_->at(block) : Version{};
  std::optional<Version> version = replica_->state().versions().at({array_, block}, at_);
  if (!version) return version_is_gone(replica_->group(), {array_, block}, at_);
  return std::move(*version);
}

std::vector<BlockNumber> ArrayView::written_from(BlockNumber first, std::size_t count) const {
  if (remains_ == nullptr) return replica_->state().versions().written_from({array_, first}, count);
  std::vector<BlockNumber> found;
  for (auto at = remains_->lower_bound(first); at != remains_->end() && found.size() < count; ++at)
    found.push_back(at->first);
  return found;
}

Status version_is_gone(GroupId group, BlockKey key, LogIndex at) {
  return fault(Code::kSnapshotLost,
               "block {} of array {} has changed since index {} of group {}, and this replica no "
               "longer has the old version",
               key.block, number(key.array), at, number(group));
}

}  // namespace tarn::blocks
