// Gives each suspended iteration a set of the program's thread_local variables of its own, as if it
// had a thread of its own. Otherwise the iterations that run meanwhile would overwrite its scratch
// space.
#pragma once

#include <cstddef>
#include <deque>
#include <span>
#include <vector>

namespace tarn::worker {

// One thread's. It must be made on that thread.
class ThreadLocals {
 public:
  using Set = std::vector<std::byte>;

  ThreadLocals();

  // Whether the executable has any.
  bool exist() const { return !live_.empty(); }
  // Of the sets that suspended iterations hold.
  std::size_t bytes_held() const { return (sets_.size() - idle_.size()) * live_.size(); }

  // Takes the variables' values away, and leaves idle or new ones in their place.
  Set* take();
  void put_back(Set* set);

 private:
  std::span<std::byte> live_;
  std::span<const std::byte> initial_;  // The rest start as zeros.
  std::deque<Set> sets_;
  std::vector<Set*> idle_;
};

}  // namespace tarn::worker
