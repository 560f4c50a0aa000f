// One thread's part in an ordered reduction whose chunks have been taken apart: it sends values to
// their groups, and has each chunk folded that becomes whole here.
#pragma once

#include "worker/execute/cursor.hpp"

namespace tarn::worker {

class ThreadScheduler;

class OrderedValues {
 public:
  explicit OrderedValues(ThreadScheduler& thread) : thread_(thread) {}

  // `position` is the iteration's, in row-major order.
  void send(Index position, const std::byte* value);
  // Sends the values of a piece that is less than its chunk. False for any other.
  bool send_if_partial(const OpenPiece& piece);
  void receive(const exchange::Slice& slice);

 private:
  ThreadScheduler& thread_;
  ValueGroups* groups_ = nullptr;
};

}  // namespace tarn::worker
