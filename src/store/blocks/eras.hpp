// A group that was restored from backups, or has resumed after a loss, uses the lost entries'
// places in its log again, while programs may still hold snapshots of them. So the indices that a
// group's state deals in, and that clients see, leap by a random amount as each era begins. Those
// of a lost history are then in a gap, or beyond the last.
#pragma once

#include <algorithm>
#include <map>

#include "base/ids.hpp"

namespace tarn::blocks {

class Eras {
 public:
  static constexpr std::uint32_t kSinceFormat = 4;

  LogIndex index_at(LogIndex place) const { return leapt_ + place; }
  // Exact for an index of the present era, and too low for an earlier one.
  LogIndex place_of(LogIndex index) const { return index - std::min(index, leapt_); }

  // The entry at `place` begins an era. Leaps shrink with the room that is left, so it never ends.
  void begin(LogIndex place, std::uint64_t token) {
    const LogIndex first = index_at(place);
    leapt_ += token % ((kEnd - first) / kLeapsInRoom + 1);
    gaps_[first] = index_at(place);
  }

  // The index that lies `entries` entries before `index`, or 0.
  LogIndex before(LogIndex index, std::uint64_t entries) const {
    for (auto gap = gaps_.upper_bound(index); gap != gaps_.begin();) {
      const auto& [first, next] = *--gap;
      if (next > index) continue;
      if (index - next >= entries) break;
      index -= next - first;
    }
    return index - std::min(index, entries);
  }

  bool has_skipped(LogIndex index) const {
    const auto after = gaps_.upper_bound(index);
    return after != gaps_.begin() && index < std::prev(after)->second;
  }
  // Whether no replica that merely lags within an era could be so far behind.
  static bool is_far_beyond(LogIndex index, LogIndex applied) {
    return index > applied && index - applied > kMostLag;
  }

  TARN_FIELDS(leapt_, gaps_)

 private:
  static constexpr LogIndex kEnd = LogIndex{1} << 63;
  static constexpr LogIndex kLeapsInRoom = LogIndex{1} << 18;
  static constexpr LogIndex kMostLag = LogIndex{1} << 28;

  LogIndex leapt_ = 0;
  std::map<LogIndex, LogIndex> gaps_;  // From the first index that was skipped to the next in use.
};

}  // namespace tarn::blocks
