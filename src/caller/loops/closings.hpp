// Workspaces that their workers have yet to be told to close.
//
// To tell them is a pass through all those workers, which costs a short loop as much as its launch.
// So the news waits a little, to go with the next launch.
#pragma once

#include <list>
#include <mutex>
#include <vector>

#include "caller/loops/connection.hpp"

namespace tarn::loops {

// Any thread may call it.
class Closings {
 public:
  struct Closing {
    std::uint64_t workspace = 0;
    ProgramId program{};
    std::vector<NodeId> nodes;  // In order.
  };

  explicit Closings(Connection& connection) : connection_(connection) {}

  void send(const Closing& closing);
  // Sends it after about `patience`, unless it has been taken.
  void put_off(Closing closing, Duration patience);
  // Those that are for none but these workers. Send them if the launch that carries them fails.
  std::vector<Closing> take(ProgramId program, const std::vector<NodeId>& nodes);

 private:
  Connection& connection_;
  std::mutex mutex_;
  std::list<Closing> waiting_;
  bool is_timed_ = false;
};

}  // namespace tarn::loops
