// Decides which of the work that earlier tries of a loop have sealed counts in the next one.
//
// A try that *resumes* has each worker say which iterations it holds, and runs the rest only once
// all have. So all that counts is disjoint, and stays so as long as a worker drops what it holds
// whenever it has missed a try. Dropping any of it is always safe. Neither side has a thread, clock
// or socket, so tests/placement can simulate them.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::placement {

struct LoopTry {
  std::uint64_t operation = 0;  // If it is 0, nothing is sealed.
  std::uint32_t number = 0;     // From 1.
  bool resumes = false;
  std::set<ArrayId> changed;  // Perhaps, since the try before.
  // Nothing is written in place. That is slower, but such iterations could not be sealed.
  bool logs_all = false;
  TARN_FIELDS(operation, number, resumes, changed, logs_all)
};

// The caller's side, for one operation.
class LoopTries {
 public:
  explicit LoopTries(std::uint64_t operation) : next_{operation, 1} {}

  const LoopTry& next() const { return next_; }
  // Some worker may have heard of next().
  void note_tried(bool may_have_sealed) {
    ++next_.number;
    next_.resumes |= may_have_sealed;
    next_.changed.clear();
  }
  void note_changed(const std::set<ArrayId>& arrays) {
    next_.changed.insert(arrays.begin(), arrays.end());
  }
  void log_all() { next_.logs_all = true; }

 private:
  LoopTry next_;
};

// A worker's side. `Work` is what one try has sealed there, and says which arrays it `has_read()`.
template <class Work>
class TryLedger {
 public:
  // Gives what counts in that try, and takes no more from earlier ones. A first try needn't call
  // it.
  std::vector<Work> begin(const LoopTry& next, std::uint8_t member) {
    Entry& entry = entries_[{next.operation, member}];
    if (next.number <= entry.latest) return {};  // It has been given up.
    if (!next.resumes || entry.latest + 1 != next.number) entry.by_try.clear();
    entry.latest = next.number;
    std::erase_if(entry.by_try, [&](const auto& earlier) {
      return std::ranges::any_of(next.changed,
                                 [&](ArrayId array) { return earlier.second.has_read(array); });
    });
    std::vector<Work> counted;
    counted.reserve(entry.by_try.size());
    for (const auto& [number, work] : entry.by_try) counted.push_back(work);
    return counted;
  }

  // Where that try seals its work. Null once a later one has begun.
  Work* open(const LoopTry& present, std::uint8_t member) {
    Entry& entry = entries_[{present.operation, member}];
    if (entry.latest == 0 && present.number == 1) entry.latest = 1;
    return entry.latest == present.number ? &entry.by_try[present.number] : nullptr;
  }

  // Some of what counted can't be had.
  void drop(const LoopTry& present, std::uint8_t member) {
    entries_[{present.operation, member}].by_try.clear();
  }

  void forget(std::uint64_t operation) {
    entries_.erase(entries_.lower_bound({operation, 0}), entries_.lower_bound({operation + 1, 0}));
  }

 private:
  struct Entry {
    std::uint32_t latest = 0;
    std::map<std::uint32_t, Work> by_try;
  };

  std::map<std::pair<std::uint64_t, std::uint8_t>, Entry> entries_;
};

}  // namespace tarn::placement
