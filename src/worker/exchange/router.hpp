// Carries parcels between the workers of a launch, in bundles and under credit.
//
// In a large cluster a worker talks only to its neighbours in the grid, which bundle what they
// relay afresh. So messages stay large, though each worker has a little for every other.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/ids.hpp"
#include "base/scheduler.hpp"
#include "base/wire.hpp"
#include "net/grid.hpp"

namespace tarn::exchange {

struct Parcel {
  enum class Kind : std::uint8_t { kRecords, kPieces, kWrites };
  NodeId to{};
  Kind kind = Kind::kRecords;
  Buffer bytes;
  TARN_FIELDS(to, kind, bytes)
};

struct Bundle {
  std::uint8_t hops = 0;  // That its parcels have made before.
  std::vector<Parcel> parcels;
  TARN_FIELDS(hops, parcels)
};

// It belongs to one thread, and does no I/O of its own.
class Router {
 public:
  // Each calls its task later, once all that it was given has been taken in where it is going.
  struct Ports {
    std::function<void(NodeId, Bundle, Task)> transmit;  // To that worker's receive(), once.
    std::function<void(std::vector<Parcel>, Task)> take_in;
  };

  // `nodes` are in order. About `window_bytes` are on the way to all neighbours together.
  Router(NodeId self, std::vector<NodeId> nodes, std::size_t window_bytes, Ports ports);

  // `arrived` is called when all have been taken in.
  void send(std::vector<Parcel> parcels, Task arrived) {
    receive({0, std::move(parcels)}, std::move(arrived), 0);
  }
  void receive(Bundle bundle, Task arrived) {
    const int hops = bundle.hops + 1;
    receive(std::move(bundle), std::move(arrived), hops);
  }
  // From now on another worker takes that one's parcels, and no parcel is relayed.
  void replace(NodeId lost, NodeId stand_in) { stand_ins_[lost] = stand_in; }

 private:
  struct Receipt {
    std::size_t parts = 0;
    Task arrived;
  };
  // A lane waits only for lanes of more hops, so credit can't deadlock.
  using LaneKey = std::pair<NodeId, int>;
  struct Lane {
    std::deque<std::pair<Parcel, std::shared_ptr<Receipt>>> waiting;
    std::size_t waiting_bytes = 0;
    std::size_t sent_bytes = 0;  // And not yet arrived.
  };

  void receive(Bundle bundle, Task arrived, int hops);
  NodeId next_hop(NodeId to) const;
  void flush(const LaneKey& key);

  const NodeId self_;
  const std::vector<NodeId> nodes_;
  const net::Grid grid_;
  const std::size_t lane_bytes_;
  const Ports ports_;
  std::map<LaneKey, Lane> lanes_;
  std::map<NodeId, NodeId> stand_ins_;
};

}  // namespace tarn::exchange
