// Objects that one thread borrows often and briefly.
#pragma once

#include <deque>
#include <vector>

namespace tarn::worker {

template <class T>
class Pool {
 public:
  T* take() {
    if (spare_.empty()) return &all_.emplace_back();
    T* object = spare_.back();
    spare_.pop_back();
    return object;
  }
  void give(T* object) { spare_.push_back(object); }

 private:
  std::deque<T> all_;
  std::vector<T*> spare_;
};

}  // namespace tarn::worker
