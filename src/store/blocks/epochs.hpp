// A group that resumes after a loss uses the lost entries' places in its log again, while programs
// may still hold snapshots of them. So the indices that a group's state deals in, and that clients
// see, have the entry's epoch above its place.
#pragma once

#include <map>

#include "base/ids.hpp"

namespace tarn::blocks {

class Epochs {
 public:
  static constexpr std::uint32_t kSinceFormat = 4;

  static LogIndex place_of(LogIndex index) { return index % kPlaces; }
  LogIndex index_at(LogIndex place) const { return current_ * kPlaces + place; }

  // The entry at `place` is of `epoch`.
  void note(LogIndex place, std::uint64_t epoch) {
    if (epoch <= current_) return;
    ends_[current_] = place;
    current_ = epoch;
  }

  bool has_reached_epoch_of(LogIndex index) const { return index / kPlaces <= current_; }
  bool is_lost(LogIndex index) const {
    if (index / kPlaces >= current_) return false;
    const auto end = ends_.find(index / kPlaces);
    return end == ends_.end() || place_of(index) >= end->second;
  }

  TARN_FIELDS(current_, ends_)

 private:
  static constexpr LogIndex kPlaces = LogIndex{1} << 44;

  std::uint64_t current_ = 0;
  std::map<std::uint64_t, LogIndex>
      ends_;  // Of earlier epochs: the first place that is not theirs.
};

}  // namespace tarn::blocks
