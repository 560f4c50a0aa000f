// An iteration's writes that are neither in place nor in the shared log.
#pragma once

#include <span>
#include <vector>

#include "worker/workspace/own_runs.hpp"
#include "worker/workspace/own_writes.hpp"

namespace tarn::worker {

// An array that has runs has no entries, and no element that was assigned in place.
class HeldWrites : public workspace::OwnWrites {
 public:
  std::vector<detail::Write> set_aside;  // From the log, and not looked at. They are the latest.

  std::span<workspace::OwnRuns> all_runs() { return {runs_.data(), used_}; }
  [[gnu::always_inline]] workspace::OwnRuns* runs_of(detail::Slot slot) {
    for (workspace::OwnRuns& runs : all_runs())
      if (runs.slot() == slot) return &runs;
    return nullptr;
  }
  workspace::OwnRuns& begin_runs(const workspace::OpenArray& array) {
    if (used_ == runs_.size()) runs_.emplace_back();
    runs_[used_].begin(array);
    return runs_[used_++];
  }
  // Turns them into entries.
  void dissolve(workspace::OwnRuns& runs) {
    const workspace::OpenArray& array = runs.array();
    runs.drain([&](workspace::Line line, const std::byte* values) {
      for (std::uint32_t k = 0; k < line.count; ++k, ++line.first[line.axis])
        assign(array.spec.slot, array.layout.place_of(line.first), array.load(values, k));
    });
    if (&runs != &runs_[--used_]) std::swap(runs, runs_[used_]);
  }

  std::size_t count() {
    std::size_t count = entries().size();
    for (const workspace::OwnRuns& runs : all_runs()) count += runs.count();
    return count;
  }
  std::size_t bytes() const {
    std::size_t bytes = OwnWrites::bytes() + set_aside.capacity() * sizeof(detail::Write);
    for (const workspace::OwnRuns& runs : runs_) bytes += sizeof runs + runs.bytes();
    return bytes;
  }
  void clear() {
    OwnWrites::clear();
    set_aside.clear();
    used_ = 0;
  }

 private:
  std::vector<workspace::OwnRuns> runs_;
  std::size_t used_ = 0;
};

}  // namespace tarn::worker
