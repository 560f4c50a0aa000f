// Guesses which groups a loop will touch, from those that it touched the last time.
//
// A snapshot of every open array costs a pass through all their nodes, and so does a launch on it.
// A loop that strays from a narrower snapshot starts again on the full one, so a wrong guess costs
// only time.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "caller/loops/arrays.hpp"
#include "worker/outcome.hpp"

namespace tarn::loops {

// Any thread may call it.
class Footprints {
 public:
  using Loop = std::pair<worker::CodeAddress, detail::Point4>;  // With its domain's extents.

  bool is_trusted(const Loop& loop);  // Unless a guess has lately been wrong.
  std::optional<std::set<GroupId>> guess(const Loop& loop);
  // The guess was too narrow, so none is made for this loop for a while.
  void note_miss(const Loop& loop);
  void note_run(const Loop& loop, const worker::Outcome& outcome, const Arrays::Census& arrays,
                Duration taken);

 private:
  struct Footprint {
    std::optional<std::set<GroupId>> groups;
    std::uint64_t pause = 1;  // Runs without a guess after the next miss.
    std::uint64_t paused = 0;
  };

  std::mutex mutex_;
  std::map<Loop, Footprint> footprints_;
};

}  // namespace tarn::loops
