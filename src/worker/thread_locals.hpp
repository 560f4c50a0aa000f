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

  // Whether the executable or its own libraries have any.
  bool exist() const { return size_ > 0; }
  // Of the sets that suspended iterations hold.
  std::size_t bytes_held() const { return (sets_.size() - idle_.size()) * size_; }

  // Takes the variables' values away, and leaves idle or new ones in their place.
  Set* take();
  void put_back(Set* set);

 private:
  // One module's variables.
  struct Part {
    std::span<std::byte> live;
    std::span<const std::byte> initial;  // The rest start as zeros.
  };

  void swap_with(Set& set) const;

  std::vector<Part> parts_;
  std::size_t size_ = 0;
  std::deque<Set> sets_;
  std::vector<Set*> idle_;
};

}  // namespace tarn::worker
